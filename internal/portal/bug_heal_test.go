package portal_test

import (
	"testing"
	"time"
)

// A portal is cut off from all its relays. As that ends it reaches one of them that has yet to attach again.
func TestBugARelayThatIsRedialingIsTakenForBlocked(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		r := w.serve(w.newRelay(100), 7)
		relays := append(w.enrolMany(5), r)
		w.resets.Store(true)
		w.grounded.Store(r.ip, true)
		w.sever(relays...)
		w.complainOf(r, 24*time.Second)
		w.setCut(nil)
		for range 12 {
			failed := time.Now()
			if w.complainOf(r, time.Second); w.wouldPay(failed) {
				w.Fatal("its users pay before it has had time to attach")
			}
		}
		w.complainOf(r, 15*time.Second)
		w.letsGo(r, 40*time.Second)
		failed := time.Now()
		if w.complainOf(r, time.Second); !w.wouldPay(failed) {
			w.Error("it never attaches, and its users cannot leave")
		}
	})
}

// The portal restarts behind a firewall that drops new connections to it for most of a minute. It can still dial its relay.
func TestBugAShutIngressMakesARelayLookBlocked(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		r, portal := w.serve(w.newRelay(100), 7), w.portals[0]
		w.flooded.Store(portal.ip, true)
		portal.crash()
		portal.start()
		for i := range 55 {
			failed := time.Now()
			if w.complainOf(r, time.Second); w.wouldPay(failed) && w.lastOpen().After(failed) {
				w.Fatalf("after %d s its users pay", i+1)
			}
		}
	})
}
