package client_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/timing"
)

// This is how far limit 324 goes. The portal is watching already, as it is when others find the relay blocked.
func TestOnlyALastingFaultOfOnePathCostsAVoucher(t *testing.T) {
	for _, online := range []bool{false, true} {
		for _, carrier := range []kinds.Kind{kinds.TCP, kinds.UDP} {
			for lasts := time.Duration(0); lasts < 8*time.Second; lasts += 200 * time.Millisecond {
				w := newWorld(1)
				r := w.know(carrier)
				w.launch()
				w.run(20 * time.Second)
				w.watch(r)
				w.run(2 * time.Second)
				if w.set(r, blocked); !online {
					w.launch()
				}
				w.run(lasts)
				w.set(r, works)
				if w.run(2 * timing.MoveLife); w.paid > 1 || w.paid > 0 && lasts <= timing.Settle || !w.online() {
					t.Errorf("online %v, %v: a fault of %v cost %d, and it is back: %v", online, carrier, lasts, w.paid, w.online())
				}
			}
		}
	}
}

// Dials end in errors during the first, and it is the old connection that comes back.
func TestTwoPassingFaultsAreNotAddedUp(t *testing.T) {
	for _, used := range []time.Duration{time.Second, 20 * time.Second} {
		w := newWorld(1)
		r := w.know(kinds.TCP)
		w.launch()
		w.run(used)
		w.onAction = func(a machine.Action) {
			if dial, ok := a.(machine.Dial); ok && w.paid == 0 {
				w.later(w.rtt/4, func() { w.end(dial.ID, machine.DialFailed{ID: dial.ID}) })
			}
		}
		for range 2 {
			w.set(r, blocked)
			w.run(4500 * time.Millisecond)
			w.set(r, works)
			w.run(time.Second)
		}
		if w.run(timing.MoveLife); w.paid > 0 {
			t.Errorf("with a connection of %v, it paid at %v", used, w.lastPaid.Sub(epoch))
		}
	}
}

// Bug 3084. The relay's datagram follows each receipt by some time, and nothing else gets through.
func TestALateHoleIsWaitedForButHoldsNobody(t *testing.T) {
	paysAfter := func(lag time.Duration) time.Duration {
		w := newWorld(1)
		r := w.know(kinds.Punched)
		w.every(timing.AskEvery, func() { w.watch(r) })
		w.run(2 * timing.AskEvery)
		w.set(r, blocked)
		w.holeLag = lag
		w.launch()
		began := w.now
		w.within(time.Minute, func() bool { return w.offered })
		return w.now.Sub(began)
	}
	usual := paysAfter(0)
	for lag, longer := range map[time.Duration]time.Duration{time.Millisecond: 0, 2 * time.Second: 4 * time.Second, 5500 * time.Millisecond: 10 * time.Second} {
		if took := paysAfter(lag); (took - usual - longer).Abs() > 100*time.Millisecond {
			t.Errorf("with datagrams %v late it paid after %v, against %v", lag, took, usual)
		}
	}
}

// Bug 3551. The stall is too short to end the portal's run. Behind NAT it holds up the first dial's call, so that dial says nothing of the path.
func TestAPortalsStallIsNotAddedToAPassingFault(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2 * seeds()) {
		w := newWorld(seed)
		w.rtt = 50*time.Millisecond + w.upTo(200*time.Millisecond)
		carrier := pick(w, kinds.TCP, kinds.TLS, kinds.UDP, kinds.Punched, kinds.Punched, kinds.Punched)
		r := w.know(carrier)
		w.every(timing.AskEvery, func() { w.watch(r) })
		w.launch()
		w.run(5*time.Second + w.upTo(30*time.Second))
		stall, fault := 500*time.Millisecond+w.upTo(2*time.Second), timing.Settle-w.upTo(500*time.Millisecond)
		w.setPortal(r.portal, stalled)
		w.run(stall)
		w.setPortal(r.portal, works)
		w.set(r, blocked)
		w.run(fault)
		w.set(r, works)
		if w.run(timing.MoveLife); w.paid > 0 || !w.online() {
			t.Errorf("seed %d, %v: a stall of %v and a fault of %v cost %d, and it is back: %v", seed, carrier, stall, fault, w.paid, w.online())
		}
	}
}

// The app is opened during the stall, and nobody has asked about the relay. So no fact tells of it.
func TestNorIsAStallFromBeforeThePortalsRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2 * seeds()) {
		w := newWorld(seed)
		w.rtt = 50*time.Millisecond + w.upTo(300*time.Millisecond)
		r := w.know(kinds.Punched)
		w.launch()
		w.run(25*time.Second + w.upTo(time.Second))
		w.setPortal(r.portal, stalled)
		w.launch()
		w.run(300*time.Millisecond + w.upTo(2200*time.Millisecond))
		w.setPortal(r.portal, works)
		w.set(r, blocked)
		w.run(timing.Settle - w.upTo(500*time.Millisecond))
		w.set(r, works)
		if w.run(timing.MoveLife); w.paid > 0 || !w.online() {
			t.Errorf("seed %d: it paid %d, and is back: %v", seed, w.paid, w.online())
		}
	}
}
