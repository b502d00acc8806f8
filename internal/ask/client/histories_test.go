package client_test

// These schedules have faults overlap, follow one another and add up. They know what really happened: the way
// to the relay never failed by itself for longer than timing.Settle, and the relay served in between. So any payment is a mistake.

import (
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/proto/timing"
)

// ownFault begins one that only the client can see.
func (w *world) ownFault(r *relay) (heal func()) {
	if r == w.relays[0] && w.random.IntN(3) == 0 {
		w.say("  the route is lost")
		w.noRoute = true
		return func() { w.noRoute = false }
	}
	w.say("  the path fails")
	w.set(r, blocked)
	return func() { w.set(r, works) }
}

func (w *world) faultsFollowOneAnother(*relay) string {
	w.resets, w.rate = w.random.IntN(4) == 0, pick[uint64](w, 300, 3500)
	return w.passingFaults(func(r *relay) bool {
		var heal func()
		first := pick(w, "nothing", "the line", "the line", full, capped, crowded, away)
		switch w.say("  first: %s", first); first {
		case "nothing":
			heal = w.ownFault(r)
		case "the line":
			heal, w.offline = w.ownFault(r), true
			w.run(w.upTo(pick(w, 4*time.Second, time.Minute)))
			w.offline = false
			w.say("  the line is back")
		default:
			w.set(r, first)
			w.run(2*timing.Settle + 10*w.rtt + 4*w.councilDelay + w.upTo(time.Minute)) // long enough for the client to hear why
			w.set(r, works)
			heal = w.ownFault(r)
		}
		w.run(pick(w, timing.Settle, w.upTo(timing.Settle)))
		heal()
		return first == away
	})
}

// One connection outlives over five minutes of stalls, which its portal knows of.
func (w *world) aLongHistory(r *relay) string {
	w.lifeline, w.rate = nil, pick[uint64](w, 30, 3500)
	w.launch()
	w.run(time.Minute)
	for range 40 {
		w.set(r, crowded)
		w.run(15 * time.Second)
		for id, a := range w.open { // so that it is the old connection that comes back
			if _, ok := a.(machine.Dial); ok {
				delete(w.open, id)
			}
		}
		w.set(r, works)
		w.run(21 * time.Second)
	}
	w.run(timing.MoveLife)
	return w.wasted(false)
}

func (w *world) aRouteIsLost(*relay) string {
	w.noRoute, w.loss = true, pick(w, 0, 0.01)
	w.launch()
	return w.backWithin(15*time.Second + 20*w.rtt)
}

// Bug 4735. The machine has rebooted with a wrong clock, so its first dials fail by themselves.
func (w *world) aFaultFollowsAGuess(r *relay) string {
	w.wrongClock, w.councilDelay = true, pick(w, 0, w.upTo(time.Second))
	w.every(timing.AskEvery, func() { w.watch(r) })
	for range 5 {
		w.run(30 * time.Second)
		w.clockDoubt = 0
		w.launch()
		w.run(w.upTo(timing.Settle))
		w.set(r, blocked)
		w.say("  the path fails")
		w.run(timing.Settle - w.upTo(time.Second))
		w.set(r, works)
	}
	w.run(timing.MoveLife)
	return w.wasted(true)
}
