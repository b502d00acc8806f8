package seating

import "testing"

func TestAJumpOfTimeForgetsNothing(t *testing.T) {
	n := found(t, 40, 200)
	gone := n.kill(n.homeOf(key('i', 0)))
	before := n.Counts()
	n.Advance(n.now+1000*testEpoch.Milliseconds(), Key{})
	n.pass(2 * sweepEvery * testEpoch)
	_, remembered := n.Relay(gone.Key)
	after := n.Counts()
	if kept := remembered && after.Identities == before.Identities && after.Users == before.Users; !kept {
		t.Errorf("the gone relay is remembered: %v; %+v became %+v", remembered, before, after)
	}
	if n.pass(360 * testEpoch); n.Counts().Identities > 0 {
		t.Error("three months of real silence forget nobody")
	}
}
