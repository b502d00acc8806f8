package liveness_test

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/tier"
)

// Every relay of a slow portal is asked about, and most of them still bring clients.
func TestAnOverloadedPortalChecksLessAndVouchesForTheBlockedFirst(t *testing.T) {
	const lasts = 30 * s
	b := newBench(t, 1000, sibling)
	blocked, inUse, began := b.relays[:100], b.relays[100:], b.now
	for at := 100 * ms; at < lasts; at += 3 * s {
		for _, r := range inUse {
			b.at(began+at, func() { b.step(liveness.Brought{Relay: r.key}) })
		}
	}
	b.crowded, b.dials = true, 0
	if b.wait(lasts, b.relays...); b.dials > 400*int(lasts/s) {
		t.Errorf("%d handshakes in %v", b.dials, lasts)
	}
	for within, relays := range map[time.Duration][]*host{4 * s: blocked, lasts: inUse} { // Those may be blocked for some of their users.
		for _, r := range relays {
			if !r.provesBlock(began, began+within) {
				t.Fatalf("some users have no evidence from the first %v", within)
			}
		}
	}
	b.noneLost()
}

// Bug 1403: every relay that was asked about had its handshakes, whatever they cost.
func TestAStarvedPortalKeepsToItsBudgetAndFinishesEachTurn(t *testing.T) {
	const lasts = 100 * s
	b := newBench(t, 120, sibling)
	b.crowded, b.cores = true, 0.06
	b.wait(20 * s)
	b.dials = 0
	if b.wait(lasts, b.relays...); b.dials > 14*int(lasts/s) { // a third of its processor time
		t.Errorf("%d handshakes in %v", b.dials, lasts)
	}
	for i, r := range b.relays {
		if !slices.ContainsFunc(r.facts, func(k fact.Claim) bool { return k.Heard.Sub(k.Since) >= timing.Steady }) {
			t.Fatalf("relay %d has had no steady run", i)
		}
		if slices.ContainsFunc(r.facts, func(k fact.Claim) bool { return k.State != fact.Serving }) {
			t.Fatalf("relay %d was called unsure while it waited, so its people's 5 s begin again", i)
		}
	}
	b.crowded = false
	began := b.now + 2*s
	b.wait(6*s, b.relays...)
	for i, r := range b.relays {
		if !r.provesBlock(began, b.now) {
			t.Fatalf("relay %d still waits, 6 s after the shortage", i)
		}
	}
	b.noneLost()
}

func TestAStarvedPortalFindsTheDeadInTurn(t *testing.T) {
	b := newBench(t, 120, sibling)
	b.crowded, b.cores = true, 0.06
	b.wait(20 * s)
	for _, r := range b.relays[:24] {
		r.dies = b.now
	}
	b.wait(time.Minute, b.relays[12:60]...)
	for i, r := range b.relays {
		if dead := r.dies != never; dead != (r.verdict == liveness.Gone) {
			t.Errorf("relay %d died at %v, and is %v", i, r.dies, r.verdict)
		}
	}
}

func TestARelayThatDiesWhileItWaitsItsTurnIsFound(t *testing.T) {
	b := newBench(t, 40, sibling)
	r := b.relays[0]
	b.crowded = true
	b.wait(s, r)
	b.step(liveness.Brought{Relay: r.key})
	b.wait(s, r)
	r.dies = b.now
	b.loses(r, liveness.Gone, s, 8*s)
}

// After a restart that is every relay, and each is waiting for the portal's processors.
func TestRelaysThatHaveYetToRegisterAreNotDialled(t *testing.T) {
	b := newBench(t, 500, sibling)
	for _, r := range b.relays {
		b.step(liveness.Registration{Relay: r.key, Entry: liveness.Withheld})
	}
	b.dials = 0
	if b.wait(10 * s); b.dials > len(b.relays)/5 {
		t.Errorf("%d handshakes", b.dials)
	}
}

// Bug 2782: after two restarts a run had to be longer than a turn, so the trial went on while the relay served.
func TestATurnIsLongEnoughToEndATrial(t *testing.T) {
	b := newBench(t, 20, sibling)
	r := b.relays[19]
	restart := func() {
		b.stop(r)
		b.wait(s, b.relays...)
		r.dies, r.refuses = never, false
		b.attach(r)
	}
	b.cores = 0.02
	b.wait(time.Minute)
	for range 2 {
		b.wait(3*s, b.relays...)
		restart()
	}
	b.crowded = true
	b.wait(150*s, b.relays...)
	b.noneLost()
	b.crowded = false
	b.wait(4*s, b.relays...)
	restart()
	b.wait(20*s, b.relays...)
	b.noneLost()
}

func TestNoFaultOfACrowdedPortalCostsARelay(t *testing.T) {
	tier.Slow(t)
	for name, f := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(6) {
				w := newSim(seed, "")
				over := f(w)
				w.cores = []float64{0.02, 0.06, 0.2}[seed%3]
				w.at(w.between(0, over), func() { w.crowded = true })
				calm := over + w.between(0, 60*s)
				w.at(calm, func() { w.crowded = false })
				w.kill(0.05, w.between(faultAt, over+1))
				w.end = calm + 20*s
				w.complainAllAlong()
				w.run()
				for i, r := range w.relays {
					if r.gone < r.dies || r.dies != never && r.gone == never {
						t.Errorf("seed %d: relay %d died at %v, and was found %v at %v", seed, i, r.dies, r.verdict, r.gone)
					}
				}
			}
		})
	}
}

func TestAPortalIsStrainedByAShortageAndNotByABurstOrAPause(t *testing.T) {
	b := newBench(t, 20, sibling)
	strainedAfter := func(d time.Duration, crowded bool) bool {
		b.crowded = crowded
		b.wait(d)
		return b.machine.Strained()
	}
	if strainedAfter(2*s, true) || strainedAfter(30*s, false) {
		t.Error("a burst strained it")
	}
	if !strainedAfter(3*s, true) || !strainedAfter(time.Minute, true) || !strainedAfter(2*s, false) {
		t.Error("a shortage did not, or a lull ended it")
	}
	if strainedAfter(8*s, false) {
		t.Error("it outlasted the shortage")
	}
	b.machine.Step(zero.Add(b.now+time.Hour), liveness.Tick{})
	if b.machine.Strained() {
		t.Error("a pause strained it")
	}
}

func TestAStrainedPortalNamesTheRelaysForWhichItCannotVouch(t *testing.T) {
	b := newBench(t, 120, sibling)
	b.crowded, b.cores = true, 0.02
	b.wait(20 * s)
	asked, began := b.relays[:40], b.now+4*s
	b.wait(8*s, asked...)
	neglected := 0
	for i, r := range b.relays {
		switch is := b.machine.Neglects(r.key); {
		case is && i >= len(asked):
			t.Errorf("relay %d is named, though nobody has asked", i)
		case is:
			neglected++
		case i < len(asked) && !r.provesBlock(began, b.now):
			t.Errorf("relay %d is not named, though its people have no evidence", i)
		}
	}
	if neglected == 0 || neglected == len(asked) {
		t.Errorf("%d are neglected, so the test shows nothing", neglected)
	}
}
