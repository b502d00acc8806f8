package moves_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/portal/liveness"
)

func TestARelayThatKeepsStallingIsPaidForOnlyIfItIsBlocked(t *testing.T) {
	for state, want := range map[string]int{works: 0, away: 0, blocked: 1} {
		for seed := range uint64(seeds() / 5) {
			w := newWorld(seed)
			w.rtt = 50*time.Millisecond + w.upTo(250*time.Millisecond)
			r, stall := w.know(pick(w, kinds.TCP, kinds.UDP)), 3*time.Second+w.upTo(time.Second)
			for w.later(0, w.launch); w.now.Sub(epoch) < time.Minute-stall; w.run(700 * time.Millisecond) {
				w.set(r, state)
				r.wakes = w.now.Add(stall)
				if w.run(stall); state == away { // What came meanwhile is lost.
					w.set(r, works)
				}
				w.observe(r.portal, liveness.Strained{Relay: r.Key})
			}
			if w.paid != want || w.successors() > 0 {
				t.Errorf("seed %d, a relay that is %q: paid %d, with %d successors\n%s", seed, state, w.paid, w.successors(), w.lastEvidence())
			}
		}
	}
}
