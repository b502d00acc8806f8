package portal_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
)

// This is as far as limit 1454 can go.
func TestARelayThatRestartsWhileItsPortalLosesItsDiskWaitsForTheCouncil(t *testing.T) {
	tier.Slow(t)
	inWorldOf(t, 1, func(w *world) {
		r := w.newRelay(1)
		r.Dir = w.TempDir()
		w.serve(r, 7)
		time.Sleep(3 * time.Second)
		w.stopCouncil()
		r.crash()
		w.loseGrants(w.portals[0])
		r.start()
		time.Sleep(2 * epoch)
		staysUnlisted(w, nil)
		for _, m := range w.members {
			m.start()
		}
		w.await("its registration", 30*time.Second, func() bool { return w.listed(7) })
	})
}
