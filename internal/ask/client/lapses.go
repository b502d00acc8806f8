package client

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
)

// A lapse is a time in which the client could not have told that its relay works.
type lapse struct{ from, to time.Time }

// Lapses are some of those, the oldest first.
type Lapses []lapse

// add returns the list with one that ends now. What it forgets is the time between the oldest two.
func (l Lapses) add(from, now time.Time) Lapses {
	for len(l) > 0 && !l.end().Before(from) {
		from, l = machine.Earliest(from, l[len(l)-1].from), l[:len(l)-1]
	}
	if len(l) == mostLapses {
		l[1].from = l[0].from
		l = l[1:]
	}
	return append(l, lapse{from, now})
}

// end returns when the last did, or zero.
func (l Lapses) end() time.Time {
	if len(l) == 0 {
		return time.Time{}
	}
	return l[len(l)-1].to
}

// meet reports whether any lies partly between two times.
func (l Lapses) meet(from, to time.Time) bool {
	return slices.ContainsFunc(l, func(p lapse) bool { return p.to.After(from) && p.from.Before(to) })
}

// outside returns when d will have passed since some time, outside all of some lapses, if there are no more.
func outside(d time.Duration, since time.Time, lists ...Lapses) time.Time {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b lapse) int { return a.from.Compare(b.from) })
	for _, p := range all {
		if p.to.After(since) && p.from.Before(since.Add(d)) {
			d, since = d-machine.Latest(p.from, since).Sub(since), p.to
		}
	}
	return since.Add(d)
}
