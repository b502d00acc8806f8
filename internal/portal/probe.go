package portal

import (
	"context"
	"errors"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/socksudp"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
	"example.com/hopscotch/internal/uplink"
)

// A port is what probes have shown of a relay's public port. It decides whether a relay is
// enrolled, and whether it stays in the reserve. It never makes a relay in service gone,
// since a hostile client could flood the port to get the relay replaced.
type port uint8

const (
	untested port = iota
	open
	doubted // a probe failed, which may be the portal's fault
	closed
)

func (r *relay) setPort(found port) {
	if r.port != found {
		r.port = found
		host.Wake(r.statusChanged)
	}
}

// responds reports whether r is heard on its uplink, or has just answered a handshake.
// One that has no uplink must be probed too, or it could stay in the reserve for ever.
func (r *relay) responds(now time.Time) bool {
	return r.heard() || now.Sub(r.shookHands) < recheckProbe
}

// probe tests a relay's port. A relay can call for any number of probes, by
// attaching again and again, so the places are shared by address. The caller
// holds p.mu.
func (p *portal) probe(ctx context.Context, r *relay) {
	probing, evict := context.WithCancel(ctx)
	place := p.probes.Take(quota.ByAddress(r.contact.Addr.Addr()), evict)
	if place == nil {
		evict()
		return
	}
	p.count.probes.Inc()
	r.probeAt = time.Now().Add(probeTimeout + recheckProbe)
	contact, mayBeFull := r.contact, p.inService(r) || p.mayHaveUsers(r) || r.private
	attachment, refusals := r.attachment, p.refusals.Load()
	p.tasks.Go(func() {
		defer evict()
		err := p.tryCarrying(probing, contact)
		full := errors.Is(err, tunnel.ErrRelayFull)
		place.Close()
		p.mu.Lock()
		defer p.mu.Unlock()
		now := time.Now()
		r.probeAt = now.Add(recheckProbe)
		switch {
		case err == nil, full && mayBeFull: // A relay at its cap on clients is doing all that it offered to.
			if r.port != open {
				host.Wake(p.changed)
			}
			r.setPort(open)
			r.probeAt = now.Add(p.probeGap(r))
		case probing.Err() != nil: // the probe was evicted, which says nothing of the port
		case r.attachment != attachment: // nor does one that began before the relay last attached
		case p.overloaded && r.port == open, full && p.refusals.Load() != refusals: // nor one that the portal may have refused
		case !r.enrolledHere(): // it is not enrolled, so a mistake costs nothing
			r.setPort(closed)
		case r.port != closed:
			r.setPort(doubted)
		}
	})
}

// admitHandshake is the gate on handshakes that come through relays. The portal's own probes pass it too.
func (p *portal) admitHandshake(ctx context.Context, owner quota.Owner, known bool) bool {
	admitted := p.admit(ctx, owner, known)
	if !admitted {
		p.refusals.Add(1)
	}
	return admitted
}

// probeGap returns how long to leave a relay that has passed a probe. A probe costs
// as much as dozens of pings, so a portal with many relays makes each wait longer.
func (p *portal) probeGap(r *relay) time.Duration {
	if r.uplink == nil {
		return routineProbe
	}
	return r.uplink.Pace(max(routineProbe, time.Duration(p.uplinks.Held())*time.Second/probesPerSecond))
}

// tryCarrying returns nil if a client could exchange bytes with a portal through a relay.
func (p *portal) tryCarrying(ctx context.Context, contact *record.Contact) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return tunnelserver.Probe(ctx, p.dialer(p.ingress), p.route(contact))
}

// provesKey returns nil if whoever answers at a contact's address holds its key.
// It notes the path's round trip in lag.
func (p *portal) provesKey(ctx context.Context, from *host.Host, contact *record.Contact, lag *uplink.Lag) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	began, dialer := time.Now(), p.dialer(from)
	// This is no sign of life yet, since a frozen relay's kernel gets so far.
	dialer.Answered = func() { lag.Note(time.Since(began)) }
	return tunnelserver.Handshake(ctx, dialer, p.route(contact))
}

func (p *portal) route(contact *record.Contact) tunnel.Route {
	return tunnel.RouteTo(*contact, p.operatorKey)
}

// dialer timestamps its handshakes with the portal's own time, since that is what its
// relays go by.
func (p *portal) dialer(from *host.Host) carrier.Dialer {
	span := func() timebound.Span { return timebound.Exactly(p.clock.Now()) }
	return carrier.Dialer{Sockets: socksudp.Sockets(from), Now: p.clock.Now, Span: span}
}
