// Package peers keeps a portal's uplinks to the network's other portals, and knows which of them are its siblings.
//
// When a client moves to a relay of another portal, its open connections stay at the old portal,
// and it reaches them through the new one: see package tunnel. So each portal keeps an uplink to
// every other's enroller, on which it acts as a relay. Clients never learn the enrollers' addresses.
//
// It trusts each portal's signed word on where its own enroller is, and takes one for a sibling only once it has shown the operator's key.
package peers

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/portal/members"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/uplink"
)

const (
	// The waits between dials of an enroller double from the first to the last.
	firstPeerWait, lastPeerWait = 250 * time.Millisecond, 15 * time.Second
	// A portal signs its enroller afresh for the members every signEvery. One that has not for stoppedAfter may have stopped.
	signEvery, stoppedAfter = 2 * time.Second, 3500 * time.Millisecond
)

// Config configures New.
type Config struct {
	Dir      string // the portal's data
	Network  *record.Network
	Seed     record.Seed
	Operator record.Signer
	Enroller netip.AddrPort // the portal's own, as others are to dial it
	Given    []string       // the siblings' enrollers that its operator has named
	Clock    *host.Clock
	Council  *members.Client
	Disk     *host.Faults
	Tasks    *sync.WaitGroup

	Egress    func(addr string) *host.Host // from which to dial an address
	Gateway   func(record.Gateway) *gatewayhttp.Client
	HasQuorum func() bool // whether the portal reaches the council
	Changed   func()      // told when Offered has
}

// A Mesh is one portal's peers. It is safe for concurrent use.
type Mesh struct {
	Config
	signer      record.Signer
	operatorKey record.Key

	peers         sync.Map                   // of *peer, by key
	askedForPeers atomic.Pointer[question]   // the last that an honest member answered
	told          atomic.Pointer[time.Time]  // when a threshold of members last took its own enroller
	wantsPulses   atomic.Pointer[time.Time]  // when the gateways' word on a peer was last wanted
	pulses        atomic.Pointer[pulseCount] // the latest

	mu      sync.Mutex
	offered []uplink.Portal // replaced, and never altered
}

// New returns a mesh that has no uplinks until Keep and Find run.
func New(cfg Config) *Mesh {
	return &Mesh{Config: cfg, signer: cfg.Seed.Signer(), operatorKey: cfg.Operator.Key()}
}

// A peer is another portal.
type peer struct {
	key      record.Key
	enroller atomic.Pointer[control.Enroller] // the latest that it has signed, or nil
	proven   atomic.Pointer[control.Enroller] // the latest at which it has answered under our operator's key, or nil
	sibling  atomic.Bool                      // it has shown that it has that key
	to       atomic.Pointer[uplink.Uplink]    // takes our clients there
	from     atomic.Pointer[uplink.Uplink]    // brings its clients here
	arriving atomic.Pointer[uplink.Uplink]    // will be from, once it is introduced
	streams  *quota.Pool                      // places on to
	wanted   chan struct{}                    // signalled when a client waits for to
	dialled  host.Notifier                    // when to has opened, or failed to
	refusals atomic.Pointer[refusals]         // nil unless its machine refused the last dial
	signed   atomic.Int64                     // the latest time in its enrollers, in milliseconds; followed only while it is doubted
}

// Lists reports whether the roster has a key as another portal's.
func (m *Mesh) Lists(key record.Key) bool { return m.peer(key) != nil }

// peer returns another portal, or nil if the roster does not list it.
func (m *Mesh) peer(key record.Key) *peer {
	if _, listed := m.Network.Roster().Portal(key); !listed {
		return nil
	}
	return m.listedPeer(key)
}

// listedPeer is peer for a key from the roster.
func (m *Mesh) listedPeer(key record.Key) *peer {
	if known, ok := m.peers.Load(key); ok {
		return known.(*peer)
	}
	if key == m.signer.Key() {
		return nil
	}
	// Some places are left for streams that are still closing.
	known, _ := m.peers.LoadOrStore(key, &peer{key: key, wanted: make(chan struct{}, 1), streams: quota.NewPool(uplink.MaxStreams * 15 / 16)})
	return known.(*peer)
}

// mayDial keeps a hostile portal from having this one call into its operator's own network. An address that
// is not public is dialled only by a portal that has one too, for a sibling or in a wholly private network.
func (m *Mesh) mayDial(e control.Enroller) bool {
	roster := m.Network.Roster()
	listed, _ := roster.Portal(e.Portal)
	onInternet := slices.ContainsFunc(roster.Members, func(member record.Member) bool {
		addr, err := netip.ParseAddrPort(member.Addr)
		return err != nil || host.IsPublic(addr.Addr().Unmap())
	})
	return host.IsPublic(e.Addr.Addr()) || !host.IsPublic(m.Enroller.Addr()) && (listed.Operator == m.operatorKey || !onInternet)
}

func (m *Mesh) keepUplinkTo(ctx context.Context, peer *peer) {
	for wait := time.Duration(0); peer.rest(ctx, wait); wait = min(2*wait+firstPeerWait, lastPeerWait) {
		enroller := peer.enroller.Load()
		listed, ok := m.Network.Roster().Portal(peer.key)
		if !ok {
			continue
		}
		t, err := m.dialEnroller(ctx, listed.Operator, enroller.Addr.String())
		peer.noteDial(err)
		if err != nil {
			continue
		}
		opened, stop := time.Now(), context.AfterFunc(ctx, t.Close)
		if answerer := m.introduce(ctx, t, peer.key); answerer.Portal == peer.key && answerer.Addr == enroller.Addr {
			if listed.Operator == m.operatorKey {
				peer.proven.Store(enroller)
				peer.sibling.Store(true)
			}
			peer.to.Store(t)
			peer.dialled.Notify()
			t.Accept() // A peer never opens a stream, so this returns when the uplink ends.
		}
		t.Close()
		stop()
		if time.Since(opened) > lastPeerWait {
			wait = 0
		}
	}
}

// dialEnroller dials from the egress, so that a peer learns no address that a client could not.
func (m *Mesh) dialEnroller(ctx context.Context, operator record.Key, addr string) (*uplink.Uplink, error) {
	ctx, cancel := context.WithTimeout(ctx, uplink.Timeout)
	defer cancel()
	conn, err := uplink.Dial(ctx, m.Egress(addr), uplink.Enroller(m.Network.ID(), operator, addr), m.signer, m.Clock.Now())
	if err != nil {
		return nil, err
	}
	return uplink.RelayEnd(conn, uplink.Shape(m.signer))
}

// rest follows a failed dial, or the end of an uplink. A client that wants one cuts it short, to firstPeerWait.
func (peer *peer) rest(ctx context.Context, wait time.Duration) bool {
	peer.dialled.Notify()
	return host.Sleep(ctx, min(wait, firstPeerWait)) && host.Await(ctx, wait-firstPeerWait, peer.wanted, nil)
}

// reachPeer returns the uplink to the peer, after the next dial if there is none. [tunnel.ErrRefused] has
// the client end its session there, so no earlier dial may cause it: the peer may have started since.
func (m *Mesh) reachPeer(ctx context.Context, peer *peer) (*uplink.Uplink, error) {
	ctx, cancel := context.WithTimeout(ctx, uplink.Timeout) // Its enroller may not be known yet.
	defer cancel()
	for dialled := peer.dialled.Next(); !peer.to.Load().Open() && ctx.Err() == nil; dialled = peer.dialled.Next() {
		host.Wake(peer.wanted)
		select {
		case <-dialled:
			if run := peer.refusals.Load(); run == nil {
				cancel()
			} else if m.hasStopped(peer, run) {
				return nil, tunnel.ErrRefused
			}
		case <-ctx.Done():
		}
	}
	if t := peer.to.Load(); t.Open() {
		return t, nil
	}
	return nil, tunnel.ErrUnreachable
}

// Pass is [tunnelserver.Config.Pass].
func (m *Mesh) Pass(ctx context.Context, to record.Key, owner quota.Owner, stream net.Conn) error {
	if to == m.signer.Key() {
		return tunnel.ErrRefused // The session was with an earlier process.
	}
	peer := m.peer(to)
	if peer == nil {
		return tunnel.ErrUnreachable // This portal's roster may be the older.
	}
	ctx, evict := context.WithCancel(ctx)
	defer evict()
	place := peer.streams.Take(owner, evict)
	if place == nil {
		return tunnel.ErrNoRoom
	}
	defer place.Close()
	// These opaque IDs let the peer share its processors fairly, without learning which relay or client this is.
	var groups uplink.ClientGroups
	for i := range min(len(groups), len(owner)) {
		id := m.Seed.Derive("label for a peer", to[:], []byte(owner[i]))
		copy(groups[i][:], id[:])
	}
	link, err := m.reachPeer(ctx, peer)
	if err != nil {
		return err
	}
	onward, err := link.OpenForward(ctx, groups)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() {
		onward.Close()
		stream.Close()
	})()
	tunnel.Join(stream, onward)
	return nil
}
