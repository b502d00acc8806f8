package nettime

import (
	"time"

	"example.com/hopscotch/internal/proto/timebound"
)

// wall is what a member knows of its own wall clock, which no liar can move.
type wall struct {
	lead      time.Duration // see Note
	last      timebound.Reading
	stepped   time.Time         // the steady reading at which it last stepped forward
	confirmed timebound.Reading // when the operator vouched for it, or zero
}

// Confirm takes the operator's word that the wall clock is right at a reading. That holds until the clock is set.
func (c *Clock) Confirm(r timebound.Reading) { c.wall.confirmed = r }

func (w *wall) isConfirmed(r timebound.Reading) bool {
	return !w.confirmed.Wall.IsZero() && setBy(w.confirmed, r).Abs() <= Tolerance
}

// watch takes a reading, and the network's time at it if there is one.
func (w *wall) watch(r timebound.Reading, now time.Time, slack time.Duration) {
	if !w.last.Wall.IsZero() && setBy(w.last, r) > Tolerance {
		w.stepped = r.Steady
	}
	w.last = r
	if now.IsZero() {
		return
	}
	switch lead := now.Sub(r.Wall); {
	case lead <= slack: // It has been mended, or is ahead.
		w.lead = 0
	case w.lead-lead <= slack, w.isMended(lead): // The first has not stepped forward.
		w.lead = lead
	} // Otherwise it has stepped forward and is still well behind. The old lead stands, to show that step.
}

// isMended reports whether a clock that is now so far behind has been set roughly right, as by hand.
func (w *wall) isMended(behind time.Duration) bool { return behind <= min(w.lead/2, MaxStep) }

// measure takes the lead anew, once the time has stepped.
func (w *wall) measure(r timebound.Reading, now time.Time) { w.lead = max(now.Sub(r.Wall), 0) }

// setBy returns how far the wall clock was set forward between two readings.
func setBy(from, to timebound.Reading) time.Duration {
	return to.Wall.Sub(from.Wall.Add(to.Steady.Sub(from.Steady)))
}
