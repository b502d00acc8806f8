package portal

import (
	"context"
	"maps"
	"time"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/trunk"
)

// A census is what the last patrol found.
type census struct {
	attached int           // relays with a trunk
	held     int           // relays that the council thinks are here and alive
	heard    int           // those of them whose trunk is not quiet
	isolated time.Time     // since when hardly any have been heard; zero if they are
	swamped  bool          // its probes of working relays, or its pings of the council, are slow
	rejoined time.Time     // when either of those last ended
	lag      time.Duration // of the portal's own link
	quorum   bool          // of the council is in touch
	horizon  horizon
}

// A horizon is what all briefings depend on, besides each relay's own news.
type horizon struct {
	present, firm, roster              uint32
	directories                        [2]bool
	started, settled, clockSet, quorum bool
}

// patrol compares what the portal sees with what the council believes, and
// acts on any difference. Reports are never retried as such: one that is lost,
// or that arrives out of order, leaves a difference for the next patrol.
func (p *portal) patrol(ctx context.Context) {
	for sleep(ctx, patrolEvery) {
		p.mu.Lock()
		now := time.Now()
		before := p.census.horizon
		p.takeCensus(now)
		for _, r := range p.relays {
			if p.census.horizon != before {
				p.expire(r)
			}
			if p.census.horizon != before || p.census.quorum && !p.confirmed(r) {
				wake(r.rebrief)
			}
			p.review(ctx, r, now)
		}
		p.mu.Unlock()
	}
}

func (p *portal) takeCensus(now time.Time) {
	roster := p.Network.Roster()
	present, firm := p.epochs()
	c := census{
		attached: p.census.attached,
		rejoined: p.census.rejoined,
		swamped:  p.pace.swamped(now),
		lag:      p.ownLag(),
		quorum:   p.contact.quorum(roster, now),
		horizon: horizon{
			present: present, firm: firm, roster: roster.Version,
			settled: now.Sub(p.started) >= settling, clockSet: p.clock.IsSet(),
			started:     now.Sub(p.started) >= starting,
			directories: [2]bool{p.atlas.Table(present) != nil, p.atlas.Table(firm) != nil},
		},
	}
	c.horizon.quorum, c.swamped = c.quorum, c.swamped || c.lag >= trunk.MaxLag
	for _, r := range p.relays {
		if p.holds(r) && !r.agreed.gone {
			c.held++
			if r.heard() {
				c.heard++
			}
		}
	}
	if c.held >= isolationSample && c.heard*10 < c.held {
		// The doubt runs only while the council is there to be told.
		if c.isolated = p.census.isolated; c.isolated.IsZero() || !c.quorum {
			c.isolated = now
		}
	} else if !p.census.isolated.IsZero() {
		c.rejoined = now
	}
	if c.swamped != p.census.swamped {
		if p.Log.Warn("overload has changed; while it lasts no relay is reported gone", "overloaded", c.swamped); !c.swamped {
			c.rejoined = now
		}
	}
	if c.quorum != p.census.quorum {
		p.Log.Info("contact with the council has changed", "reachable", c.quorum)
	}
	p.census = c
}

// expire forgets the grants and registrations of epochs that are over.
func (p *portal) expire(r *relay) {
	if !p.clock.IsSet() { // a wrong wall clock must not cost the cache
		return
	}
	now := p.clock.Now()
	r.unendorse(func(epoch uint32, _ uint16) bool { return epoch < p.census.horizon.present })
	maps.DeleteFunc(r.copies, func(_ record.Region, c registration) bool { return c.expires.Before(now) })
}

// review does whatever is due for one relay.
func (p *portal) review(ctx context.Context, r *relay, now time.Time) {
	counted := p.holds(r) && !r.agreed.gone
	if counted || r.trunk != nil || r.probing || !p.census.quorum {
		r.wanted = now
	}
	switch heard := r.heard(); {
	case now.Sub(r.wanted) > forgetAfter && (r.agreed != nil || len(r.grants) == 0):
		p.forget(r)
	case r.probing || r.health == withdrawn && !counted:
	case heard && r.health == alive && (!r.announced || r.agreed != nil && !counted && r.agreed.standing != message.Retired) && !now.Before(r.reportAt):
		r.rereport = min(max(2*r.rereport, minRereport), maxRereport)
		r.reportAt = now.Add(r.rereport)
		p.changes.put(r.key)
	case p.probes >= maxProbes:
	case heard && !now.Before(r.probeAt),
		!heard && counted && p.census.quorum && p.census.horizon.settled && now.Sub(r.judged) > trunk.Quiet:
		p.startProbe(ctx, r)
	}
}

func (p *portal) forget(r *relay) {
	p.forgetViews(r)
	delete(p.relays, r.key)
	p.unsaved[r.key] = true
}
