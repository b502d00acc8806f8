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
func (s *State) suspect(h *home, unchecked bool, full []Key) {
	if !h.served() || s.silent[h.last().Portal] {
		return
	}
	r := h.last()
	untried := h.term > 1 && h.seats[h.seatOf(r)].unused // a successor that has not even registered
	switch {
	case slices.Contains(full, r.Key): // It is not blocked, but it is no relay to give to more people.
		blame(nil, r)
	case untried, unchecked && s.excuseMove(h):
	case unchecked && len(s.suspicions) < maxSuspicions:
		s.suspicions = append(s.suspicions, suspicion{h.id, r.Key, reportWait.Milliseconds()})
	default:
		blame(h, r)
	}
}

// blame counts a move against a relay, and against its home if that is given.
func blame(h *home, r *relay) {
	if r.maybeBlocked = true; h != nil {
		h.left++
	}
}

// excuseMove reports whether an Unchecked move may be about one of h's relays that was away.
//
// A censor can make a relay go and return at will, so that excuse has a budget like that of
// successors. A token lasts for staleMove, and is spent only when someone moves.
func (s *State) excuseMove(h *home) bool {
	lately := func(at int64) bool { return s.now-at < staleMove.Milliseconds() }
	wentOrReturned := func(r *relay) bool {
		return r.goneAt > 0 && lately(max(r.goneAt, r.provenAt-s.set.Probation.Milliseconds()))
	}
	switch {
	case h.term > 1 && lately(h.refills.at):
		return true
	case !slices.ContainsFunc(h.held, wentOrReturned):
		return false
	case h.excuses.debt > 0 && lately(h.excuses.at):
		return true
	case h.excuses.left(s.set.Refills, s.now) == 0:
		return false
	}
	h.excuses.take(s.set.Refills, s.now)
	return true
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
