package portal

// When a client moves to a relay of another portal, its open connections stay at the old portal,
// and it reaches them through the new one: see package tunnel. So each portal keeps an uplink to
// every other's enroller, on which it acts as a relay. Portals learn the enrollers' addresses
// as enrollers.go says, and clients never learn them.

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
	"example.com/hopscotch/internal/uplink"
)

const (
	// The waits between dials of an enroller double from the first to the last.
	firstPeerWait, lastPeerWait = 250 * time.Millisecond, 15 * time.Second
	// A portal signs its enroller afresh for the members every signEvery. One that has not for stoppedAfter may have stopped.
	signEvery, stoppedAfter = 2 * time.Second, 3500 * time.Millisecond
)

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
	signed   atomic.Int64                     // the latest time in its enrollers, in milliseconds; followed only during refusals
}

// refusals is an unbroken run of dials that were refused.
type refusals struct{ first, last time.Time }

func (peer *peer) noteDial(err error) {
	if !errors.Is(err, syscall.ECONNREFUSED) {
		peer.refusals.Store(nil)
		return
	}
	run := refusals{time.Now(), time.Now()}
	if before := peer.refusals.Load(); before != nil {
		run.first = before.first
	}
	peer.refusals.Store(&run)
}

// hasStopped reports whether a peer's machine has refused dials for longer than a passing fault. A firewall
// can do that too, so while there is a council, members must also have said since they began that it no longer signs its enroller.
func (p *portal) hasStopped(peer *peer, run *refusals) bool {
	p.mu.Lock()
	alone := !p.conditions.quorum
	p.mu.Unlock()
	asked := p.askedForPeers.Load()
	missed := asked != nil && asked.at.After(run.first) && asked.date.Sub(time.UnixMilli(peer.signed.Load())) >= stoppedAfter
	return run.last.Sub(run.first) >= timing.Settle && (missed || alone)
}

// peer returns another portal, or nil if the roster does not list it.
func (p *portal) peer(key record.Key) *peer {
	if _, listed := p.Network.Roster().Portal(key); !listed || key == p.signer.Key() {
		return nil
	}
	// Some places are left for streams that are still closing.
	known, _ := p.peers.LoadOrStore(key, &peer{key: key, wanted: make(chan struct{}, 1), streams: quota.NewPool(uplink.MaxStreams * 15 / 16)})
	return known.(*peer)
}

// mayDial keeps a hostile portal from having this one call into its operator's own network. An address that
// is not public is dialled only by a portal that has one too, for a sibling or in a wholly private network.
func (p *portal) mayDial(e control.Enroller) bool {
	roster := p.Network.Roster()
	listed, _ := roster.Portal(e.Portal)
	onInternet := slices.ContainsFunc(roster.Members, func(m record.Member) bool {
		addr, err := netip.ParseAddrPort(m.Addr)
		return err != nil || host.IsPublic(addr.Addr().Unmap())
	})
	return host.IsPublic(e.Addr.Addr()) || !host.IsPublic(p.AdvertiseEnroller.Addr()) && (listed.Operator == p.operatorKey || !onInternet)
}

func (p *portal) keepUplinkTo(ctx context.Context, peer *peer) {
	for wait := time.Duration(0); peer.rest(ctx, wait); wait = min(2*wait+firstPeerWait, lastPeerWait) {
		enroller := peer.enroller.Load()
		listed, ok := p.Network.Roster().Portal(peer.key)
		if !ok {
			continue
		}
		t, err := p.dialEnroller(ctx, listed.Operator, enroller.Addr.String())
		if peer.noteDial(err); err != nil {
			continue
		}
		opened, stop := time.Now(), context.AfterFunc(ctx, t.Close)
		if answerer := p.introduce(ctx, t, peer.key); answerer.Portal == peer.key && answerer.Addr == enroller.Addr {
			if listed.Operator == p.operatorKey {
				peer.proven.Store(enroller)
				peer.sibling.Store(true)
			}
			peer.to.Store(t)
			peer.dialled.Notify()
			t.Accept() // A peer never opens a stream, so this returns when the uplink ends.
		}
		t.Close()
		if stop(); time.Since(opened) > lastPeerWait {
			wait = 0
		}
	}
}

// dialEnroller dials from the egress, so that a peer learns no address that a client could not.
func (p *portal) dialEnroller(ctx context.Context, operator record.Key, addr string) (*uplink.Uplink, error) {
	ctx, cancel := context.WithTimeout(ctx, uplink.Timeout)
	defer cancel()
	conn, err := uplink.Dial(ctx, p.egressTo(addr), uplink.Enroller(p.Network.ID(), operator, addr), p.signer, p.clock.Now())
	if err != nil {
		return nil, err
	}
	return uplink.RelayEnd(conn, uplink.Shape(p.signer))
}

// rest follows a failed dial, or the end of an uplink. A client that wants one cuts it short, to firstPeerWait.
func (peer *peer) rest(ctx context.Context, wait time.Duration) bool {
	peer.dialled.Notify()
	return host.Sleep(ctx, min(wait, firstPeerWait)) && host.Await(ctx, wait-firstPeerWait, peer.wanted, nil)
}

// reachPeer returns the uplink to the peer, after the next dial if there is none. [tunnel.ErrRefused] has
// the client end its session there, so no earlier dial may cause it: the peer may have started since.
func (p *portal) reachPeer(ctx context.Context, peer *peer) (*uplink.Uplink, error) {
	ctx, cancel := context.WithTimeout(ctx, uplink.Timeout) // Its enroller may not be known yet.
	defer cancel()
	for dialled := peer.dialled.Next(); !peer.to.Load().Open() && ctx.Err() == nil; dialled = peer.dialled.Next() {
		host.Wake(peer.wanted)
		select {
		case <-dialled:
			if run := peer.refusals.Load(); run == nil {
				cancel()
			} else if p.hasStopped(peer, run) {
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

// egressTo returns the egress that can reach an address, which may be of either family.
func (p *portal) egressTo(addr string) *host.Host {
	if to, err := netip.ParseAddrPort(addr); err == nil && p.OtherEgress.IsValid() && p.egress.Proxy == nil && to.Addr().Unmap().Is4() == p.OtherEgress.Is4() {
		return p.egress.From(p.OtherEgress)
	}
	return p.egress
}

// pass is [tunnelserver.Config.Pass].
func (p *portal) pass(ctx context.Context, to record.Key, owner quota.Owner, stream net.Conn) error {
	if to == p.signer.Key() {
		return tunnel.ErrRefused // The session was with an earlier process.
	}
	peer := p.peer(to)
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
		id := p.Seed.Derive("label for a peer", to[:], []byte(owner[i]))
		copy(groups[i][:], id[:])
	}
	link, err := p.reachPeer(ctx, peer)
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

func replaceUplink(slot *atomic.Pointer[uplink.Uplink], t *uplink.Uplink) {
	if old := slot.Swap(t); old != nil {
		old.Close()
	}
}

// servePeer is the other end of keepUplinkTo. A peer has one such uplink at a time, and one that is arriving.
func (p *portal) servePeer(ctx context.Context, v visitor, peer *peer) {
	owner := quota.Owner{string(v.Relay[:])}
	t, unread, err := p.openUplink(v, owner)
	defer unread.Close()
	if err != nil {
		return
	}
	defer t.Close()
	replaceUplink(&peer.arriving, t)
	var introduced atomic.Bool // The answer may be long, so an uplink gets only one.
	p.serveStreams(t, func(purpose uplink.Purpose, stream net.Conn) {
		stillListed := p.peer(v.Relay) != nil
		switch purpose {
		case uplink.Introduce:
			if stillListed && !introduced.Swap(true) {
				p.serveIntroduction(ctx, peer, t, stream)
			}
			return
		case uplink.Witness, uplink.Knock, uplink.Room, uplink.RoomFor:
			p.serveSibling(ctx, peer, purpose, stream)
			return
		}
		if groups, err := uplink.ReadClientGroups(stream); err == nil && purpose == uplink.Forward && stillListed {
			p.tunnels.Serve(stream, tunnelserver.Origin{Relay: owner, Client: groups.Owner(), Portal: true})
		}
	})
}
