package portal

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/tunnel"
)

// demand has relays probed because a client told a member that they are silent.
func (p *portal) demand(ctx context.Context, m *member, keys []record.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, key := range keys {
		if p.relays[key] == nil {
			// It is a dead sibling's. The members have its ticket.
			if m.entries >= 2*p.MaxRelays {
				continue
			}
			m.entries++
			p.entry(key).views[m.ID] = view{}
			p.reread(key)
		}
		r := p.entry(key)
		switch age := time.Since(r.judged); {
		case r.health == alive && age < aliveLife:
			p.answers.put(key)
		case r.failing() && (age < goneLife || p.holds(r) && r.agreed.gone && !r.heard()):
			r.urgent = true
			p.changes.put(key)
		default:
			r.asked = true
			p.startProbe(ctx, r)
		}
	}
}

// startProbe probes r, unless that is under way. The caller holds p.mu.
func (p *portal) startProbe(ctx context.Context, r *relay) {
	if r.probing {
		return
	}
	r.probing = true
	p.probes++
	p.count.probes.Inc()
	control := !r.asked && r.health == alive && r.heard()
	p.tasks.Go(func() {
		pr := &probe{portal: p, parent: ctx, relay: r, control: control, opened: time.Now(), passed: make(chan struct{}, 1)}
		ctx, cancel := context.WithTimeout(ctx, probeGiveUp)
		pr.run(ctx)
		cancel()
		pr.attempts.Wait()
	})
}

// A probe is repeated attempts to reach a portal through a relay's public
// address, as a client would. Any of the operator's portals will do, so a relay
// that has moved to a sibling passes.
type probe struct {
	*portal
	parent   context.Context // for probes that this one starts, and that outlive it
	relay    *relay
	attempts sync.WaitGroup
	passed   chan struct{}
	answered atomic.Bool // the relay has proved its key

	control bool // it is routine, and has yet to be counted in the pace
	opened  time.Time
	began   time.Time // when the first attempt that counts did
	next    time.Time // when another is due
	contact *record.Contact
	// attached is set once the relay has been seen with a trunk. That earns it a
	// fresh start, but only one, or it could escape by attaching again and again.
	attached bool
}

func (pr *probe) run(ctx context.Context) {
	tick := time.NewTicker(silentPatience / 20)
	defer tick.Stop()
	for !pr.step(ctx) {
		select {
		case <-tick.C:
		case <-pr.passed:
			pr.end(ctx, alive)
			return
		case <-ctx.Done():
			pr.end(ctx, unprobed)
			return
		}
	}
}

func (pr *probe) end(ctx context.Context, found health) {
	pr.mu.Lock()
	defer pr.mu.Unlock()
	if pr.control && found == alive {
		pr.pace.note(time.Now(), false)
	}
	pr.conclude(ctx, pr.relay, found)
}

// step makes an attempt if one is due, and reports whether the relay is gone.
func (pr *probe) step(ctx context.Context) bool {
	pr.mu.Lock()
	defer pr.mu.Unlock()
	now, r := time.Now(), pr.relay
	since, until := pr.portal.contact.unbroken()
	since = later(since, pr.census.rejoined)
	// Attempts from before the portal's own trouble ended prove nothing.
	if pr.began.IsZero() || pr.began.Before(since) || pr.contact != r.contact || r.heard() && !pr.attached {
		pr.attached = pr.attached || r.heard()
		pr.began, pr.next, pr.contact = now, now.Add(probeHedge), r.contact
		pr.attempt(ctx)
	} else if !now.Before(pr.next) && (!pr.answered.Load() || now.Sub(pr.began) >= silentPatience) {
		pr.next = now.Add(min(max(now.Sub(pr.began), probeHedge), maxProbeGap)) // ever less often, in case the trouble is load
		pr.attempt(ctx)
	}

	// One that has shown no sign of life since may simply have died.
	if pr.control && now.Sub(pr.began) > slowProbe && r.trunk.Silence() < now.Sub(pr.opened) {
		pr.control = false
		pr.pace.note(now, true)
	}
	if r.heard() && now.Sub(pr.began) > silentPatience {
		pr.sample(pr.parent, now)
	}

	// On a poor link everything takes longer, whichever end is to blame.
	grace := lagTrips * max(r.lag.Worst(), pr.census.lag)
	from, patience := pr.began, max(silentPatience, grace)
	switch {
	case r.contact == nil && !pr.holds(r):
		return false
	case r.contact == nil && r.agreed.gone:
		patience = 0 // an earlier probe found that, and it has not attached since
	case r.contact == nil:
		from, patience = later(r.since, since), absentPatience
		if r.asked {
			patience = slowPatience
		}
	case r.asked && r.heard():
		patience = stuckPatience + 2*grace
	case r.heard():
		patience = slowPatience + 2*grace
	case r.trunk.Silence() < now.Sub(pr.opened) || pr.answered.Load():
		patience = movingPatience + 2*grace
	}
	// The council must have been heard nearly to the end of that time.
	if now.Sub(from) < patience || now.Sub(until) > contactGap/2 || len(pr.passed) > 0 || pr.doubtsItself(now) {
		return false
	}
	pr.conclude(ctx, r, gone)
	return true
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (p *portal) doubtsItself(now time.Time) bool {
	c := &p.census
	return !c.quorum || c.swamped || !c.isolated.IsZero() && now.Sub(c.isolated) < isolationDoubt
}

func (pr *probe) attempt(ctx context.Context) {
	if pr.contact == nil {
		return
	}
	route, lag, began := pr.route(pr.contact), pr.relay.lag, time.Now()
	pr.attempts.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, probeAttempt)
		defer cancel()
		carrier, err := tunnel.Dial(ctx, pr.egress.Dial, route, func(stage tunnel.Stage) {
			switch stage {
			case tunnel.ReachedAddress: // no sign of life, since a frozen relay's kernel gets this far
				lag.Note(time.Since(began))
			case tunnel.ReachedRelay:
				pr.answered.Store(true)
			}
		})
		if err == nil {
			carrier.Close()
		}
		// A relay at its cap on clients is doing all that it offered to.
		if err == nil || errors.Is(err, tunnel.ErrRelayFull) {
			wake(pr.passed)
		}
	})
}

func (p *portal) route(contact *record.Contact) tunnel.Route {
	return tunnel.Route{Addr: contact.Addr.String(), Pin: contact.Pin, Secret: contact.Secret, Operator: p.operatorKey[:]}
}

// conclude acts on what a probe found. The caller holds p.mu.
func (p *portal) conclude(ctx context.Context, r *relay, found health) {
	now, asked := time.Now(), r.asked
	r.probing, r.asked = false, false
	p.probes--
	if r.probeAt = now; r.heard() { // otherwise, as soon as it is heard again
		r.probeAt = now.Add(recheckProbe)
	}
	if found == unprobed {
		return
	}
	if r.health == withdrawn && r.trunk != nil { // it may still answer on its way out
		found = withdrawn
	}
	if found != r.health {
		r.reportAt, r.rereport, r.announced = now, 0, false
		wake(r.rebrief)
	}
	r.health, r.judged = found, now
	if found == alive {
		r.probeAt = now.Add(routineProbe/2 + rand.N(routineProbe))
		if asked {
			p.answers.put(r.key)
		}
		p.review(ctx, r, now)
		return
	}
	p.dropGrants(r)
	if asked || p.holds(r) && !r.agreed.gone {
		r.urgent = r.urgent || asked
		p.changes.put(r.key)
	}
}
