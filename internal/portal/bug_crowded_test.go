package portal_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/relay"
)

// The portal offers the relay more than once to a council that is not back yet. It then hears that the relay had left.
func TestBugARestartIsTakenForACrowdedAddress(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		r := w.newRelay(1)
		var told atomic.Bool
		show := r.Hooks.Status
		r.Hooks.Status = func(s relay.Status) {
			if show(s); r.toldOfCrowding() {
				told.Store(true)
			}
		}
		w.enrol(r)
		r.stop(nil)
		w.await("its withdrawal", 5*time.Second, func() bool { return w.council.state(r.key).gone })
		w.stopCouncil()
		w.portals[0].crash()
		w.council.locked(func() { w.council.undeciding = true })
		w.portals[0].start()
		r.start()
		time.Sleep(15 * time.Second)
		for _, m := range w.members {
			m.start()
		}
		time.Sleep(3 * time.Second)
		w.council.locked(func() { w.council.undeciding = false })
		w.await("its place", time.Minute, r.is(relay.Reserve))
		if told.Load() {
			w.Error("it was told that its address has enough relays")
		}
	})
}
