package machine_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

// droppingOut returns a client that has been on line for 20 s, with a council that never calls a relay blocked.
func droppingOut(t *testing.T) *world {
	w := newWorld(1)
	w.patience = 700 * time.Millisecond
	w.command(t, "relay", []string{works})
	w.command(t, "council", []string{"alive"})
	w.launch()
	w.run(20 * time.Second)
	return w
}

// dropOut has the first relay fall silent and come back, so many times or until the client has paid.
func (w *world) dropOut(times int, silent, working time.Duration) {
	for ; times > 0 && w.paid == 0; times-- {
		w.set(w.relays[0], away)
		w.run(silent)
		w.set(w.relays[0], works)
		w.run(working)
	}
}

func TestBugShortSpellsAddUpToNothing(t *testing.T) {
	for silent, working := range map[time.Duration]time.Duration{1: 4, 2: 5, 4: 6, 8: 11, 12: 13, 16: 14} {
		w := droppingOut(t)
		if w.dropOut(30, silent*time.Second, working*time.Second); w.paid > 0 {
			t.Errorf("with drops of %d s, %d s apart, it paid at %v", silent, working, w.lastPaid.Sub(epoch))
		}
	}
}

// However much a relay has carried in spells, and wherever in its deadline it stops.
func TestSpellsAreNotSavedUp(t *testing.T) {
	for _, trick := range []string{away, swallows, empty, freezes, fickle, full} {
		for spells := range 8 {
			w := droppingOut(t)
			w.dropOut(spells, 2*time.Second, 12*time.Second)
			w.set(w.relays[0], trick)
			if w.run(50 * time.Second); w.paid != 1 {
				t.Errorf("after %d spells the relay is %q for 50 s, and it has paid %d", spells, trick, w.paid)
			}
		}
	}
}

func TestARelayThatIsMostlySilentIsLeft(t *testing.T) {
	for silent, working := range map[time.Duration]time.Duration{1: 1, 4: 2, 19: 5, 29: 10} {
		w := droppingOut(t)
		if w.dropOut(30, silent*time.Second, working*time.Second); w.paid == 0 || w.lastPaid.Sub(epoch) > 80*time.Second {
			t.Errorf("with drops of %d s, %d s apart: paid %d, at %v", silent, working, w.paid, w.lastPaid.Sub(epoch))
		}
	}
}

// Each drop is over before the last ping, and each spell is too short to count.
func TestBugALineThatIsNeverUpForLongCostsAVoucher(t *testing.T) {
	knownbug.Open(t, 301)
	w := droppingOut(t)
	for range 30 {
		w.offline = true
		w.run(1200 * time.Millisecond)
		w.offline = false
		w.run(1800 * time.Millisecond)
	}
	if w.paid > 0 {
		t.Errorf("it paid at %v", w.lastPaid.Sub(epoch))
	}
}

// The proxy says "succeeded" at once, even while the relay's port is silent.
func TestBugAnEarlyProxyHidesARelaysDrops(t *testing.T) {
	knownbug.Open(t, 301)
	for silent, working := range map[time.Duration]time.Duration{4: 11, 8: 11, 12: 13} {
		w := droppingOut(t)
		w.earlyProxy = true
		if w.dropOut(15, silent*time.Second, working*time.Second); w.paid > 0 {
			t.Errorf("with drops of %d s, %d s apart, it paid at %v", silent, working, w.lastPaid.Sub(epoch))
		}
	}
}
