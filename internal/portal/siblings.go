package portal

import (
	"context"
	"net"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/portal/siblings"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
	"example.com/hopscotch/internal/uplink"
)

// This file serves the uplinks that other portals open, and answers the questions of package siblings.

// servePeer serves one until it ends.
func (p *portal) servePeer(ctx context.Context, v visitor) {
	owner := quota.Owner{string(v.Relay[:])}
	t, unread, err := p.openUplink(v, owner)
	defer unread.Close()
	if err != nil {
		return
	}
	defer t.Close()
	introduce := p.peers.Arrive(v.Relay, t)
	p.serveStreams(t, func(purpose uplink.Purpose, stream net.Conn) {
		switch purpose {
		case uplink.Introduce:
			introduce(ctx, stream)
		case uplink.Onlooker, uplink.Knock, uplink.Room, uplink.RoomFor:
			p.serveSibling(ctx, v.Relay, purpose, stream)
		case uplink.Forward:
			if groups, err := uplink.ReadClientGroups(stream); err == nil && p.peers.Lists(v.Relay) {
				p.serveTunnel(stream, tunnelserver.Origin{Relay: owner, Client: groups.Owner(), Portal: true})
			}
		}
	})
}

// serveSibling answers one question, if a sibling asks it and there is a place for it.
func (p *portal) serveSibling(ctx context.Context, from record.Key, purpose uplink.Purpose, stream net.Conn) {
	if !p.peers.IsSibling(from) {
		return
	}
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	if purpose == uplink.Room {
		uplink.Send(stream, &uplink.Load{Spare: uplink.Spare(p.offersRoom()), Relays: uint32(p.uplinks.Held())})
		return
	}
	ctx, evict := context.WithCancel(ctx)
	defer evict()
	place := p.probes.Take(quota.Owner{"sibling", string(from[:])}, evict)
	if place == nil {
		return
	}
	defer place.Close()
	var (
		look  uplink.Look
		doors uplink.Doors
		shard uplink.Shard
	)
	switch {
	case purpose == uplink.Onlooker && uplink.Receive(stream, &look, uplink.MaxHello) == nil:
		seen, _ := p.seek(ctx, &look)
		uplink.Send(stream, &seen)
	case purpose == uplink.Knock && uplink.Receive(stream, &doors, uplink.MaxHello) == nil:
		ingress, _ := netip.ParseAddrPort(doors.Ingress.Addr)
		if p.mayDialForSibling(ingress) && p.mayDialForSibling(doors.Enroller) {
			uplink.Send(stream, new(uplink.Spare(p.opens(ctx, &doors))))
		}
	case purpose == uplink.RoomFor && uplink.Receive(stream, &shard, uplink.MaxHello) == nil:
		replicas := p.replicasOf(shard)
		uplink.Send(stream, new(uplink.Spare(p.offersRoom() && len(replicas) > 0 && p.client.MostAnswer(ctx, replicas))))
	}
}

// mayDialForSibling keeps a stolen one from having this portal call into its own network.
// Nor does it try the other address family, since its failure there would be taken for evidence.
func (p *portal) mayDialForSibling(addr netip.AddrPort) bool {
	return addr.IsValid() && p.dialsFamilyOf(addr.Addr()) && (host.IsPublic(addr.Addr()) || !host.IsPublic(p.AdvertiseEnroller.Addr()))
}

// seek dials a sibling's relay. It reports too whether the relay's machine refused every connection.
func (p *portal) seek(ctx context.Context, q *uplink.Look) (_ uplink.Seen, refused bool) {
	if consent := p.unrecordedConsent(q.Relay); consent != nil {
		return uplink.Seen{Sighting: uplink.Reached, Consent: consent}, false
	}
	if !p.mayDialForSibling(q.Contact.Addr) {
		return uplink.Seen{}, false
	}
	began, wait := host.Steady(), min(q.Wait, liveness.MaxLook)
	p.observe(liveness.Onlooking{})
	dial := func(ctx context.Context) error {
		return tunnelserver.Handshake(ctx, p.dialerTo(q.Relay, &q.Contact), p.route(&q.Contact))
	}
	left := func() time.Duration { // It makes up for the time that it loses, while the sibling still listens.
		p.mu.Lock()
		defer p.mu.Unlock()
		now := host.Steady()
		return min(p.liveness.LeftToRun(now, began, wait), wait+liveness.LookSlack*7/8-now.Sub(began))
	}
	found := siblings.Seek(ctx, left, dial)
	if consent := p.unrecordedConsent(q.Relay); consent != nil { // It has come since the last dial.
		return uplink.Seen{Sighting: uplink.Reached, Consent: consent}, false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch testimony := p.liveness.Testify(host.Steady(), began, wait); {
	case found == liveness.Passed:
		return uplink.Seen{Sighting: uplink.Reached}, false
	case found == liveness.Refused: // That is an answer, so it needs no control.
		return uplink.Seen{Sighting: uplink.Missed}, true
	case ctx.Err() != nil || !p.clock.IsSet(): // The relay may have ignored its timestamps.
	case testimony == liveness.Failed:
		return uplink.Seen{Sighting: uplink.Missed}, false
	case testimony == liveness.Unchecked:
		return uplink.Seen{Sighting: uplink.Unchecked}, false
	}
	return uplink.Seen{}, false
}

// unrecordedConsent returns the consent of a relay that is attached here, though the council does not say so, or nil.
// It pings the relay, so that the next look finds it silent if it has died.
func (p *portal) unrecordedConsent(key record.Key) *record.Signature {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.relays[key]
	if r == nil || !r.heard() || r.private || p.liveness.State(key).Lost() {
		return nil
	}
	r.uplink.Ping()
	return new(r.consent)
}

// opens reports whether a portal's ingress and enroller both take a new connection.
func (p *portal) opens(ctx context.Context, d *uplink.Doors) bool {
	ctx, cancel := context.WithTimeout(ctx, liveness.DialTimeout)
	defer cancel()
	stranger := p.Seed.Derive("knock").Signer() // As itself, it would displace its uplink.
	for _, door := range []uplink.Endpoint{d.Ingress, uplink.Enroller(p.Network.ID(), p.operatorKey, d.Enroller.String())} {
		conn, err := uplink.Dial(ctx, p.ingress, door, stranger, d.Time)
		if err != nil {
			return false
		}
		conn.Close()
	}
	return true
}
