package seeker_test

import (
	"testing"

	"example.com/hopscotch/internal/record/recordtest"
)

// Trying every gateway would mean waiting for any that is mute, which takes ten round trips in each round.
func TestOnceAMajorityHasAnsweredASilentReplicaIsNotTheGatewaysFault(t *testing.T) {
	t.Parallel()
	w, d := newWorld(t), new(disk)
	s := w.open(d, 0)
	w.dial(s)
	s.Close()
	w.with(func() { w.mute, w.records[1] = recordtest.NodeSeed(0).Signer().Key(), nil })
	if l := w.open(d, 0).Lookup(w.context()); !l.Majority {
		t.Fatalf("no majority answered: %v", l.Err)
	}
	w.with(func() {
		if w.askedOfMute > 3 {
			t.Errorf("in three rounds it was asked %d times", w.askedOfMute)
		}
	})
}
