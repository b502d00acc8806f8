package seating

import (
	"slices"
	"time"
)

// Paying to leave a working relay is the only evidence that it is blocked. But a client may also
// leave because the relay is dead, and its move may be applied late, or before the portal's report.
const (
	// staleMove is how long after a home's relay has changed or returned that an Unchecked
	// move may still be about the one before.
	staleMove = 2 * time.Minute
	// reportWait is how long a portal has to report a relay gone, before an Unchecked move counts against it.
	reportWait = 15 * time.Second
	// maxStep is the most of that wait that one Advance uses up. Nobody can report to a council that stands still.
	maxStep = 5 * time.Second
	// maxSuspicions bounds the moves that wait. Any more count at once.
	maxSuspicions = 1 << 16
)

// A suspicion is an Unchecked move that has yet to count.
type suspicion struct {
	home  HomeID
	relay Key
	wait  int64 // what is left of reportWait
}

// suspect notes that someone has paid to leave h.
func (s *State) suspect(h *home, unchecked bool) {
	if !h.served() || s.silent[h.last().Portal] {
		return
	}
	r := h.last()
	untried := h.term > 1 && h.seats[h.seatOf(r)].unused // a successor that has not even registered
	switch {
	case s.firstRules:
		blame(h, r)
	case untried, unchecked && s.now-s.changedAt(h) < staleMove.Milliseconds():
	case unchecked && len(s.suspicions) < maxSuspicions:
		s.suspicions = append(s.suspicions, suspicion{h.id, r.Key, reportWait.Milliseconds()})
	default:
		blame(h, r)
	}
}

// blame counts a move against a relay, and against its home unless that has been dissolved.
func blame(h *home, r *relay) {
	if r.maybeBlocked = true; h != nil {
		h.left++
	}
}

// changedAt returns when one of h's relays last went, returned or was replaced.
func (s *State) changedAt(h *home) int64 {
	at := -staleMove.Milliseconds()
	if h.term > 1 {
		at = h.refills.at
	}
	for _, r := range h.held {
		if r.goneAt > 0 {
			at = max(at, r.goneAt, r.provenAt-s.set.Probation.Milliseconds())
		}
	}
	return at
}

// weighSuspicions drops those whose relay has gone or whose portal is silent, and counts those that have waited.
func (s *State) weighSuspicions(passed int64) {
	for i := range s.suspicions {
		s.suspicions[i].wait -= min(passed, maxStep.Milliseconds())
	}
	s.suspicions = slices.DeleteFunc(s.suspicions, func(x suspicion) bool {
		r := s.relays.get(x.relay)
		if r == nil || r.absence != present || s.silent[r.Portal] {
			return true
		}
		if x.wait <= 0 {
			blame(s.homes.get(x.home), r)
			s.updateState(r)
		}
		return x.wait <= 0
	})
}
