package lookup

import (
	"slices"
	"time"
)

// A Witness is a server's word on the time, given at some moment between two
// readings of the local clock.
type Witness struct{ Said, Sent, Received time.Time }

// span bounds what the witness's clock shows at the local time now. A carrier
// that delays an answer can widen the span, but not move its end earlier.
func (w Witness) span(now time.Time) (earliest, latest time.Time) {
	return w.Said.Add(now.Sub(w.Received)), w.Said.Add(now.Sub(w.Sent) + time.Millisecond)
}

// An Agreement is the time according to a group of witnesses.
type Agreement struct {
	Median time.Time // the best guess
	Latest time.Time // no honest witness in the group can be past this
}

// Agree finds the largest group of witnesses whose clocks could be within slack
// of one another, and reports whether it has at least quorum of them.
func Agree(witnesses []Witness, quorum int, slack time.Duration, now time.Time) (Agreement, bool) {
	var best []Witness
	for _, anchor := range witnesses {
		at, _ := anchor.span(now)
		var group []Witness
		for _, w := range witnesses {
			if earliest, latest := w.span(now); !earliest.After(at) && !latest.Add(slack).Before(at) {
				group = append(group, w)
			}
		}
		if len(group) > len(best) {
			best = group
		}
	}
	if len(best) == 0 || len(best) < quorum {
		return Agreement{}, false
	}
	var a Agreement
	var guesses []time.Time
	for _, w := range best {
		// Most of a slow exchange is spent connecting, before the server reads its clock.
		earliest, latest := w.span(now)
		if guesses = append(guesses, earliest); latest.After(a.Latest) {
			a.Latest = latest
		}
	}
	slices.SortFunc(guesses, time.Time.Compare)
	a.Median = guesses[len(guesses)/2]
	return a, true
}
