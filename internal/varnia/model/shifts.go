package model

import "time"

// beginShifts has a part-time relay come and go. A founder may be anywhere in its day.
func (w *world) beginShifts(id relayID) {
	shift, every := w.sc.Churn.Shift.Duration, w.sc.Churn.ShiftEvery.Duration
	if w.dealer != nil {
		w.after(shift, func() { w.endShift(id, true) })
		return
	}
	left := shift - time.Duration(w.rng.Int64N(int64(every)))
	if left < 0 {
		left += every
		w.silence(id, left-shift)
	}
	w.after(left, func() { w.endShift(id, false) })
}

func (w *world) endShift(id relayID, first bool) {
	r, m, churn := &w.relays[id], &w.meter, &w.sc.Churn
	if r.left {
		return
	}
	if first && w.now >= m.from {
		m.partTimers, m.carriedAtOnce = m.partTimers+1, m.carriedAtOnce+oneIf(r.carried)
	}
	r.withdrawn = id/2%2 == 0 // The lowest bit decides its carrier.
	w.silence(id, churn.ShiftEvery.Duration-churn.Shift.Duration)
	w.after(churn.ShiftEvery.Duration, func() { w.endShift(id, false) })
}
