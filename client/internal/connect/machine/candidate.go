package machine

import (
	"slices"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/line"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/carrier/kinds"
)

const (
	// proofDials is how many dials must go unanswered before silence is more than lost
	// packets. At 4% loss each way, that is chance once in 26,000.
	proofDials = 4
	// freshDials do instead where each is several packets, and to show that a silence goes on.
	freshDials = 2
	// proofEmpties is how many empty connections in a row are as good as silence.
	proofEmpties = 3
	// slowestDial is the longest gap between dials, unless the line needs more.
	slowestDial = 5 * time.Second
	// portalLeg is how long a relay may usually take to hear from its portal.
	portalLeg = 400 * time.Millisecond
	// longStall is how long one may take that is busy, or is changing portals.
	longStall = 2500 * time.Millisecond
)

// A candidate is a relay, and what trying it has shown.
type candidate struct {
	relay wallet.Relay
	tries

	cuts    int       // connections in a row that were cut short
	empties int       // connections in a row that were empty
	stalled time.Time // when the last empty one did

	restUntil time.Time         // it is not dialled before this
	full      *tunnel.FullError // why it is resting, or nil if for its empty connections
	rests     Backoff
}

// tries is what a relay's dials have shown, since the search began or the relay last rested.
type tries struct {
	dials    []*dial       // the oldest first; a bounded number
	started  int           // dials so far, dropped ones too
	first    time.Time     // when the first began
	reached  tunnel.Stage  // the furthest that any has got
	answered time.Time     // when the relay's address first answered
	rtt      time.Duration // the quickest that it has; 0 if it never has
}

type dial struct {
	id       ID
	began    time.Time
	advanced time.Time // when it began, or last got a stage further
	stage    tunnel.Stage
	failed   bool
}

func (c *candidate) overUDP() bool { return kinds.Kind(c.relay.Contact.Carrier) == kinds.UDP }

// roundTrip is how long the relay's address takes to answer.
func (c *candidate) roundTrip(l line.Reading) time.Duration {
	if c.rtt > 0 {
		return max(c.rtt, l.RTT)
	}
	return l.RTT + c.relay.Beyond
}

// overdueAt returns when a dial that lost no packet would have got further.
func (c *candidate) overdueAt(d *dial, l line.Reading) time.Time {
	rtt := c.roundTrip(l)
	switch {
	case d.failed:
		return d.began
	case d.stage == tunnel.ReachedNothing:
		return d.began.Add(rtt + rtt/16)
	}
	return l.Deadline(d.advanced, rtt+portalLeg)
}

// foremost returns the dial that has got furthest, or the oldest of those.
func (c *candidate) foremost() *dial {
	best := c.dials[0]
	for _, d := range c.dials {
		if !d.failed && (best.failed || d.stage > best.stage) {
			best = d
		}
	}
	return best
}

// evidence returns the dials whose silence would say something about the relay since some time.
func (c *candidate) evidence(since time.Time) []*dial {
	return slices.DeleteFunc(slices.Clone(c.dials), func(d *dial) bool {
		lostByChance := d.stage == tunnel.ReachedNothing && d.began.Before(c.answered)
		return d.began.Before(since) || lostByChance
	})
}

// needed is how many overdue dials rule out chance.
func (c *candidate) needed() int {
	if c.reached > tunnel.ReachedNothing || c.overUDP() {
		return freshDials
	}
	return proofDials
}

// overdueSince returns when n of the dials begun since some time will be overdue.
func (c *candidate) overdueSince(since time.Time, n int, l line.Reading) time.Time {
	var times []time.Time
	for _, d := range c.evidence(since) {
		times = append(times, c.overdueAt(d, l))
	}
	if len(times) < n {
		return Never
	}
	slices.SortFunc(times, time.Time.Compare)
	return latest(times[n-1], c.overdueAt(c.foremost(), l))
}

// lastFailure returns a time at or after which the relay was out of reach, by more than one dial if it can.
func (c *candidate) lastFailure(now Now) time.Time {
	overdue := slices.DeleteFunc(c.evidence(time.Time{}), func(d *dial) bool { return c.overdueAt(d, now.Line).After(now.Time) })
	switch {
	case len(overdue) > 0:
		return overdue[max(0, len(overdue)-freshDials)].began.Add(c.roundTrip(now.Line) / 2)
	case c.empties >= proofEmpties:
		return c.stalled
	}
	return now.Time
}

// unreachable reports whether nothing at all has come from the relay's address,
// not even a refusal, which a relay also gives while it restarts.
func (c *candidate) unreachable() bool {
	return c.reached == tunnel.ReachedNothing && !slices.ContainsFunc(c.dials, func(d *dial) bool { return d.failed })
}

// redialAt returns when to dial again, if no evidence is lacking. From the
// proofDials-th dial on, the gap doubles with each.
func (c *candidate) redialAt(l line.Reading) time.Time {
	gap := max(3*c.roundTrip(l)/2, 200*time.Millisecond)
	if c.overUDP() { // which repeats its own flights
		gap = max(2*gap, time.Second)
	}
	doublings := min(max(c.started-proofDials+1, 0), 4)
	gap = min(gap<<doublings, max(gap, slowestDial))
	newest := c.dials[len(c.dials)-1]
	return latest(newest.began.Add(gap), c.overdueAt(newest, l))
}

// dial begins n dials of a relay. If too many are open it ends the oldest, but never
// the foremost, in case the path is only slow.
func (m *Machine) dial(c *candidate, n int) {
	if c.started == 0 {
		c.first, c.full = m.now.Time, nil
	}
	for range n {
		if len(c.dials) > proofDials {
			keep := c.foremost()
			i := slices.IndexFunc(c.dials, func(d *dial) bool { return d != keep })
			m.cancel(&c.dials[i].id)
			c.dials = slices.Delete(c.dials, i, i+1)
		}
		d := &dial{id: m.newID(), began: m.now.Time, advanced: m.now.Time}
		c.dials, c.started = append(c.dials, d), c.started+1
		m.do(Dial{d.id, c.relay, c.started})
	}
}

// reset ends a relay's dials, and forgets them.
func (m *Machine) reset(c *candidate) {
	for _, d := range c.dials {
		m.cancel(&d.id)
	}
	c.tries = tries{}
}

// rest leaves a relay alone for a while. Full is nil unless it has said that it is.
func (m *Machine) rest(c *candidate, full *tunnel.FullError) {
	var hint time.Duration
	if full != nil {
		hint = full.RetryAfter
	}
	m.reset(c)
	c.restUntil, c.full = m.now.Time.Add(c.rests.After(hint, m.random)), full
}

func (m *Machine) findDial(id ID) (*candidate, *dial) {
	for _, c := range m.candidates() {
		if i := slices.IndexFunc(c.dials, func(d *dial) bool { return d.id == id }); i >= 0 {
			return c, c.dials[i]
		}
	}
	return nil, nil
}

func (e Reached) apply(m *Machine) {
	c, d := m.findDial(e.ID)
	if d == nil {
		return
	}
	now := m.now.Time
	if took := now.Sub(d.began); c.rtt == 0 || took < c.rtt {
		c.rtt = took
	}
	if c.answered.IsZero() {
		c.answered = now
	}
	d.stage, d.advanced, c.reached = e.Stage, now, max(c.reached, e.Stage)
	if e.Stage >= tunnel.ReachedRelay && c != m.former {
		m.search.relayAnswers = true
	}
	if e.Stage == tunnel.ReachedPortal {
		m.use(c, d)
	}
}

func (e DialFailed) apply(m *Machine) {
	c, d := m.findDial(e.ID)
	if d == nil {
		return
	}
	d.id, d.failed = 0, true
	if e.Full != nil {
		m.rest(c, e.Full)
	}
}
