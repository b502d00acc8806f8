package portal_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/relay"
)

// A relay loses its seat while its lease still runs, as when it returns to find a successor. Then it is stopped.
func TestBugAStandbyStopsWithoutWithdrawing(t *testing.T) {
	for name, seatedAgain := range map[string]bool{"as a standby": false, "control, seated again": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				r := w.serve(w.newRelay(1), 7)
				w.council.locked(func() {
					w.council.relays[r.key].homes = nil
					w.council.notify(r.key)
				})
				w.await("it to give up its seat", 5*time.Second, func() bool { return !r.is(relay.Serving)() })
				w.staysListed(7, 2*time.Second)
				if seatedAgain {
					w.council.seat(r.key, 7)
					w.staysListed(7, 2*lease)
				}
				if r.stop(nil); w.listed(7) {
					w.Error("it has stopped, and is still listed")
				}
			})
		})
	}
}
