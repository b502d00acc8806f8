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
	// each sweepEvery, with a burst of twice that. Half of the burst is kept for when it is
	// urgent, or a few bad lines would use it all.
	sweepEvery = 10 * time.Second
	sweepBurst = 2 * sweepEvery

	// Two relays, and over one in manyLate, are seldom late together by chance. Then all are pinged at once.
	manyLate = 128
)

// A sweep looks for more dead relays when one seems to be.
type sweep struct {
	urgent   bool      // a client is waiting for a relay that is late
	refilled time.Time // when the budget will be full again
}

// spread pings others for each relay that has become overdue. Those that have gone longest unheard come first.
func (m *Machine) spread() {
	s, wanted, each, patience, burst := &m.sweep, 0, fanOut, overdue, sweepBurst/2
	switch {
	case m.manyAreLate():
		each, patience, burst = m.listed, late, sweepBurst
	case s.urgent:
		patience, burst = late, sweepBurst
	}
	for _, r := range m.active {
		if r.examined() && !r.swept && m.overdue(r, patience) {
			r.swept, wanted = true, wanted+each
		}
	}
	if wanted == 0 {
		return
	}
	unasked := slices.DeleteFunc(slices.Clone(m.relays), func(r *relay) bool {
		return !r.examined() || !r.owed.IsZero() || m.now.Sub(r.heard) < patience+m.delay
	})
	slices.SortStableFunc(unasked, func(a, b *relay) int { return a.heard.Compare(b.heard) })
	s.refilled = latest(s.refilled, m.now)
	for _, r := range first(unasked, wanted) {
		if s.refilled.Sub(m.now) >= burst {
			break
		}
		s.refilled = s.refilled.Add(sweepEvery / time.Duration(m.listed))
		m.ping(r)
	}
}

func (m *Machine) manyAreLate() bool {
	n := 0
	for _, r := range m.active {
		if r.examined() && r.attached && m.overdue(r, late) && !m.overdue(r, quiet) {
			n++
		}
	}
	return n > max(1, m.listed/manyLate)
}
