package client_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/tier"
)

// A path fails until some trials have been saved, or nearly for long enough. The app is closed, and each launch meets a passing fault.
func (w *world) restartsSplitFaults(r *relay) string {
	w.every(timing.AskEvery, func() { w.watch(r) })
	w.run(10 * time.Second)
	for range 6 {
		w.saved.Unserved.Relay, w.saved.Unserved.At = r.Key, w.now
		w.saved.Unserved.Trials.Weight, w.saved.Unserved.Trials.Since = uint8(w.random.IntN(13)), w.now.Add(-w.upTo(10*time.Second))
		w.set(r, blocked)
		w.launch()
		w.run(pick(w, timing.Settle, w.upTo(timing.Settle)))
		w.set(r, works)
		w.run(w.upTo(10 * time.Second))
	}
	w.run(timing.MoveLife)
	return w.wasted(false)
}

// roughWorld has a slow line that loses packets and drops out for seconds, a slow lifeline, and an app that is restarted so often.
func roughWorld(seed uint64, planted flaw, visit time.Duration, carriers ...kinds.Kind) (*world, *relay) {
	w := newWorld(seed)
	w.flaw, w.rtt, w.loss = planted, 300*time.Millisecond+w.upTo(900*time.Millisecond), pick(w, 0.03, 0.07, 0.12)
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
	return w, w.know(pick(w, carriers...))
}

var aThirdBehindNAT = []kinds.Kind{kinds.TCP, kinds.TCP, kinds.UDP, kinds.TLS, kinds.Punched, kinds.Punched}

// stayers counts those who keep a blocked relay for over a minute.
func stayers(worlds int, planted flaw, visit time.Duration, carriers ...kinds.Kind) (n int) {
	for seed := range uint64(worlds) {
		w, r := roughWorld(seed, planted, visit, carriers...)
		if w.set(r, blocked); !w.within(time.Minute, func() bool { return w.paid > 0 }) {
			n++
		}
	}
	return n
}

func TestTrialsAddUpAcrossRestarts(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const worlds, visit = 500, 15 * time.Second
	kept, forgotten := stayers(worlds, "", visit, kinds.Punched), stayers(worlds, restartsForgetTrials, visit, kinds.Punched)
	if t.Logf("of %d, %d stayed, and %d if trials are forgotten", worlds, kept, forgotten); 4*kept > 3*forgotten {
		t.Fail()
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
		w, r := roughWorld(seed, "", visit, aThirdBehindNAT...)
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
	w.lifeline.further, w.vouchers, w.puzzle = 2*time.Second, 2, time.Hour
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
