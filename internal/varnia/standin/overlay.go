package standin

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/node"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/server/frontdoor"
	"example.com/hopscotch/internal/server/rpc"
)

// An Overlay is a council of four, some nodes and a gateway, on loopback and
// in a test's own process. Each is started and stopped by the test.
type Overlay struct {
	*Council
	Client *rpc.Client
	Front  *gatewayhttp.Client

	t     testing.TB
	dir   string
	ports map[string]*port // by address
	stops map[string]func()
}

// NewOverlay returns an Overlay in which nothing runs yet.
func NewOverlay(t testing.TB, nodes int, epoch, lease time.Duration) *Overlay {
	o := &Overlay{t: t, dir: t.TempDir(), ports: make(map[string]*port), stops: make(map[string]func())}
	p := record.DefaultParams(time.Now())
	p.Epoch, p.Lease, p.PuzzleKiB, p.NodeEffort = epoch, lease, 8, 2
	g := record.Gateway{URL: "https://gateway.example/", Addr: o.reserve(1)[0], Pin: frontdoor.Pin(Seed("gateway", 0))}
	o.Council = must(NewCouncil(p, o.reserve(4), o.reserve(nodes), g))
	for _, p := range o.Nodes {
		if err := node.NoteNewKey(o.NodeConfig(p).Dir); err != nil {
			t.Fatal(err)
		}
	}
	o.Client = rpc.NewClient(o.Network, rpc.PoolConfig{Dial: new(host.Host).Dial})
	o.Front = gatewayhttp.New(g, new(host.Host).Dial)
	t.Cleanup(func() {
		o.Client.Close()
		o.Front.Close()
		for _, stop := range o.stops {
			stop()
		}
	})
	return o
}

func (o *Overlay) reserve(n int) (addrs []string) {
	for range n {
		p := newPort(o.t)
		o.ports[p.Addr().String()], addrs = p, append(addrs, p.Addr().String())
	}
	return addrs
}

func (o *Overlay) host() *host.Host {
	return &host.Host{ListenFunc: func(addr string) (net.Listener, error) { return o.ports[addr].tenant.Load(), nil }}
}

// Start runs the member at addr, after stopping it if it is running.
// Connections made once Start has returned wait for the member to accept them.
func (o *Overlay) Start(addr string, run func(context.Context) error) {
	o.Stop(addr)
	hangUp := func() error { return nil }
	if p := o.ports[addr]; p != nil {
		hangUp = p.open().Close
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		defer hangUp()
		if err := run(ctx); err != nil {
			o.t.Error(err)
		}
	})
	o.stops[addr] = func() { cancel(); running.Wait() }
}

// Stop stops the members at some addresses.
func (o *Overlay) Stop(addrs ...string) {
	for _, addr := range addrs {
		if stop := o.stops[addr]; stop != nil {
			stop()
		}
	}
}

// StartCouncil starts all its members, which answer with answer.
func (o *Overlay) StartCouncil(answer rpc.Answerer) {
	for i := range o.Network.Roster().Members {
		o.StartMember(i, answer)
	}
}

// StartMember starts or restarts one member of the council.
func (o *Overlay) StartMember(i int, answer rpc.Answerer) {
	addr := o.Network.Roster().Members[i].Addr
	o.Start(addr, func(ctx context.Context) error {
		return rpc.Serve(ctx, o.ports[addr].tenant.Load(), rpc.ServerConfig{}, rpc.SealedRequests(o.Network, Seed("council", i).Box(), time.Now, answer))
	})
}

// StopCouncil stops all its members.
func (o *Overlay) StopCouncil() {
	for _, m := range o.Network.Roster().Members {
		o.Stop(m.Addr)
	}
}

// NodeConfig returns the settings of a node, for the test to change.
func (o *Overlay) NodeConfig(p record.Peer) node.Config {
	i := slices.Index(o.Nodes, p)
	return node.Config{Dir: filepath.Join(o.dir, fmt.Sprint("node", i)), Seed: Seed("node", i), Network: o.Network, Host: o.host(), Listen: p.Addr}
}

// StartNodes starts or restarts some nodes.
func (o *Overlay) StartNodes(nodes ...record.Peer) {
	for _, p := range nodes {
		o.Start(p.Addr, func(ctx context.Context) error { return node.Run(ctx, o.NodeConfig(p)) })
	}
}

// GatewayConfig returns the settings of the gateway, for the test to change.
func (o *Overlay) GatewayConfig() gateway.Config {
	addr := o.Network.Roster().Gateways[0].Addr
	return gateway.Config{Dir: filepath.Join(o.dir, "gateway"), Seed: Seed("gateway", 0), Network: o.Network, Host: o.host(), Listen: addr}
}

// StartGateway starts or restarts the gateway.
func (o *Overlay) StartGateway(cfg gateway.Config) {
	o.Start(cfg.Listen, func(ctx context.Context) error { return gateway.Run(ctx, cfg) })
}

// StartAll starts every member.
func (o *Overlay) StartAll() {
	o.StartCouncil(o.Answer)
	o.StartNodes(o.Nodes...)
	o.StartGateway(o.GatewayConfig())
}

// Eventually fails the test unless check comes true within half a minute.
func (o *Overlay) Eventually(what string, check func() bool) {
	o.t.Helper()
	for start := time.Now(); !check(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > 30*time.Second {
			o.t.Fatalf("never happened: %s", what)
		}
	}
}

// Save writes a registration to some nodes until each has acknowledged it.
func (o *Overlay) Save(registration []byte, to ...record.Peer) {
	o.t.Helper()
	for _, p := range to {
		o.Eventually("an acknowledgement", func() bool {
			reply, err := o.Client.Ask(o.t.Context(), p, &message.Store{Registration: registration})
			return err == nil && reply.Status == message.OK
		})
	}
}

// Lookup looks a home up through the gateway, as a client would.
func (o *Overlay) Lookup(epoch uint32, home int) lookup.Result {
	shard := o.Shard(epoch, home)
	tally := lookup.New(o.Network, shard, o.RegionSecret(epoch, home), rand.Perm(len(shard.Replicas())))
	for range 3 {
		asks, want := tally.Next()
		batch := &message.Batch{Epoch: epoch, Want: uint8(want), Linger: 20 * time.Millisecond, Deadline: 3 * time.Second}
		var replyKeys []*message.ReplyKey
		for _, ask := range asks {
			to := shard.Replicas()[ask]
			sealedRequest, replyKey, _ := message.Seal(o.Network.ID(), to.Box, &message.Lookup{Epoch: epoch, RegionSecret: o.RegionSecret(epoch, home)})
			batch.SealedRequests, replyKeys = append(batch.SealedRequests, message.Addressed{To: to.Key, SealedRequest: sealedRequest}), append(replyKeys, replyKey)
		}
		var d message.Delivered
		sent := time.Now()
		if reply, err := o.Front.Ask(o.t.Context(), batch); err != nil || reply.Decode(&d) != nil || len(d.Outcomes) != len(asks) {
			break
		}
		for i, outcome := range d.Outcomes {
			if reply, err := replyKeys[i].Open(outcome.Reply); err == nil {
				tally.Add(asks[i], reply, sent, time.Now())
			}
		}
		if tally.Result(time.Now(), timebound.Exactly(time.Now())).Done() {
			break
		}
	}
	return tally.Result(time.Now(), timebound.Exactly(time.Now()))
}
