package seating

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/timing"
)

// The waits here go by State.awake, a clock that runs only while the council works and hears
// some portal. In an outage nobody could have reported anything, so it is evidence of nothing.

// maxStep is the most that one Advance adds to that clock, so a standstill uses up no wait.
const maxStep = timing.RestartWait

// Values of home.deniedAt that are no times.
const (
	notDenied = 0
	// The time in a block may be seconds old, so a denial is dated by the next step of the clock.
	justDenied = -1
)

// dismissed is the State.silentSince of a portal that has been removed.
const dismissed = -1 << 62

// A Prospect is what a home can expect.
type Prospect uint8

const (
	Seated       Prospect = iota // it has a relay in service
	Due                          // it has none, but a successor has yet to be refused, or was only lately
	NoneWillCome                 // it has none, and can be given none now
	Outage                       // no portal is heard
)

// Prospect returns a home's prospect, and its relay in service, which is zero if there is none.
func (s *State) Prospect(id HomeID) (p Prospect, serving Relay) {
	h := s.homes.get(id)
	if h != nil && h.served() {
		serving = h.last().Relay
	}
	switch {
	case s.AllSilent():
		return Outage, serving
	case h == nil:
		return NoneWillCome, serving
	case h.served():
		return Seated, serving
	case h.deniedAt > 0 && s.awaitsReserve(h):
	case h.deniedAt > 0 && s.awake-h.deniedAt >= s.patience(h).Milliseconds():
		return NoneWillCome, serving
	}
	return Due, serving
}

// awaitsReserve reports whether h may have a successor, and there are relays for it that a portal may yet bring back, which is silent or cannot save.
func (s *State) awaitsReserve(h *home) bool {
	suitable := s.counted(h.reach(), InReserve, OnProbation, Exposed)
	if suitable == 0 && s.rules < Revision5Rules || s.awake-h.deniedAt >= timing.SilenceBound.Milliseconds() || !s.withinBudgets(h) || s.mayStillServe(h) {
		return false
	}
	mayReturn := func(portal Key) bool { return s.silent[portal] && !s.longSilent(portal) || s.unsaving[portal] }
	suits := func(r *relay) bool { return r.carries(h.users) && h.reach().has(r) && mayReturn(r.Portal) }
	shares := func(r *relay) bool { // see lastSuccessor
		return r.state == Serving && !r.maybeBlocked && len(r.homes) < maxShared && r.carries(r.load()+h.users) && !slices.Contains(h.held, r) && suits(r)
	}
	for portal := range s.heard {
		if mayReturn(portal) {
			return s.earlier() || s.reserveHas(suits) || s.rules >= Revision5Rules && slices.ContainsFunc(s.sample(), shares)
		}
	}
	return false
}

// patience is how long h is still Due after it was refused a successor. A portal that has spent over
// a quarter of its budget is likelier to be at fault than its relays, so they get far longer to return.
func (s *State) patience(h *home) time.Duration {
	if len(h.held) > 0 && h.last().absence == givenUp {
		budget := s.portalBudget(h.last().Portal)
		if 4*s.givenUp[h.last().Portal].left(budget, s.now) < 3*budget.Burst {
			return timing.SilenceBound
		}
	}
	if len(h.held) > 0 && h.last().absence == unheard {
		return timing.DoubtBound - timing.SilenceBound
	}
	return timing.RestartWait
}

// NeedsRefill reports whether Refill might give a home a successor, or settle that none will come.
func (s *State) NeedsRefill(id HomeID) bool {
	h := s.homes.get(id)
	switch {
	case h == nil || s.AllSilent():
		return false
	case h.served():
		return s.forsakes(h) && s.mayReplace(h)
	}
	return h.deniedAt == notDenied || s.withinBudgets(h) && !s.mayStillServe(h)
}

// longSilent reports whether a portal has been silent for timing.SilenceBound.
func (s *State) longSilent(portal Key) bool { return s.silentFor(portal, timing.SilenceBound) }

func (s *State) silentFor(portal Key, d time.Duration) bool {
	since, ok := s.silentSince[portal]
	return ok && s.silent[portal] && s.awake-since >= d.Milliseconds()
}

// Dismiss records that a portal will not be heard again, so that its homes need not wait for it.
// It does nothing until the portal has been silent for so long.
func (s *State) Dismiss(portal Key, after time.Duration) {
	if !s.lost(portal) && (after == 0 || s.silentFor(portal, after)) {
		s.silentSince[portal] = dismissed
	}
}

// doubtAt returns the absence of a relay that is given up now at a portal.
func (s *State) doubtAt(portal Key) absence {
	if s.silent[portal] && s.silentSince[portal] != dismissed {
		return unheard
	}
	return givenUp
}

// deny notes that h, which has no relay in service, could be given none.
func (s *State) deny(h *home) {
	if h.deniedAt == notDenied {
		h.deniedAt, s.undated = justDenied, append(s.undated, h)
	}
}

// stayAwake advances State.awake by the time that has passed, and dates what began meanwhile.
func (s *State) stayAwake(passed int64) {
	s.endSilences()
	if passed == 0 || s.AllSilent() {
		return
	}
	step := min(passed, maxStep.Milliseconds())
	s.awake += step
	s.dateSilences(step)
	for _, h := range s.undated {
		if h.deniedAt == justDenied {
			h.deniedAt = s.awake
		}
	}
	s.undated = nil
}
