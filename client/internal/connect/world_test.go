package connect_test

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/tcp"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/recipient"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/puzzlecheck"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

const worldEpoch, worldIP = 5, "192.0.2.1"

// A world is a network that a test can make lie: gateways' sockets, relays and
// a portal, with a scripted council and shard behind them.
type world struct {
	meter   host.Meter // of its clients
	t       *testing.T
	host    *host.Host // of every party
	council recordtest.Council
	table   *placement.Table
	portal  atomic.Pointer[tunnelserver.Server]
	servers map[record.Key]record.Seed

	outOfService atomic.Uint64 // the home whose relays the portal turns away
	swallowing   atomic.Uint64 // the home whose relays forward nothing
	movedBecause atomic.Value  // the reason that a client of openFiltered last gave for a move

	portalOf atomic.Pointer[func(home uint64) *tunnelserver.Server] // if set, it chooses each connection's portal

	mu              sync.Mutex
	homes           map[record.Key]uint64
	owners          map[record.Key]record.Key // the identity that each voucher was last offered for
	records         map[uint64][][]byte
	relays          map[uint64][]*relay
	blocked         map[string]bool
	longestWait     time.Duration                // that a client has allowed for a blocked address
	roundTrip       time.Duration                // that each of a client's dials takes
	farReplicas     time.Duration                // a batch with a shorter deadline gets no answer from them
	late            map[record.Key]time.Duration // likewise, for any server
	wastedRounds    int                          // for that reason
	paused          map[record.Key]bool          // a gateway waits for these servers, unless it has all the answers that it wants
	portalRestarted time.Time                    // its relays are not steady for a while after that
	vouched         []record.Voucher
	// rumoured are rosters that gateways offer once, though too few have signed them.
	rumoured []record.Roster
	// These, if set, may replace what a gateway, a replica or a council member says.
	gateway func(n int, reply []byte) []byte
	replica func(reply message.Reply) message.Reply
	member  func(id uint16, req *message.RawRequest, reply message.Reply) message.Reply
}

type relay struct {
	longUp bool // it acts as if it had started before any dialer's timestamp
	*recordtest.Relay
	key     *carrier.Key
	stop    context.CancelFunc
	dead    bool
	watched time.Time // since when
}

func newWorld(t *testing.T, changes ...func(*record.Params)) *world {
	w := &world{
		t: t, host: memnet.New(100 * time.Microsecond).Host(worldIP), servers: map[record.Key]record.Seed{}, homes: map[record.Key]uint64{}, owners: map[record.Key]record.Key{},
		records: map[uint64][][]byte{}, relays: map[uint64][]*relay{}, blocked: map[string]bool{},
	}
	roster := recordtest.Roster(4, time.Now().Add(-(worldEpoch*6+1)*time.Hour))
	roster.Params.PuzzleKiB, roster.Params.ClientEffort, roster.Gateways = puzzle.Cheap.MemoryKiB, puzzle.Cheap.Effort, nil
	for _, change := range changes {
		change(&roster.Params)
	}
	for n := range 2 {
		server := w.serveTLS(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
			body, _ := io.ReadAll(in.Body)
			body, padding := gatewayhttp.Unpad(body)
			out.Write(padding.PadReply(out.Header(), w.serve(n, body)))
		}))
		roster.Gateways = append(roster.Gateways, record.Gateway{URL: server.URL, Pin: sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)})
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.council = recordtest.New(roster)
	w.table = w.council.Table(worldEpoch, record.Replicas)
	for i := range record.Replicas {
		for _, seed := range []record.Seed{recordtest.NodeSeed(i), recordtest.MemberSeed(uint16(i))} {
			w.servers[seed.Signer().Key()] = seed
		}
	}
	w.startPortal()
	return w
}

func (w *world) serveTLS(h http.Handler) *httptest.Server {
	ln, err := w.host.Listen(worldIP + ":0")
	if err != nil {
		w.t.Fatal(err)
	}
	server := &httptest.Server{Listener: ln, Config: &http.Server{Handler: h, ErrorLog: log.New(io.Discard, "", 0)}}
	server.StartTLS()
	w.t.Cleanup(server.Close)
	return server
}

// startPortal replaces any portal that is running.
func (w *world) startPortal() {
	if old := w.portal.Swap(w.newPortal("operator")); old != nil {
		w.with(func() { w.portalRestarted = time.Now() })
		old.Close()
	}
}

func (w *world) newPortal(operator string) *tunnelserver.Server {
	portal, _ := tunnelserver.New(tunnelserver.Config{Key: recordtest.Seed("%s", operator).Signer().Private(), Dial: w.dialOrEcho, Time: trueTime})
	w.t.Cleanup(portal.Close)
	return portal
}

func trueTime() timebound.Span { return timebound.Exactly(time.Now()) }

func (w *world) dialOrEcho(ctx context.Context, target string) (net.Conn, error) {
	if strings.HasSuffix(target, ":9") {
		near, far := net.Pipe()
		go io.Copy(io.Discard, far)
		return near, nil
	}
	if target != "echo:7" {
		return w.host.Dial(ctx, target)
	}
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		io.Copy(far, far)
	}()
	return near, nil
}

func home(id uint64) record.Home { return recordtest.Home(id) }

func (w *world) regionSecret(id uint64) keyspace.RegionSecret {
	return keyspace.NewRegionSecret(home(id).Secret, w.table.Header().Beacon)
}

// seat gives a home one more relay.
func (w *world) seat(id uint64) {
	key := carrier.NewKey(record.NewSeed())
	seat := len(w.relays[id])
	r := &relay{Relay: w.council.Seat(id, worldEpoch, w.regionSecret(id).Region(), uint8(seat), uint32(10*id)+uint32(seat)), key: key}
	r.Contact.Public, r.Contact.Secret = record.Key(key.Public), record.Seed(key.Secret)
	r.Contact.Addr = w.startRelay(r, id, worldIP+":0")
	r.Regrant(w.council, id)
	r.Registration.Sequence = uint64(time.Now().UnixMilli()) // as a relay numbers it
	w.relays[id] = append(w.relays[id], r)
	w.records[id] = append(w.records[id], r.Register(time.Now().Add(9*time.Minute)))
}

// startRelay runs a relay of a home until it is stopped, and returns its address.
func (w *world) startRelay(r *relay, id uint64, addr string) netip.AddrPort {
	listener, err := tcp.Carrier{}.Listen(carrier.ListenConfig{Sockets: w.host.Sockets(), Addr: addr, Key: r.key, Now: time.Now, Leeway: 2 * time.Second, IgnoreTimestamps: r.longUp})
	if err != nil {
		w.t.Error(err)
		return netip.AddrPort{}
	}
	ctx, cancel := context.WithCancel(w.t.Context())
	r.stop = func() {
		cancel()
		listener.Close()
	}
	go tunnel.ServeRelay(ctx, listener, tunnel.RelayConfig{Forward: func(_ context.Context, c net.Conn) {
		if w.swallowing.Load() == id {
			io.Copy(io.Discard, c)
			return
		}
		if portal := w.portalOf.Load(); portal != nil {
			(*portal)(id).Serve(c, tunnelserver.Origin{})
			return
		}
		w.portal.Load().Serve(c, tunnelserver.Origin{NotInService: w.outOfService.Load() == id})
	}})
	return netip.MustParseAddrPort(listener.Addr().String())
}

func (w *world) serve(n int, body []byte) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	var req message.RawRequest
	wire.Unmarshal(body, &req)
	var reply message.Reply
	switch req.Kind {
	case message.KindUpdate:
		reply = message.Answer(&message.Update{Rosters: append(w.council.Rosters(0), w.rumoured...), Headers: []keyspace.Header{w.table.Header()}, Fronts: w.council.FrontsEver()})
		w.rumoured = nil
	case message.KindShard:
		proof, _ := w.table.Proof(0)
		reply = message.Answer(&proof)
	case message.KindBatch:
		var batch message.Batch
		var outcomes []message.Outcome
		req.Decode(&batch)
		late := 0
		for i, a := range batch.SealedRequests {
			if w.paused[a.To] || batch.Deadline < w.late[a.To] {
				outcomes, late = append(outcomes, message.Outcome{}), late+1
				continue
			}
			if _, member := w.council.Roster().MemberByKey(a.To); !member && batch.Deadline < w.farReplicas {
				if outcomes = append(outcomes, message.Outcome{}); i == 0 {
					w.wastedRounds++
				}
				continue
			}
			inner, replyKey, _ := recipient.Open(w.council.ID(), w.servers[a.To].Box(), batch.SealedRequest(i))
			answer := w.answer(a.To, inner)
			if answer.Time.IsZero() {
				answer.Time = time.Now()
			}
			answer.Roster = w.council.Roster().Version
			outcomes = append(outcomes, message.Outcome{Delivery: message.Answered, Reply: replyKey.Seal(answer)})
		}
		if late > 0 && len(outcomes)-late < int(batch.Want) {
			w.sleepUnlocked(batch.Deadline)
		}
		reply = message.Answer(recipient.Gather(&batch, outcomes))
	}
	if reply.Time, reply.Roster = time.Now(), w.council.Roster().Version+uint32(len(w.rumoured)); w.gateway != nil {
		return w.gateway(n, wire.Marshal(&reply))
	}
	return wire.Marshal(&reply)
}

// sleepUnlocked delays one request that is being served, and no other.
func (w *world) sleepUnlocked(d time.Duration) {
	w.mu.Unlock()
	defer w.mu.Lock()
	time.Sleep(d)
}

func (w *world) answer(to record.Key, req *message.RawRequest) message.Reply {
	m, ok := w.council.Roster().MemberByKey(to)
	if !ok {
		reply := w.asReplica(req)
		if w.replica != nil {
			return w.replica(reply)
		}
		return reply
	}
	reply := w.asMember(m.ID, req)
	if w.member != nil {
		return w.member(m.ID, req, reply)
	}
	return reply
}

func (w *world) asReplica(req *message.RawRequest) message.Reply {
	var lookup message.Lookup
	req.Decode(&lookup)
	for id, records := range w.records {
		if w.regionSecret(id) == lookup.RegionSecret {
			return message.Answer(&message.Found{Records: records})
		}
	}
	return message.Answer(new(message.Found))
}

func (w *world) asMember(id uint16, req *message.RawRequest) message.Reply {
	seed, network := recordtest.MemberSeed(id), w.council.ID()
	switch req.Kind {
	case message.KindPing:
		return message.Answer(nil)

	case message.KindVouch:
		var v message.Vouch
		req.Decode(&v)
		price := puzzle.Price{MemoryKiB: puzzle.Cheap.MemoryKiB, Effort: v.Voucher.Effort}
		if puzzlecheck.NewQueue(1, 0).Verify(context.Background(), 0, v.Voucher.Puzzle(network, w.table.Header().Beacon), price, v.Solution) != nil {
			return message.Decline(message.Refused, "")
		}
		if !slices.ContainsFunc(w.vouched, func(o record.Voucher) bool { return o.Key == v.Voucher.Key }) {
			w.vouched = append(w.vouched, v.Voucher)
		}
		return message.Answer(new(seed.Signer().Sign(v.Voucher.Statement(network))))

	case message.KindHome:
		var r message.HomeRequest
		req.Decode(&r)
		if r.Verify(network) != nil || r.Voucher != nil && !w.honours(r.Voucher) {
			return message.Worthless("")
		}
		if r.Voucher == nil && w.homes[r.Identity] == 0 {
			return message.Decline(message.Unknown, "")
		}
		if r.Claim {
			if owner, used := w.owners[r.Voucher.Key]; used && owner != r.Identity {
				return message.Worthless("")
			}
			return message.Answer(&message.Decision{Result: message.Claimed})
		} else if r.Voucher != nil {
			w.owners[r.Voucher.Key] = r.Identity
		}
		if r.Move != nil && w.homes[r.Identity] == 0 && w.homes[*r.From] != 0 && r.Move.Reason != message.ForVacancy {
			if w.inService(w.homes[*r.From]).Signer.Key() != r.Move.Relay {
				return message.Answer(&message.Decision{Result: message.Stay})
			}
		}
		return message.Answer(w.redeem(id, &r))

	case message.KindQuestion:
		var q message.Question
		if req.Decode(&q); q.Verify(network) != nil || w.homes[q.Identity] == 0 {
			return message.Decline(message.Unknown, "")
		}
		h := w.homes[q.Identity]
		r := w.inService(h)
		return (&message.Standing{Fact: w.factOf(r), Relay: r.Signer.Key(), Record: w.records[h][len(w.records[h])-1]}).Reply()
	}
	return message.Decline(message.Refused, "")
}

// inService returns a home's relay, and first replaces it if it is dead.
func (w *world) inService(home uint64) *relay {
	if relays := w.relays[home]; relays[len(relays)-1].dead {
		w.seat(home)
	}
	return w.relays[home][len(w.relays[home])-1]
}

// factOf says that a relay has served since it was first asked about, or since a while after its portal restarted.
func (w *world) factOf(r *relay) *fact.Signed {
	now := time.Now()
	r.watched = cmp.Or(r.watched, now)
	since := machine.Latest(r.watched, w.portalRestarted.Add(3*time.Second))
	claim := fact.Claim{Relay: r.Signer.Key(), State: fact.Serving, Said: now, Since: since, Carrying: since, Heard: now, Gap: timing.Beat}
	if now.Before(since) {
		claim.State = fact.Unsure
	}
	return new(claim.Sign(w.council.ID(), recordtest.Seed("portal").Signer()))
}

func isQuestion(req *message.RawRequest) bool { return req.Kind == message.KindQuestion }

// amending returns a world.member that changes the answer to every question.
func amending(change func(*message.Standing)) func(uint16, *message.RawRequest, message.Reply) message.Reply {
	return func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
		var s message.Standing
		if !isQuestion(req) || reply.Decode(&s) != nil {
			return reply
		}
		change(&s)
		return s.Reply()
	}
}

func vacant(s *message.Standing) { *s = message.Standing{Prospect: message.NoneWillCome} }

func (w *world) redeem(member uint16, homeRequest *message.HomeRequest) *message.Decision {
	network, dealer := w.council.ID(), w.council.Dealer()
	if w.homes[homeRequest.Identity] == 0 {
		w.homes[homeRequest.Identity] = uint64(len(w.homes) + 1)
		w.seat(w.homes[homeRequest.Identity])
	}
	h := home(w.homes[homeRequest.Identity])
	got := &message.Decision{Result: message.HasHome, Home: h, Sharing: dealer.Sharing(), Records: w.records[h.ID]}
	got.SealPart(network, homeRequest.ReplyKey, dealer.Share(member).Sign(h.Name().Statement(network)).Value)
	return got
}

// with runs f while nothing is being served.
func (w *world) with(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

// A disk is a Store that can be made to fail.
type disk struct {
	sync.Mutex
	saved []byte
	err   error
	fills func(saving []byte) bool // if set, says which save is the first to fail
}

func (d *disk) Load() ([]byte, error) {
	d.Lock()
	defer d.Unlock()
	return d.saved, nil
}

func (d *disk) Save(b []byte) error {
	d.Lock()
	defer d.Unlock()
	if d.fills != nil && d.fills(b) {
		d.err = errors.New("the disk is full")
	}
	if d.err == nil {
		d.saved = b
	}
	return d.err
}

// open starts a client that holds only the link and what is on its disk.
func (w *world) open(d *disk, clockError time.Duration) *connect.Client {
	return w.openLink(w.council.Link(), d, clockError)
}

func (w *world) openLink(link record.Link, d *disk, clockError time.Duration) *connect.Client {
	return w.openConfig(connect.Config{Link: &link}, d, clockError)
}

func (w *world) openConfig(cfg connect.Config, d *disk, clockError time.Duration) *connect.Client {
	cfg.Store, cfg.Host = d, &host.Host{
		Meter:   &w.meter,
		NowFunc: func() time.Time { return time.Now().Add(clockError) },
		DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
			var blocked bool
			var roundTrip time.Duration
			if w.with(func() { blocked, roundTrip = w.blocked[addr], w.roundTrip }); blocked {
				if deadline, ok := ctx.Deadline(); ok {
					w.with(func() { w.longestWait = max(w.longestWait, time.Until(deadline)) })
				}
				<-ctx.Done()
			}
			time.Sleep(roundTrip)
			conn, err := w.host.Dial(ctx, addr)
			if err != nil || roundTrip == 0 {
				return conn, err
			}
			open, end := context.WithCancel(w.t.Context())
			return &farConn{conn, roundTrip, open, end}, nil
		},
	}
	s, err := connect.New(cfg)
	if err != nil {
		w.t.Fatal(err)
	}
	w.t.Cleanup(func() { s.Close() })
	return s
}

// A farConn's first bytes take a round trip to be answered, as its dial did.
type farConn struct {
	net.Conn
	first time.Duration
	open  context.Context
	close context.CancelFunc
}

// Read does the waiting, until Close at most. Callers hold locks meanwhile, and to wait for one stops a fake clock.
func (c *farConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if wait := c.first; wait > 0 && n > 0 {
		if c.first = 0; !host.Sleep(c.open, wait) {
			return 0, net.ErrClosed
		}
	}
	return n, err
}

func (c *farConn) Close() error {
	c.close()
	return c.Conn.Close()
}

func (w *world) context() context.Context {
	ctx, cancel := context.WithTimeout(w.t.Context(), 2*time.Minute)
	w.t.Cleanup(cancel)
	return ctx
}

func (w *world) dial(s *connect.Client) net.Conn {
	w.t.Helper()
	conn, err := s.Dial(w.context(), "echo:7")
	if err != nil {
		w.t.Fatalf("%v, with status %+v", err, s.Status())
	}
	w.echo(conn)
	return conn
}

func (w *world) echo(conn net.Conn) {
	w.t.Helper()
	conn.SetDeadline(time.Now().Add(2 * time.Minute))
	conn.Write([]byte("x"))
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) wantHomes(n int) {
	w.t.Helper()
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.homes) != n {
		w.t.Fatalf("%d vouchers were redeemed, want %d", len(w.homes), n)
	}
}

// A looked is the outcome of a lookup.
type looked struct {
	discover.Result
	Err error
}

func (w *world) lookup(s *connect.Client) (l looked) {
	l.Result, l.Err = s.Lookup(w.context())
	return l
}

func (w *world) honours(v *record.Voucher) bool {
	n := w.council.Network
	return !v.Expired(n.Params(), worldEpoch) && n.Certified(v.Epoch, v.Statement(n.ID()), v.Signatures)
}
