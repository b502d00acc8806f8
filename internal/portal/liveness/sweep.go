package liveness

import (
	"slices"
	"time"
)

// Relays often die together, and clients should not have to find each by a
// complaint. So one whose answer is overdue has fanOut others pinged. A lone death
// costs those few pings. If over one in fanOut is overdue too, they spread to all.
const (
	fanOut = 32

	// A hostile relay can be overdue at will, and must not be able to bring back a
	// heartbeat. So a portal may sweep its relays once in sweepEvery, and twice at once.
	sweepEvery = 10 * time.Second
	sweepBurst = 2 * sweepEvery
)

// A sweep looks for more dead relays when one seems to be.
type sweep[K comparable] struct {
	overdue map[K]bool // as of the last step
	repaid  time.Time  // when the pings so far will have been paid for
}

// step returns the relays to ping. Those that have gone longest unheard come first.
func (s *sweep[K]) step(now time.Time, relays []Relay[K]) (ping []K) {
	before, wanted := s.overdue, 0
	s.overdue = make(map[K]bool, len(before))
	for _, r := range relays {
		if !r.overdue() {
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
		return r.Silence > 0 || now.Sub(r.Heard) < Overdue
	})
	slices.SortStableFunc(unasked, func(a, b Relay[K]) int { return a.Heard.Compare(b.Heard) })
	if s.repaid.Before(now) {
		s.repaid = now
	}
	for _, r := range first(unasked, wanted) {
		if s.repaid.Sub(now) >= sweepBurst {
			break
		}
		s.repaid = s.repaid.Add(sweepEvery / time.Duration(len(relays)))
		ping = append(ping, r.Key)
	}
	return ping
}
