package liveness_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/tier"
)

// A gang is hostile relays, added to the honest ones of a simulation.
type gang struct {
	honest, hostile    int
	widePrefixes       int // that the hostile ones are in; zero if each has its own
	honestWidePrefixes int // likewise
}

func (g gang) String() string {
	return fmt.Sprintf("%d in %d wide prefixes beside %d in %d", g.hostile, g.widePrefixes, g.honest, g.honestWidePrefixes)
}

// populate gives a new simulation its number of honest relays.
func (g gang) populate(w *sim) {
	w.relays = w.relays[:min(len(w.relays), g.honest)]
	for len(w.relays) < g.honest {
		r := *w.relays[0]
		r.rtt = w.between(20*ms, 280*ms)
		w.relays = append(w.relays, &r)
		w.at(w.between(0, 600*ms), func() { w.attach(&r) })
	}
	for i, r := range w.relays {
		if g.honestWidePrefixes > 0 {
			r.network = 1000 + i%g.honestWidePrefixes
		}
	}
}

// join adds the hostile relays. Faults that were set up before do not touch them.
func (g gang) join(w *sim, answerAfter time.Duration) {
	for i := range g.hostile {
		r := &host{dies: never, gone: never, hostile: true, answerAfter: answerAfter}
		if g.widePrefixes > 0 {
			r.network = 1 + i%g.widePrefixes
		}
		w.relays = append(w.relays, r)
	}
}

func TestHostileControlsCannotStopADecision(t *testing.T) {
	tier.Slow(t)
	for _, c := range []struct {
		gang
		median, worst time.Duration
	}{
		{gang{honest: 10, hostile: 5}, 7 * s, 8 * s},
		{gang{honest: 10, hostile: 8}, 7 * s, 8 * s},
		{gang{honest: 32, hostile: 29}, 6 * s, 8 * s},
		{gang{honest: 200, hostile: 100}, 5 * s, 8 * s},
		{gang{honest: 200, hostile: 100, honestWidePrefixes: 4}, 5 * s, 8 * s},
		{gang{honest: 200, hostile: 160}, 7 * s, 30 * s},
		{gang{honest: 30, hostile: 120, widePrefixes: 2}, 8 * s, 9 * s},
	} {
		t.Run(c.String(), func(t *testing.T) {
			t.Parallel()
			// The first only drags each round out, and the second makes it fail.
			for _, answerAfter := range []time.Duration{1900 * ms, 2500 * ms} {
				var took []time.Duration
				for seed := range seeds() {
					w := newSim(seed, "")
					c.populate(w)
					c.join(w, answerAfter)
					w.relays[0].dies, w.end = faultAt, faultAt+c.worst
					w.complainOfTheDead(1)
					w.run()
					if w.relays[0].gone == never {
						t.Fatalf("answers after %v, seed %d: no decision in %v", answerAfter, seed, c.worst)
					}
					// The rows at the floor may add nothing to the least that is safe: silence counts
					// from when an answer was due, and ends with the last call's. The rest get no allowance.
					var trips time.Duration
					if c.median == timing.Settle {
						trips = 2*(w.relays[0].rtt+step-1).Truncate(step) - step
					}
					took = append(took, w.relays[0].gone-faultAt-trips)
				}
				slices.Sort(took)
				median := took[len(took)/2]
				t.Logf("answers after %v: median %v, worst %v", answerAfter, median.Round(ms), took[len(took)-1].Round(ms))
				if median > c.median {
					t.Errorf("the median is over %v", c.median)
				}
			}
		})
	}
}

// The hostile relays answer at once, to make a portal in trouble think itself well.
// A cut at the ingress alone is left out: if the hostile ones are still heard,
// nothing tells it from the death of the others.
func TestHostileControlsCannotHurryADecision(t *testing.T) {
	tier.Slow(t)
	for _, g := range []gang{{honest: 20, hostile: 10}, {honest: 30, hostile: 20}, {honest: 100, hostile: 50}} {
		for _, name := range []string{
			"the portal is cut off",
			"its site is cut off, with some relays and members",
			"no new connection can be made, while some relays move",
			"the portal pauses again and again",
			"the portal's link is slow and lossy",
			"the portal's link fills and queues, while some relays move",
			"the portal is swamped",
		} {
			t.Run(fmt.Sprint(g, "/", name), func(t *testing.T) {
				t.Parallel()
				for seed := range seeds() {
					for _, complaints := range []bool{false, true} {
						w := newSim(seed, "")
						g.populate(w)
						w.end = faults[name](w) + 20*s
						if complaints {
							w.complainAllAlong()
						}
						g.join(w, ms)
						w.run()
						if i := slices.IndexFunc(w.relays, func(r *host) bool { return r.gone != never }); i >= 0 {
							t.Errorf("seed %d: relay %d was well, and was found %v at %v", seed, i, w.relays[i].verdict, w.relays[i].gone)
						}
					}
				}
			})
		}
	}
}

// In this world a relay that has left takes just over DialTimeout for each handshake, and the hostile controls vouch for the portal.
func TestAHandshakeOnASlowLinkIsNotCutShort(t *testing.T) {
	w, g := newSim(322, ""), gang{honest: 30, hostile: 20}
	g.populate(w)
	w.end = faults["the portal's link fills and queues, while some relays move"](w) + 20*s
	w.complainAllAlong()
	g.join(w, ms)
	w.run()
	if i := slices.IndexFunc(w.relays, func(r *host) bool { return r.gone != never }); i >= 0 {
		t.Errorf("relay %d was well, and was found %v at %v", i, w.relays[i].verdict, w.relays[i].gone)
	}
}
