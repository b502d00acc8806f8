package seating

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/timing"
)

// A censor that blocks by address range hits the reserve too, so some of a crowd are sent to relays that are blocked
// already. They have one spare voucher left. So they are not sent to another new relay, but to one that the same crowd
// has tried, and has not left. Its home may have been closed meanwhile. No relay is revealed that the crowd had not been shown.
//
// A crowd's trials all end at about the same time, and the ledger's clock moves in steps of seconds. So a trial's age cannot tell whether
// its people are about to leave. But they have been asking the members about their relay for 5 s by then, and that ends the trial.

const (
	// trialTakes is how long one had to last before Revision5Rules.
	trialTakes = timing.Settle + time.Second
	// trialCounts is how long a trial says anything of the relay.
	trialCounts = 30 * time.Second
	// triedPerWidth bounds a lane's trials.
	triedPerWidth = 16
	// triedSearch bounds the search among them.
	triedSearch = 32
	// maxDoubters is more than any council needs.
	maxDoubters = 16
)

// A trial began when an open home's relay became thronged.
type trial struct {
	home  HomeID
	began int64
	// doubters are the members that have found its people to be cut off, while those are too few to end it.
	doubters []uint16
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
		g.trials = append(g.trials, trial{home: h.id, began: s.now})
	}
}

// trialOf returns the list that has a home's trial, and its place there, or -1.
func (s *State) trialOf(h *home) (*[]trial, int) {
	if h == nil || !h.served() || !s.within(h.last().sent[throng-1], trialCounts) || s.rules < Revision5Rules {
		return nil, -1
	}
	trials := &s.lanes[h.lane].trials
	return trials, slices.IndexFunc(*trials, func(t trial) bool { return t.home == h.id })
}

// ToDoubt returns how many of a home's people must be cut off for a member to call Doubt, or 0 if it is not on trial.
// That is half, since a few of any crowd are slow, and questions cost a Sybil nothing.
func (s *State) ToDoubt(id HomeID) int {
	h := s.homes.get(id)
	if _, i := s.trialOf(h); i < 0 {
		return 0
	}
	return max(throng, h.users/2)
}

// Doubt takes a member's word that a home's people are cut off. Once enough members have given it, the home is on trial no more.
// Nothing else follows, so a mistake only leaves one home fewer to choose from.
func (s *State) Doubt(id HomeID, member uint16, enough int) {
	trials, i := s.trialOf(s.homes.get(id))
	if i < 0 || slices.Contains((*trials)[i].doubters, member) {
		return
	}
	t := &(*trials)[i]
	if t.doubters = append(t.doubters, member); len(t.doubters) >= min(enough, maxDoubters) {
		s.endTrial(s.homes.get(id))
	}
}

func (s *State) endTrial(h *home) {
	g := &s.lanes[h.lane]
	g.trials = slices.DeleteFunc(g.trials, func(t trial) bool { return t.home == h.id })
}

// stood returns how many of a lane's trials, from the oldest, may take someone.
func (s *State) stood(trials []trial) int {
	if s.rules >= Revision5Rules {
		return len(trials)
	}
	stood := sort.Search(len(trials), func(i int) bool { return s.within(trials[i].began, trialTakes) })
	return cmp.Or(stood, sort.Search(len(trials), func(i int) bool { return s.within(trials[i].began, timing.Settle) }))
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
	stood := s.stood(trials)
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
