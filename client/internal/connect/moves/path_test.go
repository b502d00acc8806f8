package moves_test

import (
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/timing"
)

// This is how far limit 324 goes. The portal is watching already, and in a wave Sybils in the home say that the relay is blocked.
func TestOnlyALastingFaultOfOnePathCostsAVoucher(t *testing.T) {
	for isAlone, free := range map[bool]time.Duration{true: timing.Settle, false: 600 * time.Millisecond} {
		for _, carrier := range []kinds.Kind{kinds.TCP, kinds.UDP} {
			for lasts := time.Duration(0); lasts < 8*time.Second; lasts += 200 * time.Millisecond {
				w := newWorld(1)
				w.alone = isAlone
				r := w.know(carrier)
				w.watch(r)
				w.run(2 * time.Second)
				w.set(r, blocked)
				w.launch()
				w.run(lasts)
				w.set(r, works)
				if w.run(2 * timing.MoveLife); w.paid > 1 || w.paid > 0 && lasts <= free || !w.online() {
					t.Errorf("alone %v, %v: a fault of %v cost %d, and online is %v", isAlone, carrier, lasts, w.paid, w.online())
				}
			}
		}
	}
}

// Dials end in errors during the first, and it is the old connection that comes back.
func TestTwoPassingFaultsAreNotAddedUp(t *testing.T) {
	for _, used := range []time.Duration{time.Second, 20 * time.Second} {
		w := newWorld(1)
		w.alone = true
		r := w.know(kinds.TCP)
		w.launch()
		w.run(used)
		w.onAction = func(a machine.Action) {
			if dial, ok := a.(machine.Dial); ok && w.paid == 0 {
				w.later(w.rtt/4, func() { w.end(dial.ID, machine.DialFailed{ID: dial.ID}) })
			}
		}
		for range 2 {
			w.set(r, blocked)
			w.run(4500 * time.Millisecond)
			w.set(r, works)
			w.run(time.Second)
		}
		if w.run(timing.MoveLife); w.paid > 0 {
			t.Errorf("with a connection of %v, it paid at %v", used, w.lastPaid.Sub(epoch))
		}
	}
}

// A client that waited as long as it does outside a wave would keep its voucher, and still leave a blocked relay in good time.
func TestAPassingFaultOfOnePathCostsNothingInAWave(t *testing.T) {
	knownbug.Open(t, 324, "it paid")
	w := newWorld(1)
	r := w.know(kinds.TCP)
	w.watch(r)
	w.run(2 * time.Second)
	w.set(r, blocked)
	w.launch()
	w.run(3 * time.Second)
	w.set(r, works)
	if w.run(2 * timing.MoveLife); w.paid > 0 {
		t.Error("it paid")
	}
}
