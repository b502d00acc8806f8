package portal_test

import (
	"net/netip"
	"testing"
	"time"
)

// The only relay's withdrawal is lost, and it starts again on another port.
func TestTheLastRelayIsGoneOnceAnotherAnswersAtItsAddress(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		old := w.serve(w.newRelay(1), 7)
		old.crash()
		defer w.listen(old.ip, old.Config.Listen).Close() // Its old port is silent. A refusal would be enough by itself.
		w.portals[0].crash()
		w.portals[0].start()
		time.Sleep(time.Minute)
		w.nobodyGone()
		next := w.newRelayAt(netip.AddrPortFrom(old.ip, 444))
		w.council.locked(func() { w.council.full = true })
		next.start()
		w.await("the report", 15*time.Second, func() bool { return w.council.state(old.key).gone })
	})
}

// The portal loses its path to an address for a while. Another relay there is idle, so nothing is awaited from it.
func TestAnIdleNeighbourHasNoSoundRelayReplaced(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		sound := w.serve(w.newRelay(1), 7)
		w.council.locked(func() { w.council.full = true })
		w.newRelayAt(netip.AddrPortFrom(sound.ip, 444)).start()
		time.Sleep(time.Minute)
		for _, lost := range []time.Duration{12 * time.Second, time.Minute} {
			w.isolate(sound.ip)
			w.council.askProbe(w.portals[0].key, sound.key)
			time.Sleep(lost)
			w.setCut(nil)
			time.Sleep(time.Minute)
			w.nobodyGone()
		}
	})
}
