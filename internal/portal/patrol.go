package portal

import (
	"context"
	"maps"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

// A census is what the last patrol found.
type census struct {
	attached int // relays with a trunk
	held     int // relays that the council thinks are here and alive
	heard    int // those of them whose trunk is not quiet
	horizon  horizon
}

// A horizon is the portal-wide state that goes into every relay's briefing. When it
// changes, all relays are briefed again.
type horizon struct {
	present, firm uint32  // epochs: see portal.epochs
	directories   [2]bool // whether the portal has those two epochs'
	roster        uint32  // the newest version
	started       bool    // the portal has had time to find the council
	settled       bool    // and time to have its relays' grants confirmed
	clockSet      bool
	quorum        bool // a threshold of the council is in touch
}

// patrol compares what the portal sees with what the council believes, and
// acts on any difference. Reports are never retried as such: one that is lost,
// or that arrives out of order, leaves a difference for the next patrol.
func (p *portal) patrol(ctx context.Context) {
	for due := time.Now(); host.Sleep(ctx, patrolEvery); {
		p.mu.Lock()
		now := time.Now()
		if changed := p.updateHorizon(now); changed || !now.Before(due) {
			p.reviewAll(ctx, now, changed)
			due = now.Add(min(time.Duration(len(p.relays))*patrolPerRelay, maxPatrolGap))
		}
		p.mu.Unlock()
	}
}

func (p *portal) reviewAll(ctx context.Context, now time.Time, newHorizon bool) {
	p.census.held, p.census.heard = 0, 0
	for _, r := range p.relays {
		if p.counts(r) {
			p.census.held++
			if r.heard() {
				p.census.heard++
			}
		}
		if newHorizon {
			p.expire(r)
		}
		if newHorizon || p.census.horizon.quorum && !p.confirmed(r) {
			host.Wake(r.rebrief)
		}
		p.review(ctx, r, now)
	}
}

func (p *portal) updateHorizon(now time.Time) (changed bool) {
	roster := p.Network.Roster()
	present, firm := p.epochs()
	before, h := p.census.horizon, horizon{
		present:     present,
		firm:        firm,
		directories: [2]bool{p.mirror.Table(present) != nil, p.mirror.Table(firm) != nil},
		roster:      roster.Version,
		started:     now.Sub(p.started) >= starting,
		settled:     now.Sub(p.started) >= settling,
		clockSet:    p.clock.IsSet(),
		quorum:      p.hasQuorum(roster, now),
	}
	if h.quorum != before.quorum {
		p.Log.Info("contact with the council has changed", "reachable", h.quorum)
	}
	p.census.horizon = h
	return h != before
}

// expire forgets the grants and registrations of epochs that are over.
func (p *portal) expire(r *relay) {
	if !p.clock.IsSet() { // a wrong wall clock must not cost the cache
		return
	}
	now := p.clock.Now()
	r.unendorse(func(g *grant, _ uint16) bool { return g.Epoch < p.census.horizon.present })
	maps.DeleteFunc(r.copies, func(_ record.Region, c registration) bool { return c.expires.Before(now) })
}

// review does whatever is due for one relay.
func (p *portal) review(ctx context.Context, r *relay, now time.Time) {
	if p.counts(r) || r.trunk != nil || !p.census.horizon.quorum {
		r.wanted = now
	}
	if now.Sub(r.wanted) > forgetAfter && (r.agreed != nil || len(r.grants) == 0) {
		p.forget(r)
		return
	}
	if r.heard() || !p.census.horizon.quorum { // a relay is not stranded by its portal's own absence
		r.trunked = now
	}
	heardSinceVerdict := r.health == gone && r.trunk.Heard().After(r.judged)
	if heardSinceVerdict {
		r.startAfresh()
	}
	if r.health == present && r.responds(now) && !now.Before(r.probeAt) {
		p.probe(ctx, r)
	}
	if p.needsTag(r) {
		host.Wake(p.untagged)
	}
	if _, differs := p.news(r, now); differs && !now.Before(r.reportAt) {
		p.tell(r, now)
	}
}

// startAfresh forgets what was found of a relay that has attached, or is heard again.
func (r *relay) startAfresh() {
	r.health, r.port, r.announced = present, untested, false
	r.probeAt, r.reportAt, r.rereport = time.Time{}, time.Time{}, 0
}

// news returns what the council should be told of r, if anything.
func (p *portal) news(r *relay, now time.Time) (_ message.Change, differs bool) {
	hasNoHome := p.counts(r) && r.agreed.standing < message.Serving
	switch {
	case r.health == withdrawn:
		return message.Withdrawn, p.counts(r) || r.justGone(now)
	case r.health == gone:
		return message.Gone, r.justGone(now)
	case r.port == closed && r.responds(now) && hasNoHome:
		return message.Closed, true
	case !r.heard():
		return 0, false
	case r.port != open && !r.enrolled(): // one that is only changing portals need not wait for a probe
		return 0, false
	case p.needsTag(r):
		return 0, false
	}
	overlooked := r.agreed != nil && !p.counts(r) && r.agreed.standing != message.Retired
	return message.Attached, !r.announced || overlooked
}

// tell queues a report on r, and puts off the next for ever longer. A relay
// can make news at will, by attaching and leaving, so past its allowance the news
// waits for a later patrol. A verdict is the portal's own news, and cannot wait.
func (p *portal) tell(r *relay, now time.Time) {
	if r.health != gone && !r.reports.AllowN(now, 1) {
		return
	}
	r.rereport = min(max(2*r.rereport, minRereport), maxRereport)
	r.reportAt = now.Add(r.rereport)
	p.changes.put(r.key)
}

func (p *portal) forget(r *relay) {
	p.forgetViews(r)
	delete(p.relays, r.key)
	p.unsaved[r.key] = true
}
