package liveness_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/timing"
)

// standStill has r answer nobody for a while from now, and keep its uplink. Then it reads the ping that was waiting.
func (b *bench) standStill(r *host, lasts time.Duration) {
	r.dies = b.now
	b.at(b.now+lasts, func() {
		r.dies, r.pong = never, 0
		ping := liveness.Question{Kind: liveness.Ping, Relay: r.key, At: zero.Add(b.now - lasts)}
		b.step(liveness.Answer{Question: ping, Outcome: liveness.Passed})
	})
}

func TestARelayThatStandsStillForAMomentIsKept(t *testing.T) {
	for _, with := range []company{sibling, standby, siblingDown, lone} {
		for _, lasts := range []time.Duration{2 * s, 3 * s, timing.Settle - step} {
			for _, watched := range []int{0, 1} {
				t.Run(fmt.Sprintf("%s/%v/%d watched", with, lasts, watched), func(t *testing.T) {
					b := newBench(t, 20, with)
					b.wait(2*s, b.relays[:watched]...)
					b.standStill(b.relays[0], lasts)
					b.step(liveness.Owes{Relay: b.relays[0].key, Since: zero.Add(b.now)})
					b.wait(time.Minute, b.relays[:watched]...)
					b.noneLost()
				})
			}
		}
	}
}

func TestOnlyMereSilenceIsGivenTimeToPass(t *testing.T) {
	for name, c := range map[string]struct {
		sign            func(*bench, *host)
		soonest, latest time.Duration
	}{
		"its port refuses": {func(_ *bench, r *host) { r.refuses = true }, s, 1700 * ms},
		"its uplink ends":  {func(b *bench, r *host) { b.leave(r)() }, s, 1700 * ms},
		"there is no sign": {func(*bench, *host) {}, timing.Settle, timing.Settle + 2*step},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 20, sibling)
			b.relays[0].dies = b.now
			c.sign(b, b.relays[0])
			b.loses(b.relays[0], liveness.Gone, c.soonest, c.latest)
		})
	}
}

// stutter has r stand still again and again from now, and serve in between.
func (b *bench) stutter(r *host, up, down, lasts time.Duration) {
	for at := b.now; at < b.now+lasts; at += up + down {
		b.at(at, func() { b.standStill(r, down) })
	}
}

// Limits 44 and 49. A relay that is short of processors looks just like one that holds its users on purpose.
func TestARelayThatStandsStillAgainAndAgainIsKeptOnlyUntilTheBound(t *testing.T) {
	for _, up := range []time.Duration{ms, 100 * ms, 500 * ms, 2 * s, 4 * s, 9 * s} {
		for _, down := range []time.Duration{2 * s, 3 * s, 4 * s, timing.Settle - step} {
			t.Run(fmt.Sprintf("for %v after each %v", down, up), func(t *testing.T) {
				b := newBench(t, 8, sibling)
				r, began := b.relays[0], b.now
				b.stutter(r, up, down, timing.DoubtBound)
				b.wait(45*s, r)
				var longest time.Duration
				for _, k := range r.facts {
					longest = max(longest, k.Heard.Sub(k.Since)-k.Gap)
				}
				b.wait(bound-45*s, r)
				b.noneLost()
				b.wait(45*s, r)
				t.Logf("%v after %v, with evidence for %v", r.verdict, r.gone-began, longest)
				if r.gone == never && longest < 4*s {
					t.Error("its users have neither a verdict nor evidence")
				}
			})
		}
	}
}

func TestARelayWhoseHandshakesQueueIsKept(t *testing.T) {
	b := newBench(t, 8, sibling)
	r := b.relays[0]
	r.flooded = true
	for range bound / (10 * s) {
		b.wait(10*s, r)
		dial := liveness.Question{Kind: liveness.Dial, Relay: r.key, At: zero.Add(b.now - 3*s)}
		b.step(liveness.Answer{Question: dial, Outcome: liveness.Passed})
	}
	b.noneLost()
}

func TestARelayThatGrowsSlowerIsKept(t *testing.T) {
	for _, with := range []company{sibling, standby, siblingDown, lone} {
		t.Run(string(with), func(t *testing.T) {
			b := newBench(t, 8, with)
			for _, down := range []time.Duration{2 * s, 6 * s, 18 * s, 2 * s, 18 * s, 18 * s, 9 * s} {
				b.standStill(b.relays[0], down)
				b.wait(down+s, b.relays[0])
			}
			b.wait(time.Minute, b.relays[0])
			b.noneLost()
		})
	}
}

func TestASlowRelayThatDiesIsFoundGone(t *testing.T) {
	for name, c := range map[string]struct {
		stalls       []time.Duration
		well, latest time.Duration
		refuses      bool
	}{
		"in silence":          {[]time.Duration{2 * s}, s, 8500 * ms, false},
		"after long stalls":   {[]time.Duration{4 * s, 15 * s, 25 * s}, s, 35 * s, false},
		"with a sign":         {[]time.Duration{4 * s, 15 * s}, s, timing.Settle, true},
		"once it is well too": {[]time.Duration{4 * s, 15 * s}, timing.GiveUp + s, 5500 * ms, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 8, sibling)
			r := b.relays[0]
			for _, down := range c.stalls {
				b.standStill(r, down)
				b.wait(down+s, r)
			}
			b.wait(c.well, r)
			if r.dies = b.now; c.refuses {
				b.stop(r)
			}
			b.loses(r, liveness.Gone, s, c.latest)
			t.Log(r.gone - r.dies)
		})
	}
}
