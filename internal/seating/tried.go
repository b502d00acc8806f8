package seating

import (
	"slices"
	"sort"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/timing"
)

// A censor that blocks by address range hits the reserve too, so some of a crowd are sent to relays that are blocked
// already. They have one spare voucher left. So they are not sent to another new relay, but to one that the same crowd
// has tried, and has not left. Its home may have been closed meanwhile. No relay is revealed that the crowd had not been shown.

const (
	// trialTakes is about how long those who are sent to a blocked relay need to leave it.
	trialTakes = timing.Settle + time.Second
	// trialCounts is how long a trial says anything of the relay.
	trialCounts = 30 * time.Second
	// triedPerWidth bounds a lane's trials.
	triedPerWidth = 16
	// triedSearch bounds the search among them.
	triedSearch = 32
)

// A trial began when an open home's relay became thronged.
type trial struct {
	home  HomeID
	began int64
}

// noteSent records that a voucher of a lane has been placed in h.
func (s *State) noteSent(lane int, h *home) {
	r, g := h.last(), &s.lanes[lane]
	if r.maybeBlocked { // It was a last resort, and is no trial.
		clear(r.sent[:])
		return
	}
	was := s.thronged(r)
	s.note(r.sent[:])
	cheap := rungOfLane(lane) < ladder.FirstCostly // The costly rungs are for small homes.
	if !was && s.thronged(r) && h.open && cheap && len(g.trials) < triedPerWidth*s.width(lane) {
		g.trials = append(g.trials, trial{h.id, s.now})
	}
}

// failedTrial reports whether h's people have just been given its relay, and one has left it since.
// Were the first to leave enough, a Sybil could hop from one tried home to the next.
func (s *State) failedTrial(h *home) bool {
	if h == nil || !h.served() || !h.last().maybeBlocked {
		return false
	}
	given := slices.Max(h.last().sent[:])
	if h.term > 1 {
		given = h.last().seatedAt
	}
	return s.within(given, trialCounts)
}

// triedHome draws a home that has stood its trial, for someone who leaves one that has failed it. It may return nil.
// The oldest trials say most, so the search begins among those.
func (s *State) triedHome(lane int, from *home, w wish) *home {
	trials := s.lanes[lane].trials
	stood := sort.Search(len(trials), func(i int) bool { return s.within(trials[i].began, trialTakes) })
	if stood == 0 { // The first to leave may be quicker than that. Such a home is still no worse than a new one.
		stood = sort.Search(len(trials), func(i int) bool { return s.within(trials[i].began, timing.Settle) })
	}
	if stood == 0 || !s.failedTrial(from) {
		return nil
	}
	size, t, first := s.VouchersPerHome(lane), s.fitterFor(w), s.draw((stood+1)/2)
	most := 2 * (size + min(size, t.fair)) // as many again as the crowd could put there
	for i := range min(stood, triedSearch) {
		h := s.homes.get(trials[(first+i)%stood].home)
		if h == nil || h.lane != lane || h.term > 1 || h.restored || !h.served() {
			continue
		}
		if h.joined < most && t.fit(h, size) < avoided {
			return h
		}
	}
	return nil
}

// endTrials forgets those that no longer count.
func (s *State) endTrials() {
	for i := range s.lanes {
		g := &s.lanes[i]
		g.trials = slices.DeleteFunc(g.trials, func(t trial) bool { return !s.within(t.began, trialCounts) })
	}
}
