package machine

import (
	"slices"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/tunnel"
)

const (
	// proofDials is how many dials must go unanswered to rule out packet loss.
	// At 4% loss each way, that many fail by chance once in 26,000.
	proofDials = 4
	// freshDials is how many must fail again after each answer of the council. It also replaces
	// proofDials if one lost packet cannot fail a dial: over udp, or once the relay has answered at all.
	freshDials = 2
	// proofEmpties is how many empty connections in a row count the same as silence: see leastProgress.
	proofEmpties = 3
	// slowestDial is the longest gap between rounds of dials.
	slowestDial = 5 * time.Second
	// portalLeg is how long a relay may usually take to hear from its portal.
	portalLeg = 400 * time.Millisecond
	// longStall replaces portalLeg if the relay is busy, or is changing portals.
	longStall = 2500 * time.Millisecond
)

// A candidate is a relay, and what trying it has shown.
type candidate struct {
	relay wallet.Relay
	tries

	cuts    int           // connections in a row that were cut short
	lastCut time.Time     // when the last of those stalled
	spelled time.Duration // the sum of its spells since a connection carried something
	empties int           // connections in a row that were empty
	stalled time.Time     // when the last empty one stalled

	restUntil time.Time         // it is not dialled before this
	full      *tunnel.FullError // why it is resting; nil if that is because its connections were empty
	lastFull  time.Time         // when it last said that there is no room
	rests     Backoff

	// When it first and last said, in this search and with no other answer between, that it is not in service.
	unseatedFirst, unseatedLast time.Time
}

// unseatedBy reports whether the relay has been out of service for longer than it takes to fail over or to be seated again.
// The council must have spoken that late too, since the home may have got a successor since its first word.
func (c *candidate) unseatedBy(councilSpoke time.Time) bool {
	due := c.unseatedFirst.Add(recheckDelay)
	return !c.unseatedLast.Before(due) && !councilSpoke.Before(due)
}

// tries records a relay's dials since the search began, or since the relay last
// rested. Dials are made in rounds, each once the last is overdue.
type tries struct {
	dials   []dial        // the latest few, oldest first
	leader  ID            // the one that has got furthest, or the oldest of those
	started int           // dials so far
	first   time.Time     // when the first began
	reached tunnel.Stage  // by the leader
	gained  time.Time     // when a dial last got further, up to 2*longStall after the first began on a working line
	due     time.Time     // when the first should have been answered, if it replaces a connection that is late
	missed  bool          // the address left the first dials unanswered
	unseen  bool          // a break may have come and gone before the first: see connection.waitedOutABreak
	refused bool          // some dial has ended in an error
	rtt     time.Duration // the quickest that the relay's address has answered; 0 if it never has

	stage    tunnel.Stage // the furthest that any dial has got during the present round
	advanced time.Time    // when it got there, or the round began
}

type dial struct {
	id    ID
	began time.Time
}

func (c *candidate) overUDP() bool { return kinds.Kind(c.relay.Contact.Carrier) == kinds.UDP }

// roundTrip is how long the relay's address takes to answer.
func (c *candidate) roundTrip(l line.Reading) time.Duration {
	if c.rtt > 0 {
		return max(c.rtt, l.RTT)
	}
	return l.RTT + c.relay.ExtraRTT
}

// overdueAt returns when a round that lost no packet would have got further.
func (c *candidate) overdueAt(l line.Reading) time.Time {
	rtt := c.roundTrip(l)
	if c.stage == tunnel.ReachedNothing {
		return c.advanced.Add(rtt + rtt/16)
	}
	return l.Deadline(c.advanced, rtt+portalLeg)
}

// dialsSince counts the dials begun at some time or later.
func (c *candidate) dialsSince(t time.Time) int {
	return len(slices.DeleteFunc(slices.Clone(c.dials), func(d dial) bool { return d.began.Before(t) }))
}

// dialsNeeded is how many overdue dials rule out packet loss.
func (c *candidate) dialsNeeded() int {
	if c.reached > tunnel.ReachedNothing || c.overUDP() {
		return freshDials
	}
	return proofDials
}

// lastFailure returns the time of failure to put in a complaint. That is when the
// earlier of its last two dials should have reached it.
func (c *candidate) lastFailure(now Now) time.Time {
	switch {
	case len(c.dials) > 0:
		return c.dials[max(0, len(c.dials)-freshDials)].began.Add(c.roundTrip(now.Line) / 2)
	case c.empties >= proofEmpties:
		return c.stalled
	}
	return now.Time
}

// redialGap is how long after an overdue round to dial again, once enough dials
// have failed. After proofDials dials, it doubles with each.
func (c *candidate) redialGap(lineWorks bool) time.Duration {
	gap := time.Second
	if !lineWorks && !c.overUDP() { // A lost packet is the likeliest cause, and udp retransmits by itself.
		gap = 200 * time.Millisecond
	}
	return min(gap<<min(max(c.started-proofDials, 0), 6), slowestDial)
}

// dial begins a round of n dials. If too many are open it ends the oldest, but never
// the leader, in case the path is only slow.
func (m *Machine) dial(c *candidate, n int) {
	if c.started == 0 {
		c.first, c.full, c.leader = m.now.Time, nil, m.lastID+1
		if c.due = Never; c == m.conn.via { // Judged now, since a dial that outlasts a break may be taken for the round trip.
			c.due = c.first.Add(c.roundTrip(m.now.Line) + portalLeg)
			c.unseen = m.conn.waitedOutABreak(m.now.Line)
		}
	}
	c.stage, c.advanced = tunnel.ReachedNothing, m.now.Time
	for range n {
		if len(c.dials) > proofDials {
			i := slices.IndexFunc(c.dials, func(d dial) bool { return d.id != c.leader })
			m.cancel(&c.dials[i].id)
			c.dials = slices.Delete(c.dials, i, i+1)
		}
		d := dial{m.newID(), m.now.Time}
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

// rest stops dialling a relay for a while. Full is nil unless the relay has said that it is full.
func (m *Machine) rest(c *candidate, full *tunnel.FullError) {
	var hint time.Duration
	if full != nil {
		hint = full.RetryAfter
	}
	m.reset(c)
	if c.unseatedLast = m.now.Time; full != tunnel.ErrNotInService {
		c.unseatedFirst, c.unseatedLast = time.Time{}, time.Time{}
	} else if c.unseatedFirst.IsZero() {
		c.unseatedFirst = m.now.Time
	}
	if full != nil && full != tunnel.ErrNotInService {
		c.lastFull = m.now.Time
	}
	c.restUntil, c.full = m.now.Time.Add(c.rests.After(hint, m.random)), full
}

func (m *Machine) findDial(id ID) (*candidate, *dial) {
	for _, c := range m.candidates() {
		if i := slices.IndexFunc(c.dials, func(d dial) bool { return d.id == id }); i >= 0 {
			return c, &c.dials[i]
		}
	}
	return nil, nil
}

func (e Reached) apply(m *Machine) {
	c, d := m.findDial(e.ID)
	if d == nil {
		return
	}
	if c.reached == tunnel.ReachedNothing {
		c.missed = d.began.Sub(c.first) >= portalLeg/2 || m.past(earliest(c.due, c.first.Add(c.roundTrip(m.now.Line)+portalLeg)))
	}
	if took := m.now.Time.Sub(d.began); c.rtt == 0 || took < c.rtt {
		c.rtt = took
	}
	if e.Stage > c.stage {
		c.stage, c.advanced = e.Stage, m.now.Time
	}
	if e.Stage > c.reached {
		c.reached, c.leader = e.Stage, e.ID
	}
	if !m.past(m.search.firstChance(c).Add(2 * longStall)) {
		c.gained = m.now.Time
	}
	if e.Stage >= tunnel.ReachedRelay && c != m.former {
		m.search.relayAnswers = true
	}
	if e.Stage == tunnel.ReachedPortal {
		d.id = 0 // It is not to be cancelled with the others.
		m.use(c, e.ID)
	}
}

func (e DialFailed) apply(m *Machine) {
	c, _ := m.findDial(e.ID)
	if c == nil {
		return
	}
	c.refused = true
	if e.Full != nil {
		m.rest(c, e.Full)
	}
}
