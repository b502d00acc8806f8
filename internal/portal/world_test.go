package portal_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/node"
	"example.com/hopscotch/internal/portal"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/server/rpc"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

const (
	epoch    = 40 * time.Second
	lease    = 12 * time.Second
	members  = 4
	echoAddr = "93.184.216.34:7"
)

var (
	operator = recordtest.Seed("operator")
	clientIP = netip.MustParseAddr("5.0.0.1")
)

// A world is real portals, relays and nodes, and a scripted council, on a
// simulated network and clock.
type world struct {
	*testing.T
	*wires
	council *council
	roster  record.Roster
	client  *rpc.Client

	members [members]*process
	nodes   [record.Replicas]*process
	portals [2]*testPortal
}

// A process can be stopped and started again.
type process struct {
	t    *testing.T
	ip   netip.Addr
	run  func(context.Context) error
	stop func(cause error)
}

func (w *world) process(ip netip.Addr, run func(context.Context) error) *process {
	p := &process{t: w.T, ip: ip, run: run}
	w.Cleanup(p.crash)
	return p
}

func (p *process) start() {
	ctx, cancel := context.WithCancelCause(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := p.run(ctx); err != nil {
			p.t.Error(err)
		}
	}()
	p.stop = func(cause error) { cancel(cause); <-done }
}

func (p *process) crash() {
	if p.stop != nil {
		p.stop(relay.ErrVanish)
	}
}

func ipOf(addr string) netip.Addr { return netip.MustParseAddrPort(addr).Addr() }

// runApart, if set, runs a test in another process.
var runApart func(*testing.T)

// inWorld runs a test once the servers have settled.
func inWorld(t *testing.T, test func(*world)) { inWorldOf(t, 2, test) }

// inWorldOf is inWorld with one portal or two.
func inWorldOf(t *testing.T, portals int, test func(*world)) { inWorldWith(t, portals, epoch, test) }

// inWorldWith is inWorldOf, with epochs of some length.
func inWorldWith(t *testing.T, portals int, epoch time.Duration, test func(*world)) {
	tier.Slow(t)
	t.Parallel()
	if runApart != nil {
		runApart(t)
		return
	}
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, wires: newWires(), roster: recordtest.Roster(members, time.Now())}
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for libraries' last timers
		p := &w.roster.Params
		p.Epoch, p.Lease, p.Ahead, p.PuzzleKiB, p.ClientEffort = epoch, lease, 4, puzzle.Cheap.MemoryKiB, puzzle.Cheap.Effort
		w.roster.Portals = nil
		for i := range portals {
			w.roster.Portals = append(w.roster.Portals, record.Portal{Key: portalSeed(i).Signer().Key(), Operator: operator.Signer().Key()})
		}
		w.startCouncil()
		w.startNodes()
		w.startEcho()
		for i := range w.portals {
			if w.portals[i] = w.newPortal(i); i < portals {
				w.portals[i].start()
			}
		}
		w.client = rpc.NewClient(w.network(), rpc.PoolConfig{Dial: w.host(clientIP).Dial})
		t.Cleanup(w.client.Close)
		time.Sleep(11 * time.Second)
		test(w)
	})
}

func (w *world) network() *record.Network { return recordtest.New(w.roster).Network }

func (w *world) startCouncil() {
	w.council = &council{
		Council: recordtest.New(w.roster), asked: make(map[line][]record.Key), tables: make(map[uint32]*placement.Table),
		stalled: make(map[record.Key]bool), strained: make(map[record.Key]bool), facts: make(map[record.Key]fact.Fact),
		relays: make(map[record.Key]*enrolled), copies: make(map[uint16]map[record.Hash][]byte),
	}
	for i, m := range w.roster.Members {
		w.members[i] = w.startMember(m)
	}
}

func (w *world) startMember(m record.Member) *process {
	p := w.process(ipOf(m.Addr), func(ctx context.Context) error {
		w.council.locked(func() { w.council.copies[m.ID] = make(map[record.Hash][]byte) })
		handler := rpc.SealedRequests(w.council.Network, recordtest.MemberSeed(m.ID).Box(), w.council.now, w.council.answerer(m.ID))
		return rpc.Serve(ctx, w.listen(ipOf(m.Addr), m.Addr), rpc.ServerConfig{}, handler)
	})
	p.start()
	return p
}

func (w *world) stopCouncil() {
	for _, m := range w.members {
		m.crash()
	}
}

func (w *world) newNodeDir() string {
	dir := w.TempDir()
	if err := node.NoteNewKey(dir); err != nil {
		w.Fatal(err)
	}
	return dir
}

func (w *world) startNodes() {
	for i, peer := range w.council.table(0).Directory().Nodes {
		cfg := node.Config{Dir: w.newNodeDir(), Seed: recordtest.NodeSeed(i), Network: w.network(), Host: w.host(ipOf(peer.Addr)), Listen: peer.Addr}
		w.nodes[i] = w.process(ipOf(peer.Addr), func(ctx context.Context) error { return node.Run(ctx, cfg) })
		w.nodes[i].start()
	}
}

func (w *world) startEcho() {
	ln := w.listen(ipOf(echoAddr), echoAddr)
	w.Cleanup(func() { ln.Close() })
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			go func() {
				defer conn.Close()
				io.Copy(conn, conn)
			}()
		}
	}()
}

type testPortal struct {
	*process
	portal.Config
	key record.Key
}

func portalSeed(i int) record.Seed { return recordtest.Seed("portal %d", i) }
func enrollerOf(i int) string      { return fmt.Sprintf("8.0.%d.1:443", i) }

func (w *world) enroller(i int) uplink.Endpoint {
	return uplink.Enroller(w.council.ID(), operator.Signer().Key(), enrollerOf(i))
}

func (w *world) ingress(i int) uplink.Endpoint {
	return uplinkserver.Ingress(portalSeed(i), w.portals[i].Ingress)
}

func (w *world) newPortal(i int) *testPortal {
	ip := ipOf(enrollerOf(i))
	p := &testPortal{key: portalSeed(i).Signer().Key(), Config: portal.Config{
		Dir: w.TempDir(), Seed: portalSeed(i), Operator: operator, Network: w.network(), Host: w.host(ip),
		Enroller: enrollerOf(i), Ingress: netip.AddrPortFrom(ip, 9000).String(), Siblings: []string{enrollerOf(1 - i)},
	}}
	p.process = w.process(ip, func(ctx context.Context) error { return portal.Run(ctx, p.Config) })
	return p
}

type testRelay struct {
	*process
	relay.Config
	relay.Identity
	key record.Key

	mu     sync.Mutex
	status relay.Status
	writes []relay.Write
}

// newRelay returns a relay that is not started. Its link names the first portal alone.
func (w *world) newRelay(i int) *testRelay {
	return w.newRelayAt(netip.AddrPortFrom(netip.AddrFrom4([4]byte{9, byte(i >> 8), byte(i), 1}), 443))
}

func (w *world) newRelayAt(addr netip.AddrPort) *testRelay {
	r := &testRelay{Config: relay.Config{
		Seed: recordtest.Seed("relay %v", addr), Host: w.host(addr.Addr()), Carrier: kinds.TCP, Listen: fmt.Sprint("0.0.0.0:", addr.Port()),
		Link: uplink.Link{Network: w.council.ID(), Operator: operator.Signer().Key(), Enrollers: []string{enrollerOf(0)}},
	}}
	r.Identity = relay.NewIdentity(r.Seed, addr, kinds.TCP, "")
	r.key = r.Signer.Key()
	r.Hooks.Status = func(s relay.Status) { r.mu.Lock(); r.status = s; r.mu.Unlock() }
	r.Hooks.Write = func(write relay.Write) { r.mu.Lock(); r.writes = append(r.writes, write); r.mu.Unlock() }
	r.process = w.process(addr.Addr(), func(ctx context.Context) error { return relay.Run(ctx, r.Config) })
	return r
}

func (r *testRelay) now() (relay.Status, []relay.Write) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.status, r.writes
}

func (r *testRelay) is(state relay.State) func() bool {
	return func() bool { s, _ := r.now(); return s.State == state }
}

// enrol starts relays, and waits until they are in reserve.
func (w *world) enrol(relays ...*testRelay) []*testRelay {
	w.Helper()
	for _, r := range relays {
		r.start()
	}
	for _, r := range relays {
		w.await("the reserve", 5*time.Second, r.is(relay.Reserve))
	}
	return relays
}

func (w *world) enrolMany(n int) (relays []*testRelay) {
	w.Helper()
	for i := range n {
		relays = append(relays, w.newRelay(i))
	}
	return w.enrol(relays...)
}

// serve enrols a relay, seats it in a home, and waits until that can be looked up.
func (w *world) serve(r *testRelay, home uint32) *testRelay {
	w.Helper()
	w.enrol(r)
	w.council.seat(r.key, home)
	w.await("a registration", 2*time.Second, func() bool { return w.listed(home) })
	return r
}

// await fails unless something happens within a limit. The clock is simulated,
// so limits and the times logged are the protocol's own, not the machine's.
func (w *world) await(what string, limit time.Duration, happened func() bool) {
	w.Helper()
	began := time.Now()
	for !happened() {
		if time.Since(began) > limit {
			w.Fatalf("waited over %v for %s", limit, what)
		}
		time.Sleep(10 * time.Millisecond)
	}
	if took := time.Since(began); took > 0 {
		w.Logf("%v until %s", took, what)
	}
}

// lookUp returns the newest live entry that any replica has for a home now.
func (w *world) lookUp(home uint32) (newest *record.Entry) {
	e := w.roster.Params.EpochAt(time.Now())
	q := &message.Lookup{Epoch: e, RegionSecret: regionSecret(home, e)}
	ctx, cancel := context.WithTimeout(context.Background(), 10*oneWay)
	defer cancel()
	asked := time.Now()
	for a := range w.client.AskAll(ctx, w.council.table(0).Directory().Nodes, q) {
		var found message.Found
		if a.Err != nil || a.Reply.Decode(&found) != nil {
			continue
		}
		for _, raw := range found.Records {
			if newest != nil && bytes.Equal(raw, newest.Bytes()) {
				continue
			}
			entry, err := record.VerifyRegistration(w.council.Network, raw)
			if err != nil {
				w.Fatal(err)
			}
			if entry.Expires().After(asked) && (newest == nil || entry.Supersedes(newest)) {
				newest = entry
			}
		}
	}
	return newest
}

func (w *world) listed(home uint32) bool {
	e := w.lookUp(home)
	return e != nil && !e.Withdrawn()
}

// staysListed looks a home up all through a period.
func (w *world) staysListed(home uint32, period time.Duration) {
	w.Helper()
	for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(time.Second) {
		if !w.listed(home) {
			w.Fatalf("home %d has no relay at %v", home, time.Since(w.roster.Params.Genesis))
		}
	}
}

func (w *world) nobodyGone() {
	w.Helper()
	if gone := w.council.lost(); len(gone) > 0 {
		w.Fatalf("%d relays were reported gone, the first at %v", len(gone), gone[0].at.Sub(w.roster.Params.Genesis))
	}
}

func (w *world) dialTunnel(contact record.Contact) (*tunnel.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	return tunnel.Dial(ctx, w.dialer(clientIP), tunnel.RouteTo(contact, operator.Signer().Key()), nil)
}

// dialer is that of a client which has been told the time.
func (w *world) dialer(ip netip.Addr) carrier.Dialer {
	return carrier.Dialer{Sockets: w.host(ip).Sockets(), Now: time.Now, Span: func() timebound.Span { return timebound.Exactly(time.Now()) }}
}

// echo sends some bytes through a relay and back.
func (w *world) echo(contact record.Contact, size int) error {
	conn, err := w.dialTunnel(contact)
	if err != nil {
		return err
	}
	session := tunnel.Over(conn)
	defer session.Close()
	stream, err := session.Open(context.Background(), echoAddr)
	if err != nil {
		return err
	}
	stream.SetDeadline(time.Now().Add(30 * time.Second))
	go stream.Write(make([]byte, size))
	_, err = io.ReadFull(stream, make([]byte, size))
	return err
}
