package hostile

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/carrier/stream"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/server/rpc"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/varnia/scenario"
)

// ammo is what a flood knows, all of it public.
type ammo struct {
	table   *placement.Table       // nil if the council would not give one
	peers   map[string]record.Peer // by address
	hello   []byte                 // a recorded ClientHello
	flight  []byte                 // a recorded first flight to an enroller
	replays sync.Map               // of address to *sealed
}

// sealed is a request for one or more servers, and what opens their replies.
type sealed struct {
	sealedRequests []message.Addressed
	replyKeys      []*message.ReplyKey
}

func (f *flood) load(ctx context.Context, start time.Time) {
	f.peers, f.hello = make(map[string]record.Peer), clientHello(ctx)
	f.flight = enrollerFlight(f.Network)
	client := rpc.NewClient(f.Network, rpc.PoolConfig{Dial: f.from(0)})
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, junkTimeout)
	defer cancel()
	known := client.Council()
	for a := range client.AskAll(ctx, known, &control.AskDirectory{Epoch: f.Network.Params().EpochAt(start)}) {
		if d := new(placement.Directory); a.Err == nil && a.Reply.Decode(d) == nil {
			if f.table, _ = d.Verify(f.Network); f.table != nil {
				known = slices.Concat(known, d.Nodes)
				break
			}
		}
	}
	for _, p := range known {
		f.peers[p.Addr] = p
	}
}

func clientHello(ctx context.Context) []byte {
	near, far := net.Pipe()
	var client sync.WaitGroup
	defer client.Wait()
	defer far.Close()
	client.Go(func() { tls.Client(near, &tls.Config{ServerName: "example.com"}).HandshakeContext(ctx) })
	hello := make([]byte, 16<<10)
	n, _ := far.Read(hello)
	return hello[:n]
}

func (f *flood) random() [32]byte { return [32]byte(f.dice.bytes(32)) }

// wellFormed prepares a replay, or a request whose proof is bad.
func (f *flood) wellFormed(dial dialer, target string, epoch uint32, replay bool) junk {
	switch f.Role {
	case scenario.Gateway:
		return f.atGateway(dial, target, epoch, replay)
	case scenario.Node, scenario.Council:
		return f.atServer(dial, target, epoch, replay)
	case scenario.Portal:
		if replay {
			return f.replayAtEnroller(dial, target)
		}
		return f.atEnroller(dial, target)
	}
	upgrade := "GET /" + record.Hash(f.random()).String() + " HTTP/1.1\r\nHost: example.com\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
	return func(ctx context.Context) treatment {
		conn, err := dial(ctx, target)
		switch {
		case err != nil:
			return unanswered
		case replay:
			return converse(ctx, conn, f.hello)
		}
		return converse(ctx, tls.Client(conn, &tls.Config{InsecureSkipVerify: true}), []byte(upgrade))
	}
}

// once returns the same request each time for a target.
func (f *flood) once(target string, build func() *sealed) *sealed {
	s, ok := f.replays.Load(target)
	if !ok {
		s, _ = f.replays.LoadOrStore(target, build())
	}
	return s.(*sealed)
}

func (f *flood) seal(r message.Request, to ...record.Peer) *sealed {
	s := new(sealed)
	for _, p := range to {
		if sealedRequest, replyKey, err := message.Seal(f.Network.ID(), p.Box, r); err == nil {
			s.sealedRequests, s.replyKeys = append(s.sealedRequests, message.Addressed{To: p.Key, SealedRequest: sealedRequest}), append(s.replyKeys, replyKey)
		}
	}
	return s
}

func (f *flood) atServer(dial dialer, target string, epoch uint32, replay bool) junk {
	peer, ok := f.peers[target]
	if !ok {
		peer.Box = record.Seed{}.Box().Key()
	}
	var s *sealed
	switch {
	case replay && f.Role == scenario.Node:
		s = f.once(target, func() *sealed {
			return f.seal(&message.Lookup{Epoch: epoch, RegionSecret: f.regionSecretFor(peer)}, peer)
		})
	case replay:
		s = f.once(target, func() *sealed { return f.seal(f.homeRequest(nil, epoch), peer) })
	case f.Role == scenario.Node:
		s = f.seal(f.badStore(peer, epoch), peer)
	default:
		s = f.seal(f.badPayment(epoch), peer)
	}
	return func(ctx context.Context) treatment { return callServer(ctx, dial, target, s) }
}

func callServer(ctx context.Context, dial dialer, target string, s *sealed) treatment {
	pool := rpc.NewPool(rpc.PoolConfig{Dial: dial})
	defer pool.Close()
	reply, err := pool.Call(ctx, target, s.sealedRequests[0].SealedRequest)
	if _, ok := errors.AsType[*rpc.BusyError](err); ok {
		return hinted
	} else if errors.Is(err, rpc.ErrRefused) {
		return refused
	}
	return judge(s.replyKeys[0].Open(reply))
}

func (f *flood) atGateway(dial dialer, target string, epoch uint32, replay bool) junk {
	roster := f.Network.Roster()
	var s *sealed
	if replay && f.table != nil {
		s = f.once(target, func() *sealed {
			regionSecret := keyspace.RegionSecret(f.random())
			shard, _ := f.table.Proof(keyspace.ShardOf(regionSecret.Region(), f.table.Header().Shards))
			return f.seal(&message.Lookup{Epoch: epoch, RegionSecret: regionSecret}, shard.Replicas...)
		})
	} else {
		var council []record.Peer
		for _, m := range roster.Members {
			council = append(council, m.Peer)
		}
		s = f.seal(f.badPayment(epoch), council...)
	}
	gateway := record.Gateway{URL: "https://" + target}
	if i := slices.IndexFunc(roster.Gateways, func(g record.Gateway) bool { return g.DialAddr() == target }); i >= 0 {
		gateway = roster.Gateways[i]
	}
	return func(ctx context.Context) treatment { return askGateway(ctx, dial, gateway, epoch, s) }
}

func askGateway(ctx context.Context, dial dialer, gateway record.Gateway, epoch uint32, s *sealed) treatment {
	client := gatewayhttp.New(gateway, dial)
	defer client.Close()
	reply, err := client.Ask(ctx, &message.Batch{Epoch: epoch, Deadline: junkTimeout / 2, SealedRequests: s.sealedRequests})
	if _, ok := errors.AsType[*gatewayhttp.BusyError](err); ok {
		return hinted
	}
	var d message.Delivered
	if err != nil || reply.Decode(&d) != nil || len(d.Outcomes) == 0 {
		return judge(reply, err)
	}
	if d.Outcomes[0].Delivery != message.Answered {
		return hinted
	}
	return judge(s.replyKeys[0].Open(d.Outcomes[0].Reply))
}

func (f *flood) atEnroller(dial dialer, target string) junk {
	applicant := relay.NewIdentity(record.Seed(f.random()), netip.MustParseAddrPort("127.0.0.1:9"), kinds.TCP, "")
	// The test country has one operator.
	operator := f.Network.Roster().Portals[0].Operator
	// Well signed, so that it gets as far as the puzzle.
	application := applicant.Application(operator, nil)
	application.Puzzle, application.Solution = f.random(), f.dice.bytes(puzzle.SolutionSize)
	return func(ctx context.Context) treatment {
		conn, err := uplink.Dial(ctx, &host.Host{DialFunc: dial}, uplink.Enroller(f.Network.ID(), operator, target), applicant.Signer, time.Now())
		if err != nil {
			return unanswered
		}
		defer conn.Close()
		return apply(ctx, conn, application)
	}
}

// replayAtEnroller sends one first flight again and again. It is under the enroller's
// secret, so each copy costs the enroller a Diffie-Hellman.
func (f *flood) replayAtEnroller(dial dialer, target string) junk {
	return func(ctx context.Context) treatment {
		conn, err := dial(ctx, target)
		if err != nil {
			return unanswered
		}
		return converse(ctx, conn, f.flight)
	}
}

// enrollerFlight returns a first flight that any of the operator's enrollers can open.
func enrollerFlight(network *record.Network) []byte {
	if len(network.Roster().Portals) == 0 {
		return nil
	}
	enroller := uplink.Enroller(network.ID(), network.Roster().Portals[0].Operator, "")
	route := carrier.Route{Secret: carrier.Secret(enroller.Secret), Public: carrier.PublicKey(enroller.Public)}
	handshake, err := stream.Begin(carrier.Flight{Route: route, Timestamp: time.Now()}, nil)
	if err != nil {
		return nil
	}
	return slices.Concat(handshake.Hello...)
}

func apply(ctx context.Context, conn net.Conn, application *uplink.Application) treatment {
	var decision uplink.Decision
	if uplink.Exchange(ctx, conn, application, &decision) != nil {
		return unanswered
	}
	if decision.Outcome == uplink.Busy {
		return hinted
	}
	return refused
}

func judge(reply message.Reply, err error) treatment {
	switch {
	case err != nil:
		return unanswered
	case reply.Status == message.OK:
		return served
	case reply.Status == message.Retry:
		return hinted
	}
	return refused
}

// regionSecretFor returns a region secret for an empty region in one of a node's shards.
func (f *flood) regionSecretFor(node record.Peer) keyspace.RegionSecret {
	regionSecret := keyspace.RegionSecret(f.random())
	if f.table == nil || len(f.table.ShardsOf(node.Key)) == 0 {
		return regionSecret
	}
	for keyspace.ShardOf(regionSecret.Region(), f.table.Header().Shards) != f.table.ShardsOf(node.Key)[0] {
		regionSecret = keyspace.RegionSecret(regionSecret.Region())
	}
	return regionSecret
}

// votes returns a signature in each member's name that takes a full check to reject.
func (f *flood) votes(forger record.Signer) (votes []record.Vote) {
	signature := forger.Sign(nil)
	for _, m := range f.Network.Roster().Members {
		votes = append(votes, record.Vote{Member: m.ID, Signature: signature})
	}
	return votes
}

// badStore returns a registration that is right in all but the council's signatures.
func (f *flood) badStore(node record.Peer, epoch uint32) message.Request {
	forger := record.Seed(f.random()).Signer()
	r := record.Registration{
		Grant:   record.Grant{Epoch: epoch, Region: f.regionSecretFor(node).Region(), Relay: forger.Key()},
		Expires: f.Network.Params().End(epoch),
	}
	r.Endorsements = f.votes(forger)
	return &message.Store{Registration: r.Sign(f.Network.ID(), forger)}
}

// badPayment returns an unsolved puzzle or a forged voucher.
func (f *flood) badPayment(epoch uint32) message.Request {
	voucher := record.Voucher{Key: f.random(), Epoch: epoch, Effort: f.Network.Params().ClientEffort}
	if f.dice.roll(2) == 0 {
		return &message.Vouch{Voucher: voucher, Solution: f.dice.bytes(puzzle.SolutionSize)}
	}
	return f.homeRequest(&voucher, epoch)
}

// homeRequest returns a properly signed home request by an identity that nobody has paid for.
func (f *flood) homeRequest(voucher *record.Voucher, epoch uint32) message.Request {
	seed := record.Seed(f.random())
	signer := seed.Signer()
	if voucher != nil {
		voucher.Key, voucher.Signatures = signer.Key(), f.votes(signer)
	}
	r := &message.HomeRequest{Epoch: epoch, ReplyKey: seed.Box().Key(), Voucher: voucher}
	r.Sign(f.Network.ID(), signer, nil)
	return r
}
