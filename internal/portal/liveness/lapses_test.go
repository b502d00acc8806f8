package liveness_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/tier"
)

// hiccup has the portal stand still for 0.1 to 0.7 s again and again, after running for some time on average.
func (w *sim) hiccup(runs time.Duration) {
	for at := w.now; at < w.end; {
		at += w.between(step, 2*runs-step)
		lasts := w.between(100*ms, 700*ms)
		w.at(at, func() { w.pausedUntil = w.now + lasts })
		at += lasts
	}
}

// Journal 5280.
func TestAPortalThatIsOftenLateFindsADieOffPromptly(t *testing.T) {
	for _, c := range []struct{ runs, median, most time.Duration }{{4 * s, 6 * s, 8 * s}, {s, 7 * s, 9 * s}, {400 * ms, 8 * s, 11 * s}} {
		var took []time.Duration
		for seed := range uint64(20) {
			w := newSim(seed, "")
			w.end, w.sibling = faultAt+time.Minute, w.soundSibling
			for _, h := range slices.Concat(w.relays, w.council) {
				h.rtt /= 3
			}
			w.at(faultAt-s, func() { w.hiccup(c.runs) })
			w.kill(0.1, faultAt)
			w.complainOfTheDead(2)
			w.run()
			for i, r := range w.relays {
				if r.gone < r.dies {
					t.Fatalf("seed %d: relay %d was well, and was found %v", seed, i, r.verdict)
				} else if r.dies != never {
					took = append(took, r.gone-r.dies)
				}
			}
		}
		slices.Sort(took)
		median, most := took[len(took)/2], took[len(took)*9/10]
		if t.Logf("running for %v: p50 %v, p90 %v", c.runs, median, most); median > c.median || most > c.most {
			t.Error("that is too long")
		}
	}
}

// The portal stands still as it puts its question, so that leaves late. The relay then stands still, and every sibling misses it.
func TestAPortalsLapsesShortenNoRelaysTime(t *testing.T) {
	for _, runs := range []time.Duration{4 * s, s, 400 * ms, 100 * ms} {
		for _, unsent := range []time.Duration{0, 300 * ms, 700 * ms, 1800 * ms} {
			t.Run(fmt.Sprintf("running for %v, unsent for %v", runs, unsent), func(t *testing.T) {
				for seed := range tier.Pick(5, 100) {
					b := newBench(t, 20, sibling)
					r := b.relays[0]
					b.sibling = func(*host) liveness.Outcome { return liveness.Failed }
					b.wait(time.Duration(seed) * 7 * ms)
					b.end = b.now + 20*s
					b.standStill(r, unsent+timing.Settle-step)
					b.step(liveness.Owes{Relay: r.key, Since: zero.Add(b.now)})
					b.pausedUntil = b.now + unsent
					b.wait(unsent)
					b.hiccup(runs)
					b.wait(15*s, r)
					b.noneLost()
				}
			})
		}
	}
}

func TestAnOnlookerMakesUpForTheTimeThatItLoses(t *testing.T) {
	b := newBench(t, 8, sibling)
	began := zero.Add(b.now)
	b.step(liveness.Onlooking{})
	b.wait(300 * ms)
	b.pausedUntil = b.now + 600*ms
	b.wait(700 * ms)
	left := b.machine.LeftToRun(zero.Add(b.now), began, s)
	if left < 500*ms || b.machine.Testify(zero.Add(b.now), began, s) != liveness.Unsure {
		t.Errorf("it would wait for only %v more, or testifies already", left)
	}
	if b.wait(left); b.machine.Testify(zero.Add(b.now), began, s) != liveness.Failed {
		t.Error("it does not testify, though it has run for the whole wait")
	}
}
