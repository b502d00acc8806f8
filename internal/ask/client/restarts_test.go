package client_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/tier"
)

// roughWorld has a slow line that loses packets and drops out for seconds, a slow lifeline, and an app that is restarted so often.
// A third have a relay behind NAT.
func roughWorld(seed uint64, visit time.Duration) (*world, *relay) {
	w := newWorld(seed)
	w.rtt, w.loss = 300*time.Millisecond+w.upTo(900*time.Millisecond), pick(w, 0.03, 0.07, 0.12)
	w.addLifeline(works)
	w.lifeline.further = w.upTo(4 * time.Second)
	var dropOut func()
	dropOut = func() {
		w.offline = true
		w.after(time.Second+w.upTo(3*time.Second), func() {
			w.offline = false
			w.after(8*time.Second+w.upTo(20*time.Second), dropOut)
		})
	}
	w.after(w.upTo(15*time.Second), dropOut)
	w.after(0, w.launch)
	w.every(visit, w.launch)
	return w, w.know(pick(w, kinds.TCP, kinds.TCP, kinds.UDP, kinds.TLS, kinds.Punched, kinds.Punched))
}

func TestABlockedRelayIsLeftWithinAMinuteOnAnyRoughLine(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	knownbug.Open(t, 410, "stayed for a minute")
	for seed := range uint64(2000) {
		w, r := roughWorld(seed, 30*time.Second)
		if w.set(r, blocked); !w.within(time.Minute, func() bool { return w.paid > 0 }) {
			t.Fatalf("seed %d stayed for a minute", seed)
		}
	}
}

// Chance cannot be ruled out, so this counts.
func TestRestartsOnARoughLineSeldomCostAVoucher(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const launches = 12
	paid := 0
	for seed := range uint64(seeds()) {
		visit := time.Duration(8+seed%23) * time.Second
		w, r := roughWorld(seed, visit)
		w.loss *= 2
		w.every(timing.AskEvery, func() { w.watch(r) })
		w.run(launches * visit)
		paid += w.paid
	}
	if t.Logf("%d of %d launches paid", paid, launches*seeds()); paid > launches*seeds()/2000 {
		t.Fail()
	}
}

func TestASlowLifelineIsGivenNoControlWhileGatewaysAnswer(t *testing.T) {
	w := newWorld(1)
	w.addLifeline(works)
	w.lifeline.further = 2 * time.Second
	w.set(w.know(kinds.TCP), blocked)
	pings := 0
	w.onAction = func(a machine.Action) {
		if ping, ok := a.(machine.Ping); ok && ping.Lifeline {
			t.Errorf("at %v a control waits for the lifeline", w.now.Sub(epoch))
		} else if ok && w.now.Before(epoch.Add(15*time.Second)) {
			if pings++; pings%3 > 0 {
				w.gatewayWakes = w.now.Add(1500 * time.Millisecond)
			}
		}
	}
	w.launch()
	if !w.within(30*time.Second, func() bool { return w.paid > 0 }) || w.conn == nil || w.conn.via != w.lifeline {
		t.Error("it has not moved from the lifeline")
	}
}
