package client_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/tunnel"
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

// Its portal is near, so a whole handshake fits between two stalls. Each flight of the client's dial waits out one.
func TestReopeningTheAppAtARelayThatKeepsStallingCostsNothing(t *testing.T) {
	for seed := range uint64(seeds() / 5) {
		w := newWorld(seed)
		w.rtt, w.rate = 100*time.Millisecond+w.upTo(400*time.Millisecond), pick[uint64](w, 300, 3500)
		r, stall, runs := w.know(kinds.TLS), 500*time.Millisecond+w.upTo(3500*time.Millisecond), 90*time.Millisecond+w.upTo(200*time.Millisecond)
		if w.random.IntN(2) == 0 {
			w.addLifeline(works)
		}
		w.every(stall+runs, func() {
			r.wakes = w.now.Add(stall)
			w.after(stall, func() { w.observe(r.portal, liveness.Strained{Relay: r.Key}) })
		})
		w.every(timing.AskEvery, func() { w.watch(r) })
		w.launch()
		w.every(5*time.Second+w.upTo(30*time.Second), w.launch)
		w.every(10*time.Second+w.upTo(time.Minute), func() {
			if w.conn != nil && w.conn.via == r {
				w.say("  the connection is reset")
				w.conn.State = tunnel.Down
				w.stepTunnel()
				w.conn = nil
			}
		})
		w.run(3 * time.Minute)
		if wrong := w.wasted(true); wrong != "" {
			t.Errorf("seed %d, stalls of %v that are %v apart, round trip %v: %s", seed, stall, runs, w.rtt, wrong)
		}
	}
}

// Any relay can answer as if the line passed few datagrams, and a border can make an honest one do so.
func TestARelayThatAnswersOnlyInScrapsHoldsNobodyForAMinute(t *testing.T) {
	for _, state := range []string{blocked, swallows} {
		for _, reopens := range []time.Duration{25 * time.Second, time.Hour} {
			for seed := range uint64(seeds() / 10) {
				w := newWorld(seed)
				w.rtt = 50*time.Millisecond + w.upTo(500*time.Millisecond)
				r := w.know(kinds.UDP)
				w.set(r, state)
				w.launch()
				w.every(reopens, w.launch)
				w.every(300*time.Millisecond, func() { w.step(machine.Thinned{Relay: r.Key}) })
				if !w.within(time.Minute, func() bool { return w.paid > 0 }) {
					t.Fatalf("seed %d, a relay that is %q, reopened every %v: it stays\n%s", seed, state, reopens, w.lastEvidence())
				}
			}
		}
	}
}

// Bug 1912. Handshakes get through, and each visit ends before anything else has. A relay can pretend that, but not through a long visit.
// Each launch loses some of the time that counts as doubt.
func TestShortVisitsOnAThinnedLineAreBorneUntilDoubtEnds(t *testing.T) {
	for reopens, bounds := range map[time.Duration][2]time.Duration{15 * time.Second: {timing.DoubtBound, timing.DoubtBound}, time.Hour: {timing.Frozen, timing.Frozen}} {
		for seed := range uint64(seeds() / 50) {
			w := newWorld(seed)
			r := w.know(kinds.UDP)
			w.set(r, empty)
			w.launch()
			w.every(300*time.Millisecond, func() { w.step(machine.Thinned{Relay: r.Key}) })
			w.run(7 * time.Second)
			w.launch()
			w.every(reopens, w.launch)
			w.run(bounds[0])
			if w.paid > 0 {
				t.Fatalf("seed %d, reopened every %v: it paid after %v", seed, reopens, w.lastPaid.Sub(epoch))
			}
			if !w.within(bounds[1], func() bool { return w.paid > 0 }) {
				t.Fatalf("seed %d, reopened every %v: it stays\n%s", seed, reopens, w.lastEvidence())
			}
		}
	}
}
