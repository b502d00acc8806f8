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

// It stops just as a ping arrives, so the portal hears nothing for a round trip more than that lasts.
func TestAFarRelayThatStandsStillForAMomentIsKept(t *testing.T) {
	b := newBench(t, 20, sibling)
	r := b.relays[0]
	r.rtt = 300 * ms
	b.wait(5*s, r)
	b.wait(timing.WatchLife + s)
	b.standStill(r, timing.Settle-100*ms+r.rtt)
	b.step(liveness.Owes{Relay: r.key, Since: zero.Add(b.now)})
	b.wait(time.Minute, r)
	b.noneLost()
}

// Its uplink says nothing until TCP next repeats the ping, which is too late.
func TestARelayWhoseLineIsDownForAMomentIsKept(t *testing.T) {
	for _, rtt := range []time.Duration{40 * ms, 200 * ms} {
		for lasts := 3 * s; lasts <= timing.Settle-2*step; lasts += 100 * ms {
			b := newBench(t, 20, sibling)
			r := b.relays[0]
			r.rtt = rtt
			b.wait(2*s, r)
			b.wait(timing.WatchLife + s)
			b.sibling = func(*host) liveness.Outcome { return liveness.Failed }
			b.sever(lasts, r)
			if b.wait(20*s, r); r.gone != never {
				t.Errorf("with a round trip of %v, an outage of %v has cost the relay", rtt, lasts)
			}
		}
	}
}

// The ping has reached it, so the outage begins after the silence that the portal counts.
func TestAFarRelayWhoseLineLosesAnAnswerIsKept(t *testing.T) {
	for _, rtt := range []time.Duration{300 * ms, 600 * ms} {
		b := newBench(t, 20, sibling)
		r := b.relays[0]
		r.rtt = rtt
		b.wait(2*s, r)
		b.wait(timing.WatchLife + s)
		b.sibling = func(*host) liveness.Outcome { return liveness.Failed }
		from := b.now + rtt/2
		r.cut = func(at time.Duration, _ bool) bool { return at >= from && at < from+timing.Settle-2*step }
		b.step(liveness.Owes{Relay: r.key, Since: zero.Add(b.now)})
		if b.wait(20 * s); r.gone != never {
			t.Errorf("with a round trip of %v, a short outage has cost the relay", rtt)
		}
	}
}

// A few are found by the pings that went with their clients' traffic. Nobody has asked about any.
func TestIdleRelaysAreFoundWithTheBusyOnes(t *testing.T) {
	b := newBench(t, 300, sibling)
	for range 100 { // A bad line must not use up the pings for that.
		b.standStill(b.relays[299], 500*ms)
		b.step(liveness.Owes{Relay: b.relays[299].key, Since: zero.Add(b.now)})
		b.wait(600 * ms)
	}
	died := b.now
	for i, r := range b.relays[:30] {
		if r.dies = died; i < 15 {
			b.step(liveness.Owes{Relay: r.key, Since: zero.Add(died)})
		}
	}
	b.wait(timing.Settle + 300*ms)
	for i, r := range b.relays {
		if (r.gone != never) != (i < 30) || r.gone < died+timing.Settle {
			t.Errorf("relay %d was found %v after %v", i, r.verdict, r.gone-died)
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

func TestNoRelayHoldsItsUsersByStandingStillAgainAndAgain(t *testing.T) {
	for _, up := range []time.Duration{ms, 100 * ms, 500 * ms, 2 * s, 4 * s, 9 * s} {
		for _, down := range []time.Duration{2 * s, 3 * s, 4 * s, timing.Settle - step} {
			b := newBench(t, 8, sibling)
			r, began := b.relays[0], b.now
			b.keepAsking(r, began)
			for at := began; at < began+timing.Minute; at += up + down {
				b.at(at, func() { b.standStill(r, down) })
			}
			b.wait(45 * s)
			var longest time.Duration
			for _, k := range r.facts {
				longest = max(longest, k.Heard.Sub(k.Since)-k.Gap)
			}
			t.Logf("still for %v after each %v: %v after %v, with evidence for %v", down, up, r.verdict, r.gone-began, longest)
			if r.gone == never && longest < 4*s {
				t.Error("its users have neither a verdict nor evidence")
			}
		}
	}
}
