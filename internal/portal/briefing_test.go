package portal_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/trunk"
)

// A laggard holds up every read that is long enough to be of a briefing with seats.
type laggard struct {
	net.Conn
	busy *atomic.Bool
}

func (c laggard) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 200 && c.busy.Load() {
		time.Sleep(trunk.BriefingLife + 200*time.Millisecond)
	}
	return n, err
}

// A relay ignores the seats in a late briefing. However many were late, it must not wait a lease for the next.
func TestRelayThatWasBusyIsBriefedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		var busy atomic.Bool
		r := w.newRelay(100)
		r.Hooks.Portal = func(c net.Conn) net.Conn { return laggard{c, &busy} }
		w.enrol(r)
		time.Sleep(epoch - 8*time.Second) // until an epoch has just begun, so that the portal has no other news
		busy.Store(true)
		w.council.seat(r.key, 7)
		time.Sleep(3 * time.Second)
		if busy.Store(false); w.listed(7) {
			w.Fatal("it took a late briefing, so this shows nothing")
		}
		w.await("a registration", 3*time.Second, func() bool { return w.listed(7) })
	})
}
