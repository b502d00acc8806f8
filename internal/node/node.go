// Package node runs a storage node, which anyone may operate. A node keeps relays'
// sealed registrations and answers clients' lookups. The logic is in package replica.
// This package gives that a network, a disk and a clock, learns which shards the node
// serves in each epoch, and keeps the node on the council's list.
//
// A node is trusted with nothing: it holds only ciphertext, and never learns who
// asks. It trusts the council's signatures, and takes the time from the council. Until
// then it uses its own clock; if that is wrong, clients use the other replicas.
package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/server/rpc"
)

// Config sets up a node.
type Config struct {
	Dir     string // it writes only under Dir/data
	Seed    record.Seed
	NewKey  bool // Seed was made by this process, and has never been used
	Network *record.Network
	Host    *host.Host
	Log     *slog.Logger
	Metrics *metrics.Registry

	Listen    string
	Advertise string // the ip:port that others reach it at, if not Listen

	// Wrap, if not nil, wraps the handler of requests. Tests use it to make a hostile node.
	Wrap func(rpc.Answerer) rpc.Answerer
}

// These bounds keep a flood from costing a node more than a few MiB.
var serverBounds = rpc.ServerConfig{MaxConns: 384, MaxInFlight: 512, MaxRequest: replica.MaxRequest, MaxBuffered: 2 << 20}

type node struct {
	Config
	signer  record.Signer
	self    record.Peer
	clock   *host.Clock
	started time.Time
	client  *rpc.Client
	sources directory.Config
	source  *directory.Source
	counts  counts
	toSave  chan struct{} // wakes save
	toSync  chan struct{} // wakes repair
	toClaim chan struct{} // wakes confirmClaims

	toFollow chan struct{} // wakes followShards
	doubts   *rate.Limiter
	contact  contact
	notices  noticeLog // belongs to save

	mu       sync.Mutex
	replica  *replica.Replica
	fairness fairness
	written  host.Notifier // fires after each write to disk
	diskErr  error
	disk     host.Faults     // only to give up on a write that hangs
	unlisted error           // nil if the council last said that it has admitted the node, and reaches it
	epochs   map[uint32]bool // those for which it knows its shards, or that it has none
}

// Run runs a node until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	ln, err := cfg.Host.Listen(cfg.Listen)
	if err != nil {
		return fmt.Errorf("listening (is another node using the port?): %w", err)
	}
	defer ln.Close()
	addr, err := advertised(cfg.Advertise, ln)
	if err != nil {
		return err
	}
	n := newNode(cfg, addr)
	defer n.client.Close()
	n.source = directory.NewSource(n.sources)
	n.restore()
	n.publish()

	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { n.save(ctx) })
	tasks.Go(func() { n.repair(ctx) })
	tasks.Go(func() { n.fetchCopies(ctx) })
	tasks.Go(func() { n.confirmClaims(ctx) })
	tasks.Go(func() { n.followShards(ctx, n.source) })
	tasks.Go(func() { n.stayListed(ctx) })
	tasks.Go(func() { n.watch(ctx) })

	answer := rpc.Answerer(n.answer)
	if cfg.Wrap != nil {
		answer = cfg.Wrap(answer)
	}
	bounds := serverBounds
	bounds.OnShed, bounds.IsPeer = n.counts.shed.Inc, n.isPeer
	n.Log.Info("node started", "key", n.self.Key, "listen", metrics.Public(addr))
	sealed := rpc.SealedRequests(cfg.Network, cfg.Seed.Box(), n.leaseTime, answer)
	return rpc.Serve(ctx, ln, bounds, func(ctx context.Context, from netip.AddrPort, request []byte) ([]byte, error) {
		if probe, ok := message.ParseProbe(request); ok {
			return n.probe(&probe)
		}
		return sealed(ctx, from, request)
	})
}

func (n *node) probe(q *message.Probe) ([]byte, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.replica.Holds(q, n.now()) {
		return []byte{}, rpc.ErrRefused
	}
	n.counts.probes.Inc()
	n.contact.called.Store(true)
	return []byte(message.ProbeHolds), nil
}

func advertised(advertise string, ln net.Listener) (string, error) {
	addr, err := netip.ParseAddrPort(cmp.Or(advertise, ln.Addr().String()))
	if err != nil || addr.Addr().IsUnspecified() {
		return "", fmt.Errorf("others cannot reach %q: give the node's public ip:port with --advertise", cmp.Or(advertise, ln.Addr().String()))
	}
	return addr.String(), nil
}

func newNode(cfg Config, addr string) *node {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	// It hangs up soon, so that the council does not hold a connection for every node.
	pool := rpc.PoolConfig{Dial: cfg.Host.Dial, MaxConns: 48, MaxReply: 1 << 20, Idle: 40 * time.Second}
	n := &node{
		Config:  cfg,
		signer:  cfg.Seed.Signer(),
		self:    cfg.Seed.Peer(addr),
		clock:   cfg.Host.NewClock(),
		started: time.Now(),
		client:  rpc.NewClient(cfg.Network, pool),
		toSave:  make(chan struct{}, 1),
		toSync:  make(chan struct{}, 1),
		toClaim: make(chan struct{}, 1),
		epochs:  make(map[uint32]bool),
	}
	n.toFollow, n.doubts = make(chan struct{}, 1), rate.NewLimiter(rate.Every(doubtEvery), doubtBurst)
	n.unlisted = n.notAdmitted()
	n.replica = replica.New(cfg.Network, n.self.Key, record.VerifyRegistration)
	if cfg.NewKey {
		n.replica.FirstRun()
	}
	n.sources = directory.Config{
		Dir: filepath.Join(cfg.Dir, "data"), Network: cfg.Network, Clock: n.clock, Client: n.client, Dial: cfg.Host.Dial, Log: cfg.Log,
	}
	return n
}

func (n *node) now() replica.Now { return replica.Now{Time: n.leaseTime(), Up: time.Since(n.started)} }

// leaseTime is the time by which the node judges leases. It is the council's, unless that has lost time which
// this machine saw pass. Clients take a lease for live only if it is so by most of its replicas' times.
func (n *node) leaseTime() time.Time {
	reached, now := n.source.Reached(), n.clock.Now()
	if reached.After(now) {
		return reached
	}
	return now
}

// isPeer reports whether an address is that of a replica of one of the node's shards.
func (n *node) isPeer(ip netip.Addr) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, shard := range n.replica.Shards() {
		for _, p := range shard.Replicas() {
			if addr, err := netip.ParseAddrPort(p.Addr); err == nil && addr.Addr().Unmap() == ip.Unmap() {
				return true
			}
		}
	}
	return false
}

// change runs f with the replica locked, and has whatever it changed saved.
func (n *node) change(f func(*replica.Replica, replica.Now)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f(n.replica, n.now())
	host.Wake(n.toSave)
}

func (n *node) answer(ctx context.Context, _ netip.AddrPort, req *message.RawRequest) (reply message.Reply) {
	var (
		ping   control.PingNode
		lookup message.Lookup
		store  message.Store
		signed control.Signed
		step   replica.Sync
	)
	n.contact.called.Store(true)
	switch {
	case req.Kind == message.KindPing, req.Kind == message.KindPingNode && req.Decode(&ping) == nil && ping.Key == n.self.Key:
		return message.Answer(nil)
	case req.Kind == message.KindPingNode:
		return message.Decline(message.Refused, "that is another node's key")
	case req.Kind == message.KindSync && req.Decode(&signed) == nil && signed.Verify(n.Network.ID(), &step) == nil:
		n.counts.syncs.Inc()
		n.change(func(r *replica.Replica, now replica.Now) { reply = r.Sync(signed.From, &step, now) })
		return reply
	case req.Kind == message.KindLookup && req.Decode(&lookup) == nil:
		defer n.counts.lookupLatency.ObserveSince(time.Now())
		return n.lookup(&lookup)
	case req.Kind == message.KindStore && req.Decode(&store) == nil:
		defer n.counts.storeLatency.ObserveSince(time.Now())
		return n.store(ctx, &store)
	}
	return message.Decline(message.Refused, "not a request that a node takes")
}

func (n *node) lookup(q *message.Lookup) message.Reply {
	n.counts.lookups.Inc()
	n.contact.lookedUp.Store(true)
	if q.Ahead {
		n.contact.behind.Store(true)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	now := n.now()
	reply := n.replica.Lookup(q, now)
	if replica.LacksEpoch(reply) {
		n.doubt(reply)
	}
	if len(reply.Body) == 0 {
		return reply
	}
	if wait := n.fairness.admit(q.RegionSecret, now.Up); wait > 0 {
		n.counts.shed.Inc()
		return message.Later(wait, "too many are asking for this region")
	}
	return reply
}
