package portal_test

import (
	"testing"
	"time"
)

// The council replaces the relay of a portal that is down, so only the successor's portal can give notice. The successor
// is cut off before it has registered. Every node then restarts, and the first portal returns while the council is down.
func TestARelayThatWasReplacedBehindItsPortalsBackIsNotListed(t *testing.T) {
	inWorld(t, func(w *world) {
		successor, r := w.enrol(w.newRelay(2))[0], w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		w.portals[0].crash()
		r.crash()
		w.await("the failover", 10*time.Second, func() bool { return w.council.state(successor.key).portal == w.portals[1].key })
		w.isolate(successor.ip)
		w.council.locked(func() { w.council.relays[r.key].homes, w.council.relays[successor.key].seat = nil, 1 })
		w.council.seat(successor.key, 7)
		time.Sleep(time.Second)
		w.stopCouncil()
		w.portals[1].crash()
		for _, n := range w.nodes {
			n.crash()
		}
		for _, n := range w.nodes {
			n.start()
		}
		time.Sleep(lease)
		w.portals[0].start()
		r.start()
		staysUnlisted(w, r)
		staysUnlisted(w, r)
	})
}
