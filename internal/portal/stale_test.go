package portal_test

import (
	"net/netip"
	"os"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
)

func TestASiblingWithStaleNewsServesARelayThatFailsOver(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.enrol(w.newRelay(1))[0]
		time.Sleep(3 * time.Second)
		w.cutOff(w.members[:], w.portals[1])
		w.council.seat(r.key, 7)
		time.Sleep(10 * time.Second)
		w.portals[0].crash()
		w.awaitService(r)
	})
}

func TestARelayReturnsFromAPortalWithOlderGrants(t *testing.T) {
	inWorld(t, func(w *world) {
		old, newer, r := w.portals[0], w.portals[1], w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		old.crash()
		time.Sleep(3 * epoch)
		w.stopCouncil()
		old.start()
		time.Sleep(11 * time.Second)
		w.setCut(func(from, to netip.Addr) bool {
			return from == r.ip && to == newer.ip || from == newer.ip && to == r.ip
		})
		w.awaitService(r)
		time.Sleep(2 * time.Second)
		w.setCut(nil)
		w.staysListed(7, 3*epoch)
	})
}

// This is as far as limit 1292 can go.
func TestARelayThatAnOldDiskDoesNotKnowWaitsForTheCouncil(t *testing.T) {
	tier.Slow(t)
	inWorldOf(t, 1, func(w *world) {
		p, old := w.portals[0], w.TempDir()
		p.crash()
		if err := os.CopyFS(old, os.DirFS(p.Dir)); err != nil {
			w.Fatal(err)
		}
		p.start()
		time.Sleep(11 * time.Second)
		w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		w.stopCouncil()
		p.crash()
		p.Dir = old
		p.start()
		time.Sleep(2 * epoch)
		staysUnlisted(w, nil)
		for _, m := range w.members {
			m.start()
		}
		w.await("its registration", 30*time.Second, func() bool { return w.listed(7) })
	})
}
