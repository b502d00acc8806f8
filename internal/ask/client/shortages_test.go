package client_test

// In these schedules a party runs badly, and the relay is sound.

import (
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/timing"
)

// stutter calls stall again and again for some time, with short runs between. Each is of 0.1 to 4 s.
func (w *world) stutter(lasts time.Duration, stall func(time.Duration)) {
	longest, runs := pick(w, 300*time.Millisecond, time.Second, 3900*time.Millisecond), pick(w, 20*time.Millisecond, 300*time.Millisecond)
	for end := w.now.Add(lasts); w.now.Before(end); w.run(5*time.Millisecond + w.upTo(runs)) {
		d := 100*time.Millisecond + w.upTo(longest)
		stall(d)
		w.run(d)
	}
}

// Bug 2963. The client stalls, or its queues are full, or both. Its datagrams may be lost all the while, as its TCP gets through.
func (w *world) theMachineIsStarved(*relay) string {
	return w.passingFaults(func(*relay) bool {
		w.starved = w.random.IntN(3) > 0
		w.dropsUDP = !w.starved || w.random.IntN(3) > 0
		w.dropping = w.dropsUDP && (!w.starved || w.random.IntN(2) == 0) // Only Linux tells of drops.
		w.say("  the machine is starved: %v, and loses UDP: %v", w.starved, w.dropsUDP)
		stalls := w.starved && w.random.IntN(2) == 0
		w.stutter(w.upTo(pick(w, 20*time.Second, 3*time.Minute)), func(d time.Duration) {
			if stalls {
				w.pausedUntil = w.now.Add(d)
			}
		})
		w.dropsUDP = false
		w.stepTunnel() // A real meter remembers until it is read.
		w.starved, w.dropping = false, false
		return false
	})
}

func (w *world) aStarvedMachineIsBlocked(r *relay) string {
	w.starved, w.dropping = true, w.random.IntN(2) == 0
	w.set(r, pick(w, blocked, swallows, empty))
	w.launch()
	if r.state == blocked && !kinds.Kind(r.Contact.Carrier).OverUDP() { // Its controls and its dials go the same way.
		if w.run(timing.Settle); w.offered {
			return "it has not given the fault its time"
		}
		return w.backWithin(5*time.Second + 20*w.rtt)
	}
	if w.run(timing.DoubtBound); w.paid > 0 {
		return w.wasted(false)
	}
	return w.backWithin(30*time.Second + 20*w.rtt)
}

// stall stops the client, and its meter says so. It then takes a step before it has read anything.
func (w *world) stall(d time.Duration) {
	if w.now.Before(w.pausedUntil) {
		return
	}
	w.pausedUntil = w.now.Add(d)
	w.after(d-1, func() {
		was := w.starved
		w.starved = true
		w.stepTunnel()
		w.starved = was
	})
}

// The fault passes as late as it may, and the answers that show it wait to be read. Stalls come at random, or just as a control has been answered.
func (w *world) stallsHideAFaultsEnd(*relay) string {
	return w.passingFaults(func(r *relay) bool {
		w.set(r, blocked)
		w.after(timing.Settle-w.upTo(pick(w, time.Millisecond, 2*time.Second)), func() { w.set(r, works) })
		w.lateness, r.further = pick(w, 0, w.upTo(700*time.Millisecond)), w.upTo(400*time.Millisecond)
		longest, runs := pick(w, 700*time.Millisecond, 4*time.Second), pick(w, time.Second/4, 3*time.Second, time.Hour)
		stall := func() { w.stall(100*time.Millisecond + w.upTo(longest)) }
		w.onAction = func(a machine.Action) {
			if _, ok := a.(machine.Ping); ok && r.state == works {
				w.after(w.rtt+1, stall)
			}
		}
		for at := w.upTo(7 * time.Second); at < 3*timing.Settle; at += w.upTo(longest + runs) {
			w.after(at, stall)
		}
		w.run(3 * timing.Settle)
		w.lateness, r.further, w.onAction = 0, 0, nil
		return false
	})
}

// The path fails for under timing.Settle in all. Between, the machine loses its own datagrams, and learns of that up to a second late.
func (w *world) dropsSplitAFault(*relay) string {
	return w.lossesSplitAFault(func() {
		w.run(w.upTo(time.Second))
		w.dropping = true
	})
}

// Bug 5143. The same, but it is starved meanwhile, and no counter shows a drop.
func (w *world) starvationSplitsAFault(*relay) string {
	return w.lossesSplitAFault(func() {
		w.stepTunnel()
		w.starved = true
	})
}

// The fault passes as late as it may, and then the machine is starved, and loses the datagrams that would have shown that.
func (w *world) starvationFollowsAFault(*relay) string {
	return w.passingFaults(func(r *relay) bool {
		w.set(r, blocked)
		w.run(timing.Settle - w.upTo(100*time.Millisecond))
		w.set(r, works)
		w.run(w.upTo(1500 * time.Millisecond))
		w.stepTunnel()
		w.dropsUDP, w.starved = true, true
		w.run(w.upTo(8 * time.Second))
		w.stepTunnel()
		w.dropsUDP, w.starved = false, false
		return false
	})
}

func (w *world) lossesSplitAFault(notice func()) string {
	return w.passingFaults(func(r *relay) bool {
		left := timing.Settle - w.upTo(pick(w, 500*time.Millisecond, 3*time.Second))
		for range 1 + w.random.IntN(3) {
			part := w.upTo(left)
			w.set(r, blocked)
			w.run(part)
			w.set(r, works)
			if left -= part; !kinds.Kind(r.Contact.Carrier).OverUDP() {
				continue
			}
			w.say("  the machine drops its datagrams")
			w.dropsUDP = true
			notice()
			w.run(w.upTo(pick(w, time.Second, 8*time.Second)))
			w.stepTunnel()
			w.dropsUDP, w.dropping, w.starved = false, false, false
		}
		w.set(r, blocked)
		w.run(left)
		w.set(r, works)
		return false
	})
}

// Bug 4200. The relay stalls, and its socket may lose all of this client's dials. It says so about once a second.
func (w *world) aRelayIsStarved(*relay) string {
	return w.passingFaults(func(r *relay) bool {
		w.set(r, pick(w, works, blocked))
		w.say("  %s is starved, and %s", r.name, r.state)
		var told time.Time
		w.stutter(w.upTo(pick(w, 20*time.Second, 3*time.Minute)), func(d time.Duration) {
			if r.wakes = w.now.Add(d); r.wakes.Sub(told) >= time.Second {
				told = r.wakes
				w.after(d, func() { w.observe(r.portal, liveness.Strained{Relay: r.Key, Drops: true}) })
			}
		})
		w.set(r, works)
		return true // Whether it keeps its seat is for the portal's tests.
	})
}

// Bug 4413. The path fails while the line works for under timing.Settle in all. A shorter outage can fall between two controls: limit 324.
func (w *world) anOutageSplitsAFault(*relay) string {
	return w.passingFaults(func(r *relay) bool {
		fault := timing.Settle - w.upTo(pick(w, 500*time.Millisecond, 3*time.Second))
		before := w.upTo(fault)
		w.set(r, blocked)
		w.run(before)
		w.offline = true
		w.say("  the line is down")
		w.run(1250*time.Millisecond + w.rtt + w.upTo(pick(w, 3*time.Second, 8*time.Second)))
		w.offline = false
		w.say("  the line is back")
		w.run(fault - before)
		w.set(r, works)
		return false
	})
}

// Bug 4414. After a fault of nearly timing.Settle, the relay's answers take longer than they did.
func (w *world) aRelayIsSlowAfterAFault(*relay) string {
	return w.passingFaults(func(r *relay) bool {
		w.set(r, blocked)
		w.run(timing.Settle - w.upTo(pick(w, 100*time.Millisecond, time.Second)))
		w.set(r, works)
		r.further = w.upTo(400 * time.Millisecond)
		w.run(timing.Settle)
		r.further = 0
		return false
	})
}
