package portal_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

// A portal has long been cut off from all its relays, which cannot fail over. The paths come back some seconds apart.
func TestNoRelayIsReplacedAsALongPartitionHeals(t *testing.T) {
	for name, heals := range map[string]bool{"all come back": true, "half never do": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				relays, began := w.enrolMany(6), time.Now()
				w.enrolAtSibling(3)
				w.flooded.Store(w.portals[1].ip, true)
				w.sever(relays...)
				w.complainOf(relays[0], 70*time.Second)
				w.sever(relays[:3]...)
				w.complainOf(relays[0], 20*time.Second)
				if w.noneReplaced(began, relays); heals {
					w.setCut(nil)
				}
				if w.complainOf(relays[0], 40*time.Second); w.council.state(relays[0].key).gone == heals {
					w.Errorf("reported gone: %v", heals)
				}
			})
		})
	}
}

// A portal whose sibling is down loses its path to one relay. As that ends the relay has yet to attach again.
func TestARelayThatAloneWasCutOffIsNotTakenForBlocked(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(100), 7)
		w.enrolMany(5)
		w.portals[1].crash()
		w.resets.Store(true)
		w.grounded.Store(r.ip, true)
		wouldPay := func() bool {
			failed := time.Now()
			w.complainOf(r, time.Second)
			return w.wouldPay(failed)
		}
		outage := func(period time.Duration) {
			w.sever(r)
			w.complainOf(r, period)
			w.setCut(nil)
		}
		outage(24 * time.Second)
		for range 12 {
			if wouldPay() {
				w.Fatal("its users pay before it has had time to attach")
			}
		}
		outage(15 * time.Second) // It gets no more time for that.
		w.complainOf(r, 5*time.Second)
		if w.letsGo(r, 40*time.Second); !wouldPay() {
			w.Error("it never attaches, and its users cannot leave")
		}
	})
}

// A long partition heals, but for some relays 50 s later than for the others.
func TestRelaysWhosePathsHealLastAreKept(t *testing.T) {
	knownbug.Open(t, 47, "sound relays were reported gone")
	inWorld(t, func(w *world) {
		relays, began := w.enrolMany(6), time.Now()
		w.enrolAtSibling(3)
		w.flooded.Store(w.portals[1].ip, true)
		w.sever(relays...)
		w.complainOf(relays[0], 70*time.Second)
		w.sever(relays[:3]...)
		w.complainOf(relays[0], 50*time.Second)
		w.noneReplaced(began, relays)
	})
}

// The path to one relay fails again before it has attached, and it then gets no time to.
func TestARelayThatWasCutOffTwiceIsNotTakenForBlocked(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(100), 7)
		w.enrolMany(5)
		w.portals[1].crash()
		w.resets.Store(true)
		w.grounded.Store(r.ip, true)
		for _, outage := range []time.Duration{24 * time.Second, 20 * time.Second} {
			w.sever(r)
			w.complainOf(r, outage)
			w.setCut(nil)
			for range 8 {
				failed := time.Now()
				if w.complainOf(r, time.Second); w.wouldPay(failed) {
					w.Fatalf("after the outage of %v its users pay", outage)
				}
			}
		}
	})
}

// A portal is cut off from all its relays. As that ends it reaches one of them that has yet to attach again.
func TestARelayThatIsRedialingIsNotTakenForBlocked(t *testing.T) {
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
func TestAShutIngressMakesNoRelayLookBlocked(t *testing.T) {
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
