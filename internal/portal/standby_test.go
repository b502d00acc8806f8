package portal_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/timing"
)

// The council calls a relay that stands by Serving, but grants it nothing.
func TestASoundStandbyIsNotGivenUp(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		w.council.locked(func() {
			w.council.lie = func(_ uint16, c *control.Changes) {
				for i := range c.Relays {
					c.Relays[i].State = message.Serving
				}
			}
			w.council.relays[r.key].homes = nil
			w.council.notify(r.key)
		})
		time.Sleep(lease + timing.DoubtBound)
		w.nobodyGone()
		w.council.seat(r.key, 7)
		w.await("it to serve again", 2*time.Second, func() bool { return w.listed(7) })
	})
}
