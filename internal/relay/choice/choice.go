// Package choice decides which of its operator's portals a relay should use. It has no network, disk or clock.
//
// A portal learns the address of each relay that so much as measures it. So the relay's secret
// ranks them by their keys, which only the council can change, and it chooses among the first [Few].
// Whatever a portal says of its address, its distance or its load, it is among those of no more relays.
package choice

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

const (
	// Few is how many portals a relay chooses among.
	Few = 3
	// A portal must be nearer by worthMoving, or noise would move relays to and fro.
	worthMoving = 20 * time.Millisecond
	unmeasured  = time.Hour
)

// Trips has the round trips that a relay has measured, by enroller.
type Trips map[string]time.Duration

func (t Trips) to(enroller string) time.Duration { return cmp.Or(t[enroller], unmeasured) }

// A Ranking lists enrollers in the order in which one relay tries them.
type Ranking struct {
	Own   []string // its few, the nearest first
	Rest  []string // for when none of those will do
	trips Trips
}

// Rank ranks portals. The enrollers of others, whose keys are not known, come last.
func Rank(secret record.Seed, portals []uplink.Portal, others []string, trips Trips) Ranking {
	type entry struct {
		enroller string
		lot      record.Seed
	}
	var keyed, unkeyed []entry
	for _, p := range portals {
		keyed = append(keyed, entry{p.Enroller, secret.Derive("rank of portal", p.Key[:])})
	}
	for _, enroller := range others {
		unkeyed = append(unkeyed, entry{enroller, secret.Derive("rank of enroller", []byte(enroller))})
	}
	var all []string
	add := func(entries []entry) {
		slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.lot[:], b.lot[:]) })
		for _, e := range entries {
			if !slices.Contains(all, e.enroller) {
				all = append(all, e.enroller)
			}
		}
	}
	add(keyed)
	few := min(len(all), Few)
	add(unkeyed)
	// Those that are about as near as the nearest keep their ranks, so that they share the relays.
	nearest := unmeasured
	for _, enroller := range all[:few] {
		nearest = min(nearest, trips.to(enroller))
	}
	slices.SortStableFunc(all[:few], func(a, b string) int {
		return cmp.Compare(max(trips.to(a), nearest+worthMoving), max(trips.to(b), nearest+worthMoving))
	})
	return Ranking{all[:few:few], all[few:], trips}
}

// All returns them all, in order.
func (r Ranking) All() []string { return slices.Concat(r.Own, r.Rest) }

// Better returns those for which a relay should leave its present portal, the best first.
func (r Ranking) Better(present string) []string {
	limit := unmeasured
	if slices.Contains(r.Own, present) {
		limit = r.trips[present] - worthMoving
	}
	return slices.DeleteFunc(slices.Clone(r.Own), func(enroller string) bool { return r.trips.to(enroller) >= limit })
}

// Instead returns those to try when its present portal asks it to go. Attempts counts the times that it
// has had to, this one included, and each ends with the next of the rest. It is zero if the relay may stay.
func (r Ranking) Instead(present string, attempts int) []string {
	isPresent := func(enroller string) bool { return enroller == present }
	others, rest := slices.DeleteFunc(slices.Clone(r.Own), isPresent), slices.DeleteFunc(slices.Clone(r.Rest), isPresent)
	if attempts > 0 && len(rest) > 0 {
		others = append(others, rest[(attempts-1)%len(rest)])
	}
	return others
}

// Beyond returns how many of the rest a relay may dial, in order of rank, once its few have failed for so long. It cannot tell
// their fault from one that all portals share, as in a restart, or while they are silent from a line that only sends.
// Such faults pass, and however many there are, they show it to no more portals than the longest does.
func Beyond(outage time.Duration, lineWorks bool) (n int) {
	first, ratio := 20*time.Second, time.Duration(3)
	if lineWorks {
		first, ratio = 10*time.Second, 2
	}
	// One more each hour, so that it gets through a long list of portals that are gone.
	for n = int(outage / time.Hour); outage >= first; outage /= ratio {
		n++
	}
	return n
}
