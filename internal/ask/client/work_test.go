package client_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/timing"
)

// Bug 3461. No trial of a relay on UDP counts while the client is starved, and to go on with them keeps it so.
func TestAStarvedClientAsksLittleUntilTrialsCanCount(t *testing.T) {
	for carrier, most := range map[kinds.Kind]int{kinds.UDP: 15, kinds.Punched: 30} {
		for seed := range uint64(10) {
			w := newWorld(seed)
			w.addLifeline(works)
			w.set(w.know(carrier), blocked)
			w.starved, w.lateness = true, w.upTo(500*time.Millisecond)
			w.launch()
			if w.run(time.Minute); w.requests > most || w.offered {
				t.Errorf("%v, seed %d: it made %d requests in a minute, and offered a voucher: %v", carrier, seed, w.requests, w.offered)
			}
			w.starved, w.lateness = false, 0
			if !w.within(2*timing.Settle, func() bool { return w.paid > 0 }) {
				t.Errorf("%v, seed %d: it runs well again, and stays: %s", carrier, seed, w.lastEvidence())
			}
		}
	}
}

func TestNoDialBeginsWhileTheLastHasNotLeft(t *testing.T) {
	for _, carrier := range []kinds.Kind{kinds.TCP, kinds.UDP} {
		w := newWorld(1)
		w.addLifeline(works)
		w.know(carrier)
		w.dialsWake = w.now.Add(8 * time.Second)
		w.launch()
		first := w.dials
		if w.run(8 * time.Second); w.dials > first {
			t.Errorf("on %v it made %d dials, of which none could leave", carrier, w.dials)
		}
		if wrong := w.backWithin(time.Second); wrong != "" {
			t.Error(wrong)
		}
	}
}
