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
		failed := time.Now()
		if w.complainOf(r, time.Second); !w.wouldPay(failed) {
			w.Error("it never attaches, and its users cannot leave")
		}
	})
}
