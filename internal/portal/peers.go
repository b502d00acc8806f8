package portal

// A client that has moved to another portal reaches its earlier session through that
// one: see package tunnel. So each portal keeps a trunk to every other's desk, on which
// it plays a relay. Portals learn the desks from the council, and clients never do.

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/message/control"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/server/quota"
	"example.com/hopscotch/internal/trunk"
	"example.com/hopscotch/internal/tunnel"
)

// The waits between asking for desks, and between dials of one, double from the first to the last.
const firstPeerWait, lastPeerWait = 250 * time.Millisecond, 15 * time.Second

// A peer is another portal.
type peer struct {
	desk    atomic.Pointer[control.Desk] // the latest that it has signed, or nil
	to      atomic.Pointer[trunk.Trunk]  // takes our clients there
	from    atomic.Pointer[trunk.Trunk]  // brings its clients here
	streams *quota.Pool                  // places on to
}

// peer returns another portal, or nil if the roster does not list it.
func (p *portal) peer(key record.Key) *peer {
	if _, listed := p.Network.Roster().Portal(key); !listed || key == p.signer.Key() {
		return nil
	}
	// Some places are left for streams that are still closing.
	known, _ := p.peers.LoadOrStore(key, &peer{streams: quota.NewPool(trunk.MaxStreams * 15 / 16)})
	return known.(*peer)
}

// findPeers tells each member where this portal's desk is, and learns the others' from them.
func (p *portal) findPeers(ctx context.Context) {
	for wait := firstPeerWait; host.Sleep(ctx, wait); wait = min(2*wait, lastPeerWait) {
		own := control.SignDesk(p.Network.ID(), p.signer, p.AdvertiseDesk, p.clock.Now())
		for _, m := range p.Network.Roster().Members {
			p.tasks.Go(func() {
				var desks control.Desks
				if p.ask(ctx, m.Peer, own, &desks) == nil {
					for _, d := range desks {
						p.learnDesk(ctx, d)
					}
				}
			})
		}
	}
}

func (p *portal) learnDesk(ctx context.Context, d control.Desk) {
	// A hostile portal must not have this one call into its operator's own network.
	mayDial := isPublic(d.Addr.Addr()) || !isPublic(p.AdvertiseDesk.Addr())
	peer := p.peer(d.Portal)
	if peer == nil || !mayDial {
		return
	}
	old := peer.desk.Load()
	news := old == nil || old.Addr != d.Addr && d.Time.After(old.Time)
	if news && d.Verify(p.Network.ID()) && peer.desk.CompareAndSwap(old, &d) && old == nil {
		p.tasks.Go(func() { p.keepTrunkTo(ctx, peer) })
	}
}

func (p *portal) keepTrunkTo(ctx context.Context, peer *peer) {
	for wait := time.Duration(0); host.Sleep(ctx, wait); wait = min(2*wait+firstPeerWait, lastPeerWait) {
		t, err := p.dialPeer(ctx, peer.desk.Load())
		if err != nil {
			continue
		}
		opened, stop := time.Now(), context.AfterFunc(ctx, t.Close)
		peer.to.Store(t)
		t.Accept() // A peer has no business opening a stream, so this waits for the trunk's end.
		t.Close()
		if stop(); time.Since(opened) > lastPeerWait {
			wait = 0
		}
	}
}

// dialPeer dials from the egress, so that a peer learns no address that a client could not.
func (p *portal) dialPeer(ctx context.Context, d *control.Desk) (*trunk.Trunk, error) {
	ctx, cancel := context.WithTimeout(ctx, trunk.Timeout)
	defer cancel()
	listed, ok := p.Network.Roster().Portal(d.Portal)
	if !ok {
		return nil, tunnel.ErrNotAllowed
	}
	conn, err := trunk.Dial(ctx, p.egress, trunk.Desk(p.Network.ID(), listed.Operator, d.Addr.String()), p.signer, p.clock.Now())
	if err != nil {
		return nil, err
	}
	return trunk.RelayEnd(conn, trunk.Shape(p.signer))
}

// pass is a [tunnel.PassFunc].
func (p *portal) pass(ctx context.Context, to record.Key, owner quota.Owner, stream net.Conn) error {
	peer := p.peer(to)
	if peer == nil || peer.to.Load() == nil {
		return tunnel.ErrUnreachable
	}
	ctx, giveWay := context.WithCancel(ctx)
	defer giveWay()
	place := peer.streams.Take(owner, giveWay)
	if place == nil {
		return tunnel.ErrNoRoom
	}
	defer place.Close()
	// The labels let the peer share out its processors as this portal does, and name nothing.
	var labels trunk.Labels
	for i := range min(len(labels), len(owner)) {
		label := p.Seed.Derive("label for a peer", to[:], []byte(owner[i]))
		copy(labels[i][:], label[:])
	}
	onward, err := peer.to.Load().OpenCarrier(ctx, labels)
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

// servePeer is the other end of keepTrunkTo. A peer has one such trunk at a time.
func (p *portal) servePeer(v visitor, peer *peer) {
	owner := quota.Owner{string(v.Relay[:])}
	t, unread, err := p.openTrunk(v, owner, trunk.Timing{Lag: new(trunk.Lag)})
	defer unread.Close()
	if err != nil {
		return
	}
	defer t.Close()
	if old := peer.from.Swap(t); old != nil {
		old.Close()
	}
	p.serveStreams(t, func(purpose trunk.Purpose, stream net.Conn) {
		stillListed := p.peer(v.Relay) != nil
		if labels, err := trunk.ReadLabels(stream); err == nil && purpose == trunk.Carry && stillListed {
			p.tunnels.Serve(stream, tunnel.Origin{Relay: owner, Client: labels.Owner(), Portal: true})
		}
	})
}
