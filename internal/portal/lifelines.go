package portal

// A portal keeps an uplink to each lifeline, which then brings clients as a relay does. The portal
// dials, from its egress. So a lifeline learns no address that a web site does not, and needs no council to find it.

import (
	"context"
	"net"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

const (
	// lifelines names the group that has one relay's share for all of them. In a wave it is the largest, and so yields first.
	lifelines = "lifelines"
	// lifelineRedial is the pause between dials of a lifeline, and between looks at the roster for new ones.
	lifelineRedial = time.Second
)

// keepLifelines follows the roster's lifelines until ctx ends.
func (p *portal) keepLifelines(ctx context.Context) {
	kept := map[record.Peer]context.CancelFunc{}
	for live := true; live; live = host.Sleep(ctx, lifelineRedial) {
		listed := p.Network.Roster().Lifelines
		if p.handsOver() { // or lifelines would go on bringing new sessions
			listed = nil
		}
		for peer, drop := range kept {
			if !slices.ContainsFunc(listed, func(l record.Lifeline) bool { return l.Peer == peer }) {
				drop()
				delete(kept, peer)
			}
		}
		for _, l := range listed {
			if kept[l.Peer] == nil {
				whileListed, drop := context.WithCancel(ctx)
				kept[l.Peer] = drop
				p.tasks.Go(func() {
					for live := true; live; live = host.Sleep(whileListed, lifelineRedial) {
						p.serveLifeline(whileListed, l.Peer)
					}
				})
			}
		}
	}
}

// serveLifeline dials a lifeline, and serves the clients that it brings until the uplink or ctx ends.
func (p *portal) serveLifeline(ctx context.Context, l record.Peer) {
	dialing, cancel := context.WithTimeout(ctx, uplink.Timeout)
	defer cancel()
	conn, err := uplink.Dial(dialing, p.egressTo(l.Addr), uplink.Enroller(p.Network.ID(), l.Key, l.Addr), p.signer, p.clock.Now())
	if err != nil {
		return
	}
	defer conn.Close()
	owner := quota.Owner{lifelines, string(l.Key[:])}
	unread := p.unread.Open(owner, func() { go conn.Close() })
	defer unread.Close()
	u, err := uplinkserver.PortalEndOf(uplink.OfLifeline, conn, uplink.Shape(p.signer), unread)
	if err != nil {
		return
	}
	defer u.Close()
	defer context.AfterFunc(ctx, u.Close)()
	p.serveStreams(u, func(purpose uplink.Purpose, stream net.Conn) {
		if groups, err := uplink.ReadClientGroups(stream); err == nil && purpose == uplink.Forward {
			p.serveTunnel(stream, tunnelserver.Origin{Relay: owner, Client: groups.Owner(), Lifeline: true})
		}
	})
}
