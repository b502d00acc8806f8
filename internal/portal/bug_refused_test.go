package portal_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/relay"
)

// Its place is taken while it is down. The ingress that it has saved answers first, and says that it is busy.
func TestBugARefusedRelayTriesNoSibling(t *testing.T) {
	inWorld(t, func(w *world) {
		p := w.portals[0]
		p.crash()
		p.MaxRelays = 1
		p.start()
		time.Sleep(5 * time.Second)
		r := w.newRelay(1)
		r.Dir = w.TempDir()
		w.enrol(r)
		r.crash()
		time.Sleep(time.Second)
		w.enrol(w.newRelay(2))
		r.start()
		time.Sleep(time.Second)
		w.await("it to attach to the sibling", 20*time.Second, r.is(relay.Reserve))
	})
}
