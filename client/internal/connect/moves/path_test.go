package moves_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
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
