package liveness_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/timing"
)

const bound = timing.SilenceBound

func TestEveryDeathIsReportedAndCostsNoVoucher(t *testing.T) {
	for _, c := range []struct {
		with            company
		relays, dead    int
		refuses         bool // the machine stays up
		soonest, latest time.Duration
	}{
		{sibling, 20, 1, false, s, 5100 * ms},
		{sibling, 20, 10, false, s, 5500 * ms},
		{sibling, 2500, 500, false, s, 5500 * ms},
		{standby, 1, 1, false, s, 5100 * ms},
		{lone, 20, 1, true, s, 1200 * ms},
		// The portal may only have lost its path.
		{lone, 6, 1, false, 19 * s, 22 * s},
		{lone, 1, 1, true, 19 * s, 22 * s},
		{siblingDown, 6, 1, false, 29 * s, 32 * s},
		{siblingDown, 1, 1, true, 29 * s, 32 * s},
		{sibling, 4, 4, false, 29 * s, 33 * s},
		// Nothing shows that any of its paths works.
		{lone, 1, 1, false, bound, bound + 3*s},
		{siblingDown, 1, 1, false, bound, bound + 3*s},
		{standby, 4, 4, false, bound, bound + 3*s},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			b := newBench(t, c.relays, c.with)
			for _, r := range b.relays[:c.dead] {
				if r.dies = b.now; c.refuses {
					b.stop(r)
				}
			}
			b.loses(b.relays[0], liveness.Gone, c.soonest, c.latest)
		})
	}
}

func TestLostPathsCostNoRelay(t *testing.T) {
	for _, c := range []struct {
		with         company
		relays, lost int
		refuses      bool // a firewall rejects the portal's connections
		lasts        time.Duration
	}{
		{siblingDown, 3, 3, false, bound - 10*s},
		{siblingDown, 4, 4, false, bound - 10*s},
		{siblingDown, 40, 40, false, bound - 10*s},
		{siblingDown, 40, 39, false, bound - 10*s}, // The one may be the censor's.
		{lone, 12, 11, true, bound - 10*s},
		{sibling, 40, 40, false, bound - 10*s},
		{sibling, 40, 1, false, 25 * s}, // By then it would have failed over.
		{sibling, 40, 20, false, 25 * s},
		{sibling, 40, 36, false, 25 * s},
		{siblingDown, 12, 6, true, 25 * s},
		{lone, 8, 4, false, 15 * s},
		{lone, 8, 4, true, 15 * s},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			b := newBench(t, c.relays, c.with)
			for _, r := range b.relays[:c.lost] {
				r.refuses = c.refuses
			}
			began := b.now
			b.cutOff(c.lasts, b.relays[:c.lost]...)
			b.wait(c.lasts, b.relays[0])
			b.noEvidence(b.relays[0], began)
			b.wait(time.Minute, b.relays[0])
			b.noneLost()
		})
	}
}

// Limit 47. These runs look just like deaths in TestEveryDeathIsReportedAndCostsNoVoucher.
func TestALongCutCostsOnlyTheRelaysBehindIt(t *testing.T) {
	for with, after := range map[company]time.Duration{lone: 19 * s, siblingDown: 29 * s, sibling: 29 * s} {
		t.Run(string(with), func(t *testing.T) {
			b := newBench(t, 8, with)
			b.cutOff(45*s, b.relays[:4]...)
			b.loses(b.relays[0], liveness.Gone, after, 44*s)
			b.wait(10 * s)
			for i, r := range b.relays {
				if i >= 4 && r.gone != never || b.machine.State(r.key) != liveness.Serving {
					t.Errorf("relay %d was lost at %v, and is now %v", i, r.gone, b.machine.State(r.key))
				}
			}
		})
	}
}

func TestNoRelayIsReplacedAsALongPartitionHeals(t *testing.T) {
	b := newBench(t, 6, sibling)
	b.cutOff(70*s, b.relays[3:]...)
	b.cutOff(90*s, b.relays[1:3]...)
	b.sever(never, b.relays[0])
	b.wait(95*s, b.relays[:2]...)
	b.noneLost()
	if b.loses(b.relays[0], liveness.Gone, 0, 15*s); b.relays[1].gone != never {
		t.Error("one that came back 20 s after the first was replaced")
	}
}

func TestBlipsCostNoRelayAndNoVoucher(t *testing.T) {
	b := newBench(t, 40, sibling)
	for range 200 {
		began, victims := b.now, b.some(b.relays, 0.2)
		b.sever(900*ms, victims...)
		b.sibling = func(*host) liveness.Outcome { return liveness.Failed }
		b.wait(b.between(0, 900*ms))
		b.wait(4*s, victims...)
		for _, r := range victims {
			if r.provesBlock(began, began+900*ms) {
				t.Fatalf("the blip at %v counts as a block", began)
			}
		}
	}
	b.noneLost()
}

func TestARelayThatDoesNotServeIsGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*bench, *host)
		after time.Duration
	}{
		"its port drops packets": {func(_ *bench, r *host) { r.flooded = true }, timing.GiveUp},
		"its port refuses":       {func(_ *bench, r *host) { r.refuses = true }, timing.GiveUp},
		"it cannot attach":       {func(b *bench, r *host) { b.leave(r)() }, 30 * s},
		"it never registers":     {func(b *bench, r *host) { b.step(liveness.Registration{Relay: r.key, Entry: liveness.Missing}) }, timing.GiveUp},

		// These faults are the portal's, so only the bound ends them.
		"its grant is withheld": {func(b *bench, r *host) { b.step(liveness.Registration{Relay: r.key, Entry: liveness.Withheld}) }, bound},
		"the ingress is shut":   {func(b *bench, r *host) { b.ingressShut = true; b.leave(r)() }, bound},
	} {
		for with, relays := range map[company]int{lone: 2, siblingDown: 20, standby: 1, sibling: 20} {
			t.Run(name+"/"+string(with), func(t *testing.T) {
				b := newBench(t, relays, with)
				c.fault(b, b.relays[0])
				b.loses(b.relays[0], liveness.GivenUp, c.after-s, c.after+12*s)
			})
		}
	}
}

func TestARelayThatWasCutOffHasTimeToAttach(t *testing.T) {
	b := newBench(t, 6, lone)
	r := b.relays[0]
	b.leave(r)()
	b.sever(24*s, r)
	b.cutOff(24*s, b.relays[1:]...)
	b.loses(r, liveness.GivenUp, (24+25)*s, (24+35)*s)
}

func TestARelayHasTimeToFindAPortalThatHasJustStarted(t *testing.T) {
	b := newBench(t, 6, sibling)
	b.machine = liveness.New(b.Rand)
	b.relays[0].dies = b.now // Without the time it answers nobody.
	for i, r := range b.relays {
		if b.list(i); i > 0 {
			b.attach(r)
		}
	}
	b.loses(b.relays[0], liveness.Gone, 10*s, 13*s)
}

func TestARelayAtASiblingIsKeptUntilItDies(t *testing.T) {
	b := newBench(t, 5, sibling)
	r := b.relays[0]
	b.sever(never, r)
	b.sibling = func(*host) liveness.Outcome { return liveness.Elsewhere }
	b.wait(3*time.Minute, r)
	b.noneLost()
	r.dies, b.sibling = b.now, b.soundSibling
	b.loses(r, liveness.Gone, 0, 5*s)
}

// Limit 49. A flood that lets no handshake through looks like a port that is shut.
func TestOnlyAFloodThatStopsNearlyEveryHandshakeEarnsASuccessor(t *testing.T) {
	b := newBench(t, 20, sibling)
	r := b.relays[0]
	for range 100 {
		r.flooded = true
		b.wait(2*s, r)
		r.flooded = false
		b.wait(timing.Beat + step)
	}
	b.noneLost()
	r.flooded = true
	b.loses(r, liveness.GivenUp, timing.GiveUp, timing.GiveUp+5*s)
}

// However a relay mixes service and outages, its users get evidence or a successor.
func TestNoRelayHoldsItsUsersByServingInBursts(t *testing.T) {
	outages := map[string]func(*bench, *host, bool){
		"drops":   func(_ *bench, r *host, down bool) { r.flooded = down },
		"refuses": func(_ *bench, r *host, down bool) { r.refuses = down },
		"detaches": func(b *bench, r *host, down bool) {
			if b.leave(r)(); !down {
				b.attach(r)
			}
		},
	}
	for name, set := range outages {
		for _, up := range []time.Duration{100 * ms, 500 * ms, 2 * s, 4 * s, 9 * s} {
			for _, down := range []time.Duration{300 * ms, 2400 * ms, 2600 * ms, 5 * s, 15 * s} {
				b := newBench(t, 8, sibling)
				r, began := b.relays[0], b.now
				b.keepAsking(r, began)
				for at := began; at < began+timing.Minute; at += up + down {
					b.at(at, func() { set(b, r, true) })
					b.at(at+down, func() { set(b, r, false) })
				}
				b.wait(45 * s)
				var longest time.Duration
				for _, k := range r.facts {
					longest = max(longest, k.Heard.Sub(k.Since)-k.Gap)
				}
				if r.gone == never && longest < 4*s {
					t.Errorf("it %s for %v after each %v: no verdict, and evidence for only %v", name, down, up, longest)
				}
			}
		}
	}
}

func TestAClosedPortLeavesTheReserve(t *testing.T) {
	b := newBench(t, 40, siblingDown)
	for i, r := range b.relays {
		r.reserve, r.flooded = true, true // The portal can make no connection.
		b.list(i)
	}
	b.wait(2 * time.Minute)
	b.noneLost()
	for _, r := range b.relays[1:] {
		r.flooded = false
	}
	b.wait(20 * s)
	if r := b.relays[0]; r.verdict != liveness.Closed {
		t.Errorf("the one that stayed shut is %v", r.verdict)
	}
	b.relays[0].gone = never
	b.noneLost()
}

func TestAFarCouncilDoesNotStopVerdicts(t *testing.T) {
	b := newBench(t, 40, sibling)
	for _, m := range b.council {
		m.rtt = 2500 * ms
	}
	b.relays[0].dies = b.now
	b.loses(b.relays[0], liveness.Gone, s, 23*s)
}

func TestAPortalThatCannotTellSaysSo(t *testing.T) {
	b := newBench(t, 5, standby)
	b.cutOff(20*s, b.relays...)
	if b.wait(8*s, b.relays[0]); !b.machine.Stalled() {
		t.Error("it does not say that it has stalled")
	}
	testimony := func() liveness.Outcome {
		b.step(liveness.Onlooking{})
		b.wait(s)
		return b.machine.Testify(zero.Add(b.now), zero.Add(b.now-s), s)
	}
	for range 30 {
		if testimony() != liveness.Unsure {
			t.Fatalf("at %v it is an onlooker, though others' paths may not have healed", b.now)
		}
	}
	if b.wait(10 * s); b.machine.Stalled() || testimony() != liveness.Failed {
		t.Error("it has not recovered")
	}
	b.noneLost()
}

func TestAStarvedPortalStillDecides(t *testing.T) {
	for name, c := range map[string]struct {
		stops  func(turn int) time.Duration // between two moments on a processor
		within time.Duration
	}{
		"always late": {func(int) time.Duration { return 300 * ms }, 15 * s},
		"very late":   {func(int) time.Duration { return 1200 * ms }, 35 * s},
		"and paused":  {func(turn int) time.Duration { return s + time.Duration(turn%5/4)*1500*ms }, 35 * s},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 60, sibling)
			for turn, at := 0, b.now; at < b.now+time.Minute; turn, at = turn+1, at+c.stops(turn)+25*ms {
				b.at(at, func() { b.pausedUntil = at + c.stops(turn) })
			}
			dead := b.relays[0]
			dead.dies = b.now
			b.keepAsking(b.relays[1], b.now)
			b.loses(dead, liveness.Gone, s, c.within)
			t.Log(dead.gone - dead.dies)
			b.wait(time.Minute)
			dead.gone = never
			b.noneLost()
		})
	}
}

// Each control answers only in the round after its own.
func TestALateAnswerCountsForNoRound(t *testing.T) {
	for planted, decides := range map[flaw]bool{"": false, staleAnswers: true} {
		b := newBench(t, 10, standby)
		b.flaw, b.relays[0].dies = planted, b.now
		for _, r := range b.relays {
			r.rtt = 1500 * ms
		}
		if b.wait(time.Minute, b.relays[0]); (b.relays[0].gone != never) != decides {
			t.Errorf("with the flaw %q, the verdict came at %v", planted, b.relays[0].gone)
		}
	}
}

// It could otherwise serve its probation by attaching for a moment now and then, and be drawn as a successor.
func TestARelayThatOnlyShakesHandsLeavesTheReserve(t *testing.T) {
	b := newBench(t, 20, sibling)
	r := b.relays[0]
	r.reserve = true
	b.list(0)
	b.leave(r)()
	b.loses(r, liveness.Closed, timing.Settle, 13*s)
}

// Bug 4416: it serves steadily between them, so they do not add up, whoever asks.
func TestNoRelayIsGivenUpForOutagesFarApart(t *testing.T) {
	for name, c := range map[string]struct{ refuses, ragged, asked bool }{
		"all three":         {true, true, true},
		"it never refuses":  {false, true, true},
		"it recovers fully": {true, false, true},
		"nobody asks":       {true, true, false},
	} {
		b := newBench(t, 8, sibling)
		r := b.relays[0]
		b.wait(2*s, r)
		for i := range 5 {
			r.refuses, r.flooded = c.refuses && i == 0, true
			b.wait(4*s, r)
			r.refuses, r.flooded = false, false
			b.wait(2*s, r)
			r.flooded = c.ragged
			b.wait(1900*ms, r)
			r.flooded = false
			if c.asked {
				b.wait(14*s, r)
			} else {
				b.wait(14 * s)
			}
		}
		if r.gone != never {
			t.Errorf("%s: it was given up", name)
		}
	}
}

// Its handshakes are slow, and none is missed. A hostile client does the asking.
func TestAFarRelayThatAttachesAgainNowAndThenIsKept(t *testing.T) {
	for _, rtt := range []time.Duration{400 * ms, 600 * ms} {
		b := newBench(t, 20, sibling)
		r := b.relays[0]
		r.rtt = rtt
		b.wait(3*time.Minute, r)
		for range 4 {
			b.leave(r)()
			b.sever(s, r)
			b.wait(s, r)
			b.attach(r)
			b.wait(18*s, r)
		}
		b.noneLost()
	}
}
