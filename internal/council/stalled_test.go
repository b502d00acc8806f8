package council

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestACouncilThatMakesOnlyEmptyBlocksIsStalled(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		network := newWorld(t, 1, testParams()).network
		first, err := state.New(*network.Roster())
		if err != nil {
			t.Fatal(err)
		}
		m := &member{machine: newMachine(network, first, func(*state.Effects) {})}
		for began := time.Now(); time.Since(began) <= stalledAfter; time.Sleep(time.Second) {
			m.machine.Apply([32]byte{}, nil)
		}
		if age := m.blockAge(); age <= stalledAfter {
			t.Errorf("it counts as having decided something %v ago", age)
		}
	})
}
