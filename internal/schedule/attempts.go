package schedule

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

// An Attempt is a race's request on one path.
type Attempt struct {
	Path
	Wide bool      // it is beyond the usual gateways, so its dial waits for the budget
	Sent time.Time // the driver sets this once it has connected

	number        int  // of the attempts that were open when it began
	retry         bool // it is not of the paths first listed, and is never waited for
	began, turnAt time.Time
	dueAt         time.Time // when it is late but for any grace, as of the last step
}

// An Outcome is how an attempt has ended. The zero value is a failure.
type Outcome struct {
	Replied  bool // the gateway has, though perhaps with nothing of use
	Accepted bool
	Busy     bool // it has said so, or that the servers behind it are
	Unproven bool // anyone on the way may have said that
	After    time.Duration
}

// begin opens an attempt on the first untried path.
func (r *Race) begin(now time.Time) *Attempt {
	a := &Attempt{Path: r.untried[0], number: min(len(r.open), Usual), retry: r.retrying, began: now}
	r.untried, r.open, r.retryAt = r.untried[1:], append(r.open, a), now.Add(retryEvery)
	if !r.wasTried(a.Path) {
		r.tried = append(r.tried, a.Path)
	}
	a.Wide = r.width > Usual && slices.Index(r.tried, a.Path) >= Usual
	if a.Via != Tunnel {
		a.unreached = true // until it answers
	} else if !r.Empty {
		a.missed = true
	}
	return a
}

// Ended takes the outcome of an attempt.
func (r *Race) Ended(a *Attempt, o Outcome, v View) {
	r.open = slices.DeleteFunc(r.open, func(other *Attempt) bool { return other == a })
	took, answered := a.age(v.Now), o.Replied || o.Busy
	if a.Via == Tunnel {
		a.missed = !o.Replied && (!o.Busy || o.Unproven)
	} else if answered {
		a.unreached = false
	}
	if a.Via == Tunnel && o.Replied && !r.Empty {
		a.bypassed = time.Time{}
	}
	if answered && (!r.answered || took < r.quickest) {
		r.answered, r.quickest = true, took
	}
	switch {
	case o.Accepted:
		r.accepted = took
		r.excuse(a, v.Now)
		if !r.Empty {
			a.servedAt = v.Now
		}
		r.g.Move(r.g.Hiding(v), a.URL, 0)
		if r.Urgent {
			r.g.refused = 0
		}
	case o.Busy && !slices.Contains(r.busy, a.Route):
		r.busy, r.hints = append(r.busy, a.Route), append(r.hints, min(o.After, r.hintLimit()))
	case !answered && a.Via != Tunnel:
		r.g.Move(r.g.Hiding(v), a.URL, record.MaxGateways)
	}
}

// hintLimit grows while one gateway after another is busy, so that a crowd waits for as long as it is asked to.
func (r *Race) hintLimit() time.Duration {
	if !r.Urgent { // A lookup has only P1's 30 s.
		return MaxHint
	}
	return MaxHint << min(r.g.refused/2, 3)
}

// turn returns when the attempt stopped waiting for the budget, or zero.
func (a *Attempt) turn() time.Time {
	t := a.target()
	switch {
	case !a.turnAt.IsZero():
	case a.Wide && !t.turnAt.Before(a.began):
		a.turnAt = t.turnAt
	case !a.Wide, t.dial != nil && len(t.dial.open()) > 0, !a.Sent.IsZero():
		a.turnAt = a.began
	}
	return a.turnAt
}

// age returns how long the gateway has had.
func (a *Attempt) age(now time.Time) time.Duration {
	if a.turn().IsZero() {
		return 0
	}
	return now.Sub(a.turnAt)
}

// lateAt returns when to start another attempt alongside this one. Each late attempt makes it
// likelier that the line or the servers are slow, so each gets twice as long as the last.
func (a *Attempt) lateAt(work time.Duration, line timing.Reading) time.Time {
	began, dial := a.began, a.target().dial
	switch {
	case !a.Sent.IsZero():
		return line.Deadline(a.Sent, 3*line.RTT/2+(max(work, HandshakeWork)<<a.number))
	case dial != nil && !dial.reached.IsZero():
		return line.Deadline(dial.reached, 5*line.RTT/4+HandshakeWork)
	case dial != nil: // An earlier request may have begun it.
		began = dial.began
	}
	return began.Add((3 * line.RTT / 2) << a.number)
}
