package liveness

import (
	"slices"
	"time"
)

// Relays often die together, and clients should not have to find each by a
// complaint. So one whose answer is overdue has fanOut others pinged. A lone death
// costs those few pings. If over one in fanOut of those is overdue too, the pings
// spread until they have reached every relay.
const (
	fanOut = 32

	// A hostile relay can be overdue at will, and must not be able to have the others
	// pinged without end. So these pings have a budget: as many as there are relays in
	// each sweepEvery, with a burst of twice that.
	sweepEvery = 10 * time.Second
	sweepBurst = 2 * sweepEvery
)

// A sweep looks for more dead relays when one seems to be.
type sweep[K comparable] struct {
	overdue  map[K]bool // as of the last step
	refilled time.Time  // when the budget will be full again
}

// step returns the relays to ping. Those that have gone longest unheard come first.
// In a hurry, a late answer counts as overdue.
func (s *sweep[K]) step(now time.Time, relays []Relay[K], hurry bool) (ping []K) {
	before, wanted, patience := s.overdue, 0, Overdue
	if hurry {
		patience = Late
	}
	s.overdue = make(map[K]bool, len(before))
	for _, r := range relays {
		if r.Silence < r.Lag+patience {
			continue
		}
		s.overdue[r.Key] = true
		if !before[r.Key] {
			wanted += fanOut
		}
	}
	if wanted == 0 {
		return nil
	}
	unasked := slices.DeleteFunc(slices.Clone(relays), func(r Relay[K]) bool {
		return r.Silence > 0 || now.Sub(r.Heard) < patience
	})
	slices.SortStableFunc(unasked, func(a, b Relay[K]) int { return a.Heard.Compare(b.Heard) })
	if s.refilled.Before(now) {
		s.refilled = now
	}
	for _, r := range first(unasked, wanted) {
		if s.refilled.Sub(now) >= sweepBurst {
			break
		}
		s.refilled = s.refilled.Add(sweepEvery / time.Duration(len(relays)))
		ping = append(ping, r.Key)
	}
	return ping
}
