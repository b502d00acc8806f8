package seating

import (
	"testing"
	"time"
)

// Bug 4387.
func TestAnAddressThatAHomeKnewIsNotSecretWhenItReturns(t *testing.T) {
	for away, want := range map[time.Duration]bool{40 * testEpoch: true, 350 * testEpoch: true, 400 * testEpoch: false} {
		n := found(t, 40, 400)
		gone := n.kill(n.oldestHomes(1)[0]).Relay
		n.pass(away)
		if _, remembered := n.Relay(gone.Key); remembered {
			t.Fatal("the relay is remembered")
		}
		loaded, err := Restore(n.set, n.Snapshot())
		n.must(err)
		n.State, gone.Key = loaded, key('r', 1000)
		n.must(n.Enrol(gone))
		if r := n.relays.get(gone.Key); r.exposed != want {
			t.Errorf("after %v its address counts as known: %v", away, r.exposed)
		}
	}
}
