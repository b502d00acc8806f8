package portal

import (
	"context"
	"errors"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/socksudp"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/portal/siblings"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

// icmpGrace is the least time that a relay has to disprove an ICMP error.
const icmpGrace = 600 * time.Millisecond

// put puts one of the machine's questions, and later gives it the answer. The caller holds p.mu.
func (p *portal) put(q liveness.Question) {
	var ask func(context.Context) liveness.Outcome
	switch r := p.relays[q.Relay]; {
	case q.Kind == liveness.PingCouncil:
		ask = func(ctx context.Context) liveness.Outcome { return passedIf(p.pingCouncil(ctx)) }
	case q.Kind == liveness.Knock:
		ask = func(ctx context.Context) liveness.Outcome {
			found, _ := p.knock(ctx)
			return found
		}
	case r.contact == nil:
		ask = func(context.Context) liveness.Outcome { return liveness.NoAddress }
	case q.Kind == liveness.Ping:
		ask = hear(r.uplink)
	case q.Kind == liveness.Dial:
		ask = p.handshake(r.key, r.contact, q.Wait)
	case q.Kind == liveness.Probe:
		ask = p.probe(r)
	case q.Kind == liveness.Look:
		look := &uplink.Look{Relay: r.key, Contact: *r.contact, Wait: q.Wait}
		ask = func(ctx context.Context) liveness.Outcome {
			return siblings.Look(ctx, siblings.Onlookers(p.peers.Siblings(), q.Relay), p.Network.ID(), look)
		}
	}
	p.spawn(func(ctx context.Context) {
		answer := liveness.Answer{Question: q, Outcome: ask(ctx)}
		if ctx.Err() != nil {
			return
		}
		if at, ok := p.tunnels.TurnedAway(string(q.Relay[:])); ok { // before the answer makes a fact
			p.observe(liveness.TurnedAway{Relay: q.Relay, At: host.Steady().Add(-time.Since(at))})
		}
		p.observe(answer)
	})
}

func passedIf(passed bool) liveness.Outcome {
	if passed {
		return liveness.Passed
	}
	return liveness.Failed
}

func hear(u *uplink.Uplink) func(context.Context) liveness.Outcome {
	return func(ctx context.Context) liveness.Outcome { return passedIf(u.AwaitSign(ctx)) }
}

// handshake opens a new connection to a relay's public port, where the relay must prove its key.
func (p *portal) handshake(key record.Key, contact *record.Contact, extra time.Duration) func(context.Context) liveness.Outcome {
	return func(ctx context.Context) liveness.Outcome {
		dialer := p.timedDialer(key, contact)
		dialer.HeedICMPAfter = max(icmpGrace, extra) // That is several of the relay's round trips.
		err := p.provesKey(ctx, dialer, contact, extra)
		if host.IsRefused(err) {
			return liveness.Refused
		}
		return passedIf(err == nil)
	}
}

// probe finds whether a client could exchange bytes with a portal through r. A relay can call for any
// number of probes, by attaching again and again, so the places are shared by address.
func (p *portal) probe(r *relay) func(context.Context) liveness.Outcome {
	contact, mayBeFull := r.contact, p.inService(r) || p.mayHaveUsers(r) || r.private
	canWait := p.overloaded && r.enrolled() // The portal would refuse its own probe.
	return func(ctx context.Context) liveness.Outcome {
		if canWait {
			return liveness.Unsure
		}
		ctx, evict := context.WithCancel(ctx)
		defer evict()
		place := p.probes.Take(quota.ByAddress(contact.Addr.Addr()), evict)
		if place == nil {
			return liveness.Unsure
		}
		defer place.Close()
		p.count.probes.Inc()
		probing, cancel := context.WithTimeout(ctx, liveness.ProbeTimeout)
		defer cancel()
		refusals, timed := p.traffic.refusals.Load(), p.clock.IsSet()
		err := tunnelserver.Probe(probing, p.timedDialer(r.key, contact), p.route(contact))
		switch full := errors.Is(err, tunnel.ErrRelayFull); {
		case err == nil, full && mayBeFull: // A relay at its cap on clients is doing all that it offered to.
			return liveness.Passed
		case ctx.Err() != nil, full && p.traffic.refusals.Load() != refusals: // It was evicted, or the portal may have refused it.
			return liveness.Unsure
		case !timed && !host.IsRefused(err): // A relay that knows the time better ignores its flights.
			return liveness.Unsure
		}
		return liveness.Failed
	}
}

// knock finds whether a relay could attach now. Only a sibling may be told where the ingress
// is. Without one the portal dials itself, which a firewall may allow though it keeps all others out.
func (p *portal) knock(ctx context.Context) (_ liveness.Outcome, fromOutside bool) {
	doors := &uplink.Doors{Ingress: uplinkserver.Ingress(p.Seed, p.AdvertiseIngress), Enroller: p.AdvertiseEnroller, Time: p.ingressTime()}
	asking, cancel := context.WithTimeout(ctx, liveness.DialTimeout+liveness.LookSlack)
	defer cancel()
	if p.clock.IsSet() && !doors.Enroller.Addr().IsUnspecified() {
		if found := siblings.Any(asking, siblings.Onlookers(p.peers.Siblings(), p.signer.Key()), uplink.Knock, doors); found != liveness.Unsure {
			return found, true
		}
	}
	if doors.Time = p.ingressTime(); p.opens(ctx, doors) {
		return liveness.Passed, false
	}
	return liveness.Unsure, false // Not every router sends a machine's packets back to it.
}

// provesKey returns nil if whoever answers at a contact's address holds its key.
func (p *portal) provesKey(ctx context.Context, dialer carrier.Dialer, contact *record.Contact, extra time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, liveness.DialTimeout+extra)
	defer cancel()
	return tunnelserver.Handshake(ctx, dialer, p.route(contact))
}

// timedDialer is for one dial of a relay, and tells the machine its round trip.
func (p *portal) timedDialer(key record.Key, contact *record.Contact) carrier.Dialer {
	began, dialer := time.Now(), p.dialerTo(key, contact)
	dialer.Answered = func() { p.observe(liveness.Trip{Relay: key, Took: time.Since(began)}) }
	return dialer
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
