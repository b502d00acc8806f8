package connect

import (
	"context"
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
	// slowestDial is the longest gap between dials, unless the line needs more.
	slowestDial = 5 * time.Second
	// portalLeg is how long a relay may usually take to hear from its portal.
	portalLeg = 400 * time.Millisecond
	// longStall is how long one may take that is busy, or is changing portals.
	longStall = 2500 * time.Millisecond
)

// An entrant is one relay in a race, and what its dials have shown. It has no
// network or clock of its own.
type entrant struct {
	relay     wallet.Relay
	dials     []*dial         // the oldest first; at most proofDials+1
	started   int             // dials so far, dropped ones too
	reached   tunnel.Stage    // the furthest that any dial has got
	answered  time.Time       // when its address first answered
	rtt       time.Duration   // the quickest that its address has answered; 0 if it never has
	restUntil time.Time       // it has said "full", and is not dialled before this
	shortage  tunnel.Shortage // what it last said it lacks
	rests     backoff         // grows with each "full"
}

// A dial is one try at a relay.
type dial struct {
	began    time.Time
	advanced time.Time // when it began, or last got a stage further
	stage    tunnel.Stage
	failed   bool
	cancel   context.CancelFunc
}

// A moment is the present, as one step of a race sees it. Asking it whether a deadline
// is Past also sees to it that the race wakes by then.
type moment struct {
	line.Reading
	line.Alarm
	// lineWorks is the time from which the client's line is known to have worked in this
	// race, or zero. The silence of a dial begun earlier says nothing about a relay.
	lineWorks time.Time
}

func (e *entrant) overUDP() bool { return kinds.Kind(e.relay.Contact.Carrier) == kinds.UDP }

// roundTrip is how long the relay's address takes to answer.
func (e *entrant) roundTrip(t *moment) time.Duration {
	if e.rtt > 0 {
		return max(e.rtt, t.RTT)
	}
	return t.RTT + e.relay.Beyond
}

// overdue reports whether a dial that lost no packet would have got further by now.
func (e *entrant) overdue(d *dial, t *moment) bool {
	rtt := e.roundTrip(t)
	switch {
	case d.failed:
		return true
	case d.stage == tunnel.ReachedNothing:
		return t.Past(d.began.Add(rtt + rtt/16))
	}
	return t.Past(t.Deadline(d.advanced, rtt+portalLeg))
}

// count returns how many dials have begun since some time, and how many of them are overdue.
func (e *entrant) count(since time.Time, t *moment) (begun, overdue int) {
	for _, d := range e.dials {
		lostByChance := d.stage == tunnel.ReachedNothing && d.began.Before(e.answered)
		if d.began.Before(since) || lostByChance {
			continue
		}
		begun++
		if e.overdue(d, t) {
			overdue++
		}
	}
	return begun, overdue
}

// needed is how many overdue dials make the relay's failure worth acting on. Fewer
// do once it has answered, or over UDP, since each of those is several packets.
func (e *entrant) needed() int {
	if e.reached > tunnel.ReachedNothing || e.overUDP() {
		return 2
	}
	return proofDials
}

// dialsDue returns how many dials to begin now: as many as the evidence lacks, or
// else one whenever redialGap has passed. Dials count as evidence if they began at
// since or later. While since is zero, none is wanted.
func (e *entrant) dialsDue(since time.Time, t *moment) int {
	switch {
	case len(e.dials) == 0 && e.overUDP(): // which repeats its own flights
		return 1
	case len(e.dials) == 0:
		return t.Copies()
	}
	begun, _ := e.count(since, t)
	if !since.IsZero() && begun < e.needed() && e.overdue(e.foremost(), t) {
		return e.needed() - begun
	}
	newest := e.dials[len(e.dials)-1]
	advancing := newest.stage > tunnel.ReachedNothing && !e.overdue(newest, t)
	if t.Past(newest.began.Add(e.redialGap(t))) && e.overdue(e.foremost(), t) && !advancing {
		return 1
	}
	return 0
}

// redialGap is the wait between dials. From the proofDials-th on, it doubles with each.
func (e *entrant) redialGap(t *moment) time.Duration {
	gap := max(3*e.roundTrip(t)/2, 200*time.Millisecond)
	if e.overUDP() {
		gap = max(2*gap, time.Second)
	}
	doublings := min(max(e.started-proofDials+1, 0), 4)
	return min(gap<<doublings, max(gap, slowestDial))
}

// foremost returns the dial that has got furthest, or the oldest of those. No other
// is begun until it is overdue, so that it has a thin line to itself.
func (e *entrant) foremost() *dial {
	best := e.dials[0]
	for _, d := range e.dials {
		if !d.failed && (best.failed || d.stage > best.stage) {
			best = d
		}
	}
	return best
}

// silent reports whether enough dials since some time are overdue to rule out chance.
func (e *entrant) silent(since time.Time, t *moment) bool {
	_, overdue := e.count(since, t)
	return !since.IsZero() && overdue >= e.needed() && e.overdue(e.foremost(), t)
}

// suspect reports whether the relay is worth a complaint. Over UDP a dial is
// too heavy to repeat before then.
func (e *entrant) suspect(since time.Time, t *moment) bool {
	if e.overUDP() && e.reached == tunnel.ReachedNothing {
		_, overdue := e.count(since, t)
		return overdue > 0
	}
	return e.silent(since, t)
}

// unreachable reports whether nothing at all has come from the relay's address,
// not even a refusal, which a relay also gives while it restarts.
func (e *entrant) unreachable(since time.Time, t *moment) bool {
	refused := slices.ContainsFunc(e.dials, func(d *dial) bool { return d.failed })
	return e.reached == tunnel.ReachedNothing && !refused && e.silent(since, t)
}

// hopeless reports whether the relay has failed again since the council ruled. One
// that takes connections may only be stalled, so it also gets longStall from when it entered.
func (e *entrant) hopeless(entered, ruled time.Time, t *moment) bool {
	if !e.silent(ruled, t) {
		return false
	}
	if e.unreachable(ruled, t) {
		return true
	}
	return t.Past(t.Deadline(entered, 2*e.roundTrip(t)+longStall))
}

// add records a dial that is beginning, and drops another if there are too many.
func (e *entrant) add(d *dial) {
	if len(e.dials) > proofDials {
		keep := e.foremost() // in case the path is only slow
		i := slices.IndexFunc(e.dials, func(d *dial) bool { return d != keep })
		e.dials[i].cancel()
		e.dials = slices.Delete(e.dials, i, i+1)
	}
	e.dials = append(e.dials, d)
	e.started++
}

// advance notes how far a dial has got, and reports whether none had got so far.
func (e *entrant) advance(d *dial, stage tunnel.Stage, now time.Time) bool {
	took := now.Sub(d.began)
	firstAnswer := d.stage == tunnel.ReachedNothing
	if firstAnswer && (e.rtt == 0 || took < e.rtt) {
		e.rtt = took
	}
	if e.answered.IsZero() {
		e.answered = now
	}
	d.stage, d.advanced = stage, now
	further := stage > e.reached
	e.reached = max(e.reached, stage)
	return further
}
