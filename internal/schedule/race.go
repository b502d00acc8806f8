package schedule

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

// A Request says how long the servers behind a gateway take over one.
type Request struct {
	Usual, Most time.Duration
	Held        time.Duration // how long they were asked to hold it first
	Urgent      bool          // a person is waiting, so on a slow line several gateways are tried at once
	Brief       bool          // it is a small step of a lookup, so there the guards are
	Empty       bool          // it only connects
	Crowded     bool          // a whole wave may be making it: see [Race.grace]. No step of a lookup is, since P1's 30 s have no time to spare
	Due         time.Time     // the deadline of the lookup that it is a step of, or zero
}

// A Race tries one path, and adds the next whenever all open attempts are late, until an answer is accepted.
// A client that has a tunnel shows its address to no gateway, unless none answers through the tunnel or that goes down.
//
// A slow gateway looks like a slow line, so it is waited for while none has answered. But
// the others are tried again meanwhile, or it could hold the request long after they are back.
//
// The gateway that works becomes the first choice. If none does, the first choice goes
// last, so that a few hostile gateways cannot keep a client from all the rest.
type Race struct {
	Request
	g                *Gateways
	began, heldSince time.Time
	resumes          bool // see [Gateways.unswept]
	heat
}

// A heat is a race through the tunnel alone, or the one by all paths that may follow it.
type heat struct {
	hidden   bool
	endAt    time.Time     // when a hidden one is given up, unless it has been answered
	sound    time.Duration // how long a step of a lookup may take through a tunnel that is well
	width    int           // how many gateways it may try
	widenAt  time.Time     // when to double that
	slowAt   time.Time     // it is not doubled before this, whatever earlier requests took
	tried    []Path
	untried  []Path
	rush     int       // how many of those to begin at once
	retrying bool      // untried has been filled again
	retryAt  time.Time // when it may next be
	open     []*Attempt

	answered bool            // some gateway has, even if its answer was not accepted
	quickest time.Duration   // of the answers
	accepted time.Duration   // how long the one that was accepted took
	hints    []time.Duration // of those that said "busy"
	busy     []*Route        // which those are, since one may be asked by both paths
}

// Race begins one. The driver calls Step until that gives up or an attempt is accepted, and at last calls End.
func (g *Gateways) Race(q Request, v View) *Race {
	r := &Race{Request: q, g: g, began: v.Now, heldSince: v.Now}
	if q.Crowded {
		g.noteCrowded(v.Now)
	}
	if v.Now.Sub(g.waitedAt) < maxAlone { // Delays add up, or gateways could hold each of a lookup's requests for nearly maxHeld.
		r.heldSince, r.resumes = v.Now.Add(-g.waited), g.unswept
	}
	if !g.Hiding(v) {
		r.goDirect(v)
		return r
	}
	work := q.Most
	if q.Brief { // The direct paths need their share of P1's 30 s, however long the replicas are given.
		work = min(work, briefWork)
	}
	r.heat = heat{hidden: true, endAt: v.Now.Add(maxHidden + work), width: Usual, widenAt: v.Now.Add(r.prompt()), untried: g.Paths(v, record.MaxGateways, true)}
	// A lookup's steps share the tunnel's part of its time. Beyond that each has only what a sound
	// tunnel needs, so that a lookup which waits long for its servers still shows no address.
	if !q.Due.IsZero() {
		r.sound = q.Most + 3*v.Line.RTT + 2*tunnelLeg + v.Line.Slack
		r.endAt = v.Now.Add(min(maxHidden+work, max(q.Due.Sub(v.Now)-directShare, r.sound)))
	}
	return r
}

func (r *Race) prompt() time.Duration { return maxAlone + r.Most }

func (r *Race) goDirect(v View) {
	r.heat = heat{width: Usual, widenAt: r.heldSince.Add(maxHeld)}
	if !r.resumes || r.Empty {
		r.slowAt = v.Now.Add(r.prompt())
	}
	// Each gateway's paths are put together. Those through the tunnel share one connection, so they are late together.
	paths := r.g.Paths(v, Usual, false)
	for _, first := range paths {
		for _, p := range paths {
			if p.Route == first.Route && !slices.Contains(r.untried, p) && (p == first || first.Via == Tunnel) {
				r.untried = append(r.untried, p)
			}
		}
	}
}

// Hidden reports whether the race goes through the tunnel alone.
func (r *Race) Hidden() bool { return r.hidden }

// Unhide follows a refusal. It reports whether the race goes on by all paths. Its attempts so far are to be dropped.
func (r *Race) Unhide(v View) bool {
	if !r.hidden || r.answered && r.g.Hiding(v) {
		return false
	}
	r.g.DistrustTunnel(v)
	r.goDirect(v)
	return true
}

// End passes on to the next races how long this one was held up.
func (r *Race) End(now time.Time) {
	g := r.g
	g.waited, g.waitedAt = now.Sub(r.heldSince), now
	if r.Empty {
		return
	}
	g.unswept = r.accepted >= maxAlone && slices.ContainsFunc(r.open, func(a *Attempt) bool {
		return a.Wide && a.turn().IsZero() && a.target().turns == 0
	})
	// If all were tried, the quickest has become the first choice.
	if r.answered && !g.unswept && (now.Sub(r.began) < r.prompt() || r.width >= len(g.routes)) {
		g.waited = 0
	}
}

// A Refusal ends a race that has failed.
type Refusal struct {
	After    time.Duration // when to try again
	Answered bool          // some gateway has
	Busy     bool          // and has said so
}

// Unreached is the refusal of a race that no gateway has answered.
func Unreached() *Refusal { return &Refusal{After: lookup.DefaultHint} }

// Step returns one of: an attempt to begin, how long to wait unless one ends first, and a refusal.
func (r *Race) Step(v View) (begin *Attempt, wait time.Duration, refusal *Refusal) {
	if r.hidden && (!r.g.Hiding(v) || !r.answered && v.Now.After(r.endAt)) {
		return nil, 0, Unreached()
	}
	r.widen(v)
	r.untried = slices.DeleteFunc(r.untried, func(p Path) bool { return !slices.Contains(r.g.routes, p.Route) })
	if r.rush > 0 && len(r.untried) > 0 {
		r.rush--
		return r.begin(v.Now), 0, nil
	}
	if r.hidden && r.answered && len(r.tried) >= Usual {
		r.untried = nil
	}
	if r.retrying || r.isSpent() {
		if !r.awaits(v) {
			return nil, 0, r.giveUp(v)
		}
		if len(r.untried) == 0 && !r.answered && !v.Now.Before(r.retryAt) {
			r.retrying, r.untried = true, slices.DeleteFunc(r.g.Paths(v, r.width, r.hidden), r.isOpen)
		}
		if r.isSpent() {
			return nil, readEvery, nil
		}
	}
	wanted, wait := r.copies(v), readEvery
	if r.hidden {
		v.Line.RTT += tunnelLeg
	}
	if r.isLastCall(v) {
		wanted = Usual
	}
	for _, a := range r.open {
		allowed := v.Line.Slack
		if !a.Sent.IsZero() {
			allowed += r.Held
		}
		a.dueAt = a.lateAt(r.Usual, v.Line).Add(allowed)
		left := min(a.dueAt.Sub(v.Now)+r.grace(a), maxAlone<<a.number+allowed-v.Now.Sub(a.began))
		if left > 0 {
			wanted, wait = wanted-1, min(wait, left)
		}
	}
	if wanted <= 0 || r.keepsToGuards(v) {
		return nil, wait, nil
	}
	return r.begin(v.Now), 0, nil
}

// isLastCall reports whether a lookup is about to leave the tunnel. It then asks several gateways there, so that no slow one can drive it out.
func (r *Race) isLastCall(v View) bool {
	return r.hidden && !r.answered && !r.Due.IsZero() && r.endAt.Sub(v.Now) <= r.sound+readEvery
}

// keepsToGuards reports whether enough gateways have an urgent request, for now. One of them has only just served,
// so it is probably the servers behind it that are late. Each further copy would add to their work, and cost a handshake.
func (r *Race) keepsToGuards(v View) bool {
	if !r.Urgent || r.hidden || !r.g.trustsGuards() || len(r.open) < max(Guards, r.copies(v)) || v.Now.Sub(r.began) >= maxAlone {
		return false
	}
	return slices.ContainsFunc(r.open, func(a *Attempt) bool {
		return a.Via == Direct && !a.Sent.IsZero() && v.Now.Sub(a.servedAt) < 2*maxAlone
	})
}

func (r *Race) isSpent() bool { return len(r.untried) == 0 || len(r.hints) >= MaxBusy }

// awaits reports whether an open attempt is worth waiting for. Once some gateway
// has answered, that shows the line's speed, and the others get a time limit.
func (r *Race) awaits(v View) bool {
	limit := r.Most + timing.Patience(min(v.Line.RTT, r.quickest))
	return slices.ContainsFunc(r.open, func(a *Attempt) bool {
		if r.answered {
			return a.age(v.Now) < limit
		}
		return !a.retry
	})
}

// copies returns how many attempts that are not late should be open.
func (r *Race) copies(v View) int {
	switch {
	case r.answered:
	case r.Urgent:
		return v.Line.Copies()
	case r.Brief && !r.hidden:
		return min(v.Line.Copies(), Guards)
	}
	return 1
}

func (r *Race) isOpen(p Path) bool {
	return slices.ContainsFunc(r.open, func(a *Attempt) bool { return a.Path == p })
}

func (r *Race) wasTried(p Path) bool { return slices.Contains(r.tried, p) }

// widen doubles the gateways that may be tried, if that is due. It does not begin while
// the line is silent, or every client that was offline for a moment would dial them all.
// Nor does it as soon as the line is back, before the first gateways have had time to answer.
func (r *Race) widen(v View) {
	if r.width <= Usual && !v.Tunnel && v.Now.Sub(v.Line.Heard) >= maxHeld {
		r.slowAt = v.Now.Add(maxAlone)
	}
	due := func() bool { return !v.Now.Before(r.widenAt) && r.width < record.MaxGateways }
	if !due() || v.Now.Before(r.slowAt) || len(r.hints) >= MaxBusy {
		return
	}
	for due() {
		r.width, r.widenAt = 2*r.width, r.widenAt.Add(retryEvery)
		if r.width > Usual+maxShaking {
			r.width = record.MaxGateways // The budget sets the pace from here.
		}
	}
	fresh := slices.DeleteFunc(r.g.Paths(v, r.width, r.hidden), r.wasTried)
	rest := slices.DeleteFunc(r.untried, func(p Path) bool { return slices.Contains(fresh, p) })
	r.untried, r.rush = append(fresh, rest...), len(fresh)
}

func (r *Race) giveUp(v View) *Refusal {
	if !r.answered {
		return Unreached()
	}
	r.g.BypassMissed(v.Now)
	if r.Urgent && len(r.hints) > 0 {
		r.g.refused++
	}
	// When all are busy, to turn to another only costs it a handshake. But the guards may be lying, so that is believed only once.
	if !r.Urgent || len(r.hints) < MaxBusy || r.g.refused > 1 {
		r.g.MoveNth(v, 0, record.MaxGateways)
	}
	asked := map[*Route]bool{}
	for _, p := range r.tried {
		asked[p.Route] = true
	}
	// One of them may be lying, so the shorter hint counts.
	return &Refusal{lookup.Hint(r.hints, min(MaxBusy, len(asked))), true, len(r.hints) > 0}
}
