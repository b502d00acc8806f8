package check

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/report"
)

// maxClockDifference is how far a machine's clock may be from the first's. Each
// machine plays its part by its own, so beyond this they play different scenarios.
const maxClockDifference = time.Second

// maxClockDoubt is how wide the bound on a machine's clock may be, since the rules
// excuse whatever falls within it. A bound is as wide as a round trip.
const maxClockDoubt = 300 * time.Millisecond

// clocks has each machine's measurements of its clock, in order of time.
type clocks map[int][]history.Clock

func clocksOf(h *history.History) clocks {
	c := clocks{}
	for _, e := range h.Clocks {
		c[e.Machine] = append(c[e.Machine], e)
	}
	return c
}

// aheadOfFirst bounds how far a machine's clock was ahead of the first's at t, by
// the measurements on either side of t. What was not measured is taken to be zero.
func (c clocks) aheadOfFirst(machine int, t time.Time) (least, most time.Duration) {
	all := c[machine]
	if len(all) == 0 {
		return 0, 0
	}
	next, _ := slices.BinarySearchFunc(all, t, func(e history.Clock, t time.Time) int { return e.At.Compare(t) })
	before, after := all[max(next-1, 0)], all[min(next, len(all)-1)]
	return min(before.Least, after.Least), max(before.Most, after.Most)
}

// read returns the earliest and the latest that one machine's clock can have
// shown when another's showed t.
func (c clocks) read(machine, other int, t time.Time) (earliest, latest time.Time) {
	if machine == other {
		return t, t
	}
	least, most := c.aheadOfFirst(machine, t)
	otherLeast, otherMost := c.aheadOfFirst(other, t)
	return t.Add(least - otherMost), t.Add(most - otherLeast)
}

// during bounds a lookup by the clock of a relay's machine.
func (j *judge) during(e *history.Lookup, relay member) (start, end time.Time) {
	start, _ = j.clocks.read(j.machineOf[relay], j.machineOf[e.Client], e.Start)
	_, end = j.clocks.read(j.machineOf[relay], j.machineOf[e.Client], e.End)
	return start, end
}

func machinesOf(h *history.History) map[member]int {
	of := map[member]int{}
	for machine, members := range h.Members() {
		for _, m := range members {
			of[m] = machine
		}
	}
	return of
}

// checkClocks reports how the machines' clocks differed, and voids a run in which
// that was too much or too uncertain.
func (j *judge) checkClocks() {
	if len(j.Clocks) == 0 {
		return
	}
	var difference, doubt time.Duration
	worst, vaguest := 0, 0
	for _, e := range j.Clocks {
		if surely := max(e.Least, -e.Most); surely > difference {
			difference, worst = surely, e.Machine
		}
		// The rules join two measurements, so a clock that jumps widens the bound too.
		if least, most := j.clocks.aheadOfFirst(e.Machine, e.At); most-least > doubt {
			doubt, vaguest = most-least, e.Machine
		}
	}
	j.report.Figures["clock_difference_ms"] = report.Number(difference.Seconds() * 1000)
	j.report.Figures["clock_doubt_ms"] = report.Number(doubt.Seconds() * 1000)
	if difference > maxClockDifference {
		j.void("the clock of machine %d was %v from the first's, and may be %v", worst, difference.Round(time.Millisecond), maxClockDifference)
	}
	if doubt > maxClockDoubt {
		j.void("the clock of machine %d was known only to within %v, and must be to within %v", vaguest, doubt.Round(time.Millisecond), maxClockDoubt)
	}
}
