package portal_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
)

func TestARelayThatRestartsWhileItsPortalLosesItsDiskIsListed(t *testing.T) {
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
		w.staysListed(7, lease)
	})
}
