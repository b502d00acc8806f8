package client_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/tier"
)

// paidAtStarvedRelays counts the worlds in which the client pays while its relay runs only in bursts, for 30 s, and says so to its portal.
func paidAtStarvedRelays(worlds int, losesPackets, saysItDrops bool) (paid int) {
	for seed := range uint64(worlds) {
		w := newWorld(seed)
		w.rtt = 50*time.Millisecond + w.upTo(300*time.Millisecond)
		w.addLifeline(works)
		r := w.know(pick(w, kinds.TCP, kinds.TLS, kinds.UDP))
		w.every(timing.AskEvery, func() { w.watch(r) })
		w.launch()
		w.run(20 * time.Second)
		for end := w.now.Add(30 * time.Second); w.now.Before(end) && w.paid == 0; w.run(50*time.Millisecond + w.upTo(200*time.Millisecond)) {
			stall := w.upTo(pick(w, time.Second, 3*time.Second))
			if losesPackets {
				w.set(r, away)
			} else {
				r.wakes = w.now.Add(stall)
			}
			w.run(stall)
			w.set(r, works)
			w.observe(r.portal, liveness.Strained{Relay: r.Key, Drops: saysItDrops})
		}
		w.run(2 * timing.Settle)
		paid += w.paid
	}
	return paid
}

func TestAStarvedRelayCostsNoVoucher(t *testing.T) {
	for _, losesPackets := range []bool{false, true} {
		if paid := paidAtStarvedRelays(seeds()/2, losesPackets, losesPackets); paid > 0 {
			t.Errorf("losing packets: %v; %d of %d paid", losesPackets, paid, seeds()/2)
		}
	}
}

// Bug 5120. The relay loses packets, and says only that it is strained.
func TestAStarvedRelayThatDoesNotSayItDropsCostsNoVoucher(t *testing.T) {
	tier.Slow(t)
	if paid := paidAtStarvedRelays(seeds()/2, true, false); paid > 0 {
		t.Errorf("%d of %d paid to leave a starved relay", paid, seeds()/2)
	}
}

// Bug 2802. Nothing of the client's gets through for 30 s, while some or all of the portal's handshakes do. The relay reports as its watchPace would.
func TestARelayThatSaysItDropsPacketsCostsNoVoucher(t *testing.T) {
	paid := func(says bool) (paid int) {
		for seed := range uint64(seeds() / 2) {
			w, r := online(seed, []kinds.Kind{kinds.TCP, kinds.TLS, kinds.UDP}[seed%3])
			w.portLoss = pick(w, 0, 0.5)
			if w.random.IntN(2) == 0 {
				w.every(timing.AskEvery, func() { w.watch(r) })
			}
			w.run(timing.AskEvery)
			w.after(timing.Settle, func() { w.every(pick(w, 3*time.Second+w.upTo(10*time.Second), time.Hour), w.launch) })
			w.set(r, blocked)
			for checks, end := 0, w.now.Add(30*time.Second); w.now.Before(end); checks++ {
				w.run(time.Second)
				stall := 500*time.Millisecond + w.upTo(time.Second)
				r.wakes = w.now.Add(stall)
				w.run(stall)
				w.observe(r.portal, liveness.Strained{Relay: r.Key, Drops: says && checks > 0})
			}
			w.set(r, works)
			w.run(2 * timing.Settle)
			paid += min(w.paid, 1)
		}
		return paid
	}
	if says, hides := paid(true), paid(false); says > 0 || hides == 0 {
		t.Errorf("of %d, %d paid, and %d if the relay does not say so", seeds()/2, says, hides)
	}
}

// Bug 2963. The client's own dials wait for a processor, while its controls get one.
func TestDialsThatHaveNotLeftAreNoEvidence(t *testing.T) {
	for seed := range uint64(seeds() / 2) {
		w := newWorld(seed)
		w.rtt = 50*time.Millisecond + w.upTo(300*time.Millisecond)
		r := w.know(pick(w, kinds.TCP, kinds.TLS, kinds.UDP, kinds.Punched))
		w.every(timing.AskEvery, func() { w.watch(r) })
		w.run(2 * timing.AskEvery)
		stuck := timing.Settle + w.upTo(40*time.Second)
		r.further = w.upTo(200 * time.Millisecond)
		w.dialsWake = w.now.Add(stuck)
		w.set(r, pick(w, works, works, blocked))
		w.launch()
		w.run(stuck)
		early := w.offered || w.paid > 0
		if back := w.within(time.Minute, w.online); early || !back || (w.paid > 0) != (r.state == blocked) {
			t.Errorf("seed %d: its dials of a relay that is %q waited for %v. It paid %d, meanwhile: %v, and is back: %v", seed, r.state, stuck, w.paid, early, back)
		}
	}
}

// Bug 3550. A payment that had to wait for its puzzle needs one more failure, which such dials never give.
func TestDialsThatNeverLeaveHoldNobodyPastTheBoundOnDoubt(t *testing.T) {
	for _, carrier := range []kinds.Kind{kinds.TCP, kinds.TLS, kinds.UDP, kinds.Punched} {
		w := newWorld(1)
		r := w.know(carrier)
		w.vouchers = 0
		w.launch()
		w.run(3 * time.Second) // The connection is so young that its stall is remembered.
		w.dialsWake = w.now.Add(time.Hour)
		w.set(r, blocked)
		if w.run(timing.DoubtBound); w.offered || w.paid > 0 {
			t.Errorf("%v: it paid without evidence", carrier)
		}
		if !w.within(3*w.puzzle, func() bool { return w.offered }) {
			t.Errorf("%v: it stays: %s", carrier, w.lastEvidence())
		}
	}
}
