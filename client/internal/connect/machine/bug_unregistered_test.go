package machine_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

// The relay dies while no portal can save its successor's grant, so that cannot register.
func TestBugASuccessorThatCannotRegisterYetIsLeft(t *testing.T) {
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
		knownbug.Open(t, 353)
		if paidAfter(t, 130*time.Second) > 0 {
			t.Error("it paid")
		}
	})
}
