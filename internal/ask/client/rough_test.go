package client_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/timing"
)

// leavesOnARoughLine reports whether someone on a slow, lossy line, who restarts the app every 30 s, leaves a blocked relay in time.
func leavesOnARoughLine(seed uint64, limit time.Duration) bool {
	w := newWorld(seed)
	w.rtt, w.loss = 1200*time.Millisecond, 0.15
	w.addLifeline(works)
	w.set(w.know(kinds.TCP), blocked)
	for w.paid == 0 && w.now.Sub(epoch) < limit {
		w.launch()
		w.run(30 * time.Second)
	}
	return w.paid > 0
}

func TestABlockedRelayIsLeftWithinAMinuteOnARoughLine(t *testing.T) {
	knownbug.Open(t, 410, "stayed for a minute")
	for seed := range uint64(3000) {
		if !leavesOnARoughLine(seed, time.Minute) {
			t.Fatalf("seed %d stayed for a minute", seed)
		}
	}
}

// Only the time between the council's answers counts as doubt, and each launch loses some.
func TestRestartsOnARoughLineTrapNobody(t *testing.T) {
	for seed := range uint64(30) {
		if !leavesOnARoughLine(seed, timing.DoubtBound+2*time.Minute) {
			t.Errorf("seed %d stayed after doubt should have ended", seed)
		}
	}
}

// A lossy line cuts connections short by itself, and its controls are seldom steady.
func TestARelayThatSeemedFrozenIsLeftWithinAMinuteOfItsBlock(t *testing.T) {
	for seed := range uint64(seeds() / 5) {
		w := newWorld(seed)
		w.rtt = 250*time.Millisecond + w.upTo(500*time.Millisecond)
		w.addLifeline(works)
		r := w.know(pick(w, kinds.TCP, kinds.UDP))
		w.set(r, freezes)
		w.launch()
		w.within(time.Minute, func() bool { return r.cuts > 1 })
		w.loss = 0.1
		w.set(r, blocked)
		if !w.within(time.Minute, func() bool { return w.paid > 0 }) {
			t.Errorf("seed %d stays: %s", seed, w.lastEvidence())
		}
	}
}

// Bug 3221. The block falls between a dial's connection and its handshake.
func TestAnAnswerJustBeforeABlockHoldsNobodyOnALossyLine(t *testing.T) {
	for seed := range uint64(seeds() / 5) {
		w := newWorld(seed)
		w.rtt = 250*time.Millisecond + w.upTo(500*time.Millisecond)
		w.addLifeline(works)
		r := w.know(kinds.TCP)
		w.set(r, freezes)
		w.launch()
		w.within(time.Minute, func() bool { return r.cuts > 1 })
		w.run(w.rtt + w.rtt/4)
		w.loss = 0.1
		w.set(r, blocked)
		if !w.within(time.Minute, func() bool { return w.paid > 0 }) {
			t.Errorf("seed %d stays: %s", seed, w.lastEvidence())
		}
	}
}
