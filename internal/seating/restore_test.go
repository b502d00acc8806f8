package seating

import (
	"testing"
	"time"
)

func TestARestoredHomeGetsASuccessorOnceTheLostGrantsHaveRunOut(t *testing.T) {
	n := found(t, 40, 1000)
	home := n.homeOf(key('i', 0))
	n.Restored(1)
	n.pass(time.Duration(n.set.Ahead+2) * testEpoch)
	if n.kill(home); !n.Refill(home) {
		t.Error("the home gets no successor")
	}
}

func TestARestoredHomeGivesNoSeatThatTheLostHistoryMayHaveGranted(t *testing.T) {
	for _, lostEpochs := range []time.Duration{0, 1, 5} {
		lost := found(t, 40, 1000)
		home, backup := lost.homeOf(key('i', 0)), lost.Snapshot()
		lost.pass(lostEpochs * testEpoch)
		lost.kill(home)
		rival := lost.expect(home, Seated, "in the lost history")

		n := lost.from(backup)
		n.Restored(1)
		n.Advance(lost.now, Key{1})
		for range n.set.Ahead + 2 {
			trial := n.from(n.Snapshot())
			if trial.kill(home); trial.Refill(home) && len(lost.Seats(rival.Key, n.epoch)) > 0 {
				t.Fatalf("with %d epochs lost, two relays have one seat in epoch %d", lostEpochs, n.epoch)
			}
			n = n.from(n.Snapshot())
			n.pass(testEpoch)
		}
		if n.kill(home); !n.Refill(home) {
			t.Errorf("with %d epochs lost, the home gets no successor", lostEpochs)
		}
		n.must(n.audit())
	}
}

// from returns a network like n, but in the state of a snapshot.
func (n *network) from(snapshot []byte) *network {
	s, err := Restore(n.set, snapshot)
	n.must(err)
	other := *n
	other.State = s
	return &other
}
