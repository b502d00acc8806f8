package portal

// When a client moves to a relay of another portal, its open connections stay at the old portal,
// and it reaches them through the new one: see package tunnel. So each portal keeps an uplink to
// every other's enroller, on which it acts as a relay. Portals learn the enrollers' addresses
// through the council, and clients never learn them.

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
	"example.com/hopscotch/internal/uplink"
)

// The waits between asking for enrollers, and between dials of one, double from the first to the last.
const firstPeerWait, lastPeerWait = 250 * time.Millisecond, 15 * time.Second

// A peer is another portal.
type peer struct {
	enroller atomic.Pointer[control.Enroller] // the latest that it has signed, or nil
	to       atomic.Pointer[uplink.Uplink]    // takes our clients there
	from     atomic.Pointer[uplink.Uplink]    // brings its clients here
	streams  *quota.Pool                      // places on to
}

// peer returns another portal, or nil if the roster does not list it.
func (p *portal) peer(key record.Key) *peer {
	if _, listed := p.Network.Roster().Portal(key); !listed || key == p.signer.Key() {
		return nil
	}
	// Some places are left for streams that are still closing.
	known, _ := p.peers.LoadOrStore(key, &peer{streams: quota.NewPool(uplink.MaxStreams * 15 / 16)})
	return known.(*peer)
}

// findPeers tells each member where this portal's enroller is, and learns the others' from them.
func (p *portal) findPeers(ctx context.Context) {
	for wait := firstPeerWait; host.Sleep(ctx, wait); wait = min(2*wait, lastPeerWait) {
		own := control.SignEnroller(p.Network.ID(), p.signer, p.AdvertiseEnroller, p.clock.Now())
		for _, m := range p.Network.Roster().Members {
			p.tasks.Go(func() {
				var enrollers control.Enrollers
				if p.ask(ctx, m.Peer, own, &enrollers) == nil {
					for _, d := range enrollers {
						p.learnEnroller(ctx, d)
					}
				}
			})
		}
	}
}

// mayDial keeps a hostile portal from having this one call into its operator's own network. An address that
// is not public is dialled only by a portal that has one too, for a sibling or in a wholly private network.
func (p *portal) mayDial(e control.Enroller) bool {
	roster := p.Network.Roster()
	listed, _ := roster.Portal(e.Portal)
	onInternet := slices.ContainsFunc(roster.Members, func(m record.Member) bool {
		addr, err := netip.ParseAddrPort(m.Addr)
		return err != nil || isPublic(addr.Addr().Unmap())
	})
	return isPublic(e.Addr.Addr()) || !isPublic(p.AdvertiseEnroller.Addr()) && (listed.Operator == p.operatorKey || !onInternet)
}

func (p *portal) learnEnroller(ctx context.Context, e control.Enroller) {
	peer := p.peer(e.Portal)
	if peer == nil || !p.mayDial(e) {
		return
	}
	old := peer.enroller.Load()
	news := old == nil || old.Addr != e.Addr && e.Time.After(old.Time)
	stored := news && e.Verify(p.Network.ID()) && peer.enroller.CompareAndSwap(old, &e)
	if stored && old == nil {
		p.tasks.Go(func() { p.keepUplinkTo(ctx, peer) })
	}
}

func (p *portal) keepUplinkTo(ctx context.Context, peer *peer) {
	for wait := time.Duration(0); host.Sleep(ctx, wait); wait = min(2*wait+firstPeerWait, lastPeerWait) {
		t, err := p.dialPeer(ctx, peer.enroller.Load())
		if err != nil {
			continue
		}
		opened, stop := time.Now(), context.AfterFunc(ctx, t.Close)
		peer.to.Store(t)
		t.Accept() // A peer never opens a stream, so this returns when the uplink ends.
		t.Close()
		if stop(); time.Since(opened) > lastPeerWait {
			wait = 0
		}
	}
}

// dialPeer dials from the egress, so that a peer learns no address that a client could not.
func (p *portal) dialPeer(ctx context.Context, e *control.Enroller) (*uplink.Uplink, error) {
	ctx, cancel := context.WithTimeout(ctx, uplink.Timeout)
	defer cancel()
	listed, ok := p.Network.Roster().Portal(e.Portal)
	if !ok {
		return nil, tunnel.ErrNotAllowed
	}
	conn, err := uplink.Dial(ctx, p.egress, uplink.Enroller(p.Network.ID(), listed.Operator, e.Addr.String()), p.signer, p.clock.Now())
	if err != nil {
		return nil, err
	}
	return uplink.RelayEnd(conn, uplink.Shape(p.signer))
}

// pass is [tunnelserver.Config.Pass].
func (p *portal) pass(ctx context.Context, to record.Key, owner quota.Owner, stream net.Conn) error {
	peer := p.peer(to)
	if peer == nil || peer.to.Load() == nil {
		return tunnel.ErrUnreachable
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
	onward, err := peer.to.Load().OpenForward(ctx, groups)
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

// servePeer is the other end of keepUplinkTo. A peer has one such uplink at a time.
func (p *portal) servePeer(ctx context.Context, v visitor, peer *peer) {
	owner := quota.Owner{string(v.Relay[:])}
	t, unread, err := p.openUplink(v, owner, new(uplink.Lag))
	defer unread.Close()
	if err != nil {
		return
	}
	defer t.Close()
	if old := peer.from.Swap(t); old != nil {
		old.Close()
	}
	p.serveStreams(t, func(purpose uplink.Purpose, stream net.Conn) {
		switch purpose {
		case uplink.Witness:
			p.serveWitness(ctx, v.Relay, stream)
			return
		case uplink.Room:
			p.serveRoom(v.Relay, stream)
			return
		}
		stillListed := p.peer(v.Relay) != nil
		if groups, err := uplink.ReadClientGroups(stream); err == nil && purpose == uplink.Forward && stillListed {
			p.tunnels.Serve(stream, tunnelserver.Origin{Relay: owner, Client: groups.Owner(), Portal: true})
		}
	})
}
