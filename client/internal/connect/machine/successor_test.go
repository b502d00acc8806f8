package machine_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

// The relay dies while its successor's portal cannot save the grant, so that cannot register. Some other portal can, so members see no outage.
func TestASuccessorThatCannotRegisterYetIsAwaited(t *testing.T) {
	paidAfter := func(t *testing.T, fault time.Duration) int {
		w := newWorld(1)
		w.command(t, "relay", []string{works})
		w.launch()
		w.run(20 * time.Second)
		w.set(w.relays[0], dead)
		w.council, w.unregistered = "refilled", true
		w.run(fault)
		w.council, w.unregistered = honest, false
		if w.run(20 * time.Second); !w.online() {
			t.Error("it is offline")
		}
		return w.paid
	}
	t.Run("for 50 s", func(t *testing.T) {
		if paidAfter(t, 50*time.Second) > 0 {
			t.Error("it paid")
		}
	})
	t.Run("control, a hostile one never registers", func(t *testing.T) {
		if paidAfter(t, 130*time.Second) == 0 {
			t.Error("it stayed")
		}
	})
	t.Run("for minutes", func(t *testing.T) {
		knownbug.Open(t, 353, "it paid")
		if paidAfter(t, 130*time.Second) > 0 {
			t.Error("it paid")
		}
	})
}

// It withholds its registration for a while, and then gives it with its port shut.
func TestALateRegistrationWinsASuccessorNoTime(t *testing.T) {
	for withheld := 5 * time.Second; withheld < 2*time.Minute; withheld += 6 * time.Second {
		w := newWorld(1)
		w.command(t, "relay", []string{works})
		w.launch()
		w.run(20 * time.Second)
		w.set(w.relays[0], dead)
		w.council, w.unregistered, w.fresh = "refilled", true, []string{blocked}
		w.run(withheld)
		w.council, w.unregistered = honest, false
		for end := w.now.Add(time.Minute); w.paid == 0 && w.now.Before(end); w.run(100 * time.Millisecond) {
			if len(w.saved.Relays) > 1 {
				w.council = "alive"
			}
		}
		if after := w.lastPaid.Sub(epoch) - 20*time.Second; w.paid == 0 || after > 100*time.Second {
			t.Errorf("withheld for %v: paid %d, after %v", withheld, w.paid, after)
		}
	}
}
