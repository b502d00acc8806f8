package seating

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/timing"
)

// leave has someone pay to move.
func (n *network) leave(from Key, what Blame) (Key, HomeID) {
	n.identities++
	who := key('i', n.identities)
	h, _ := n.Redeem(Redemption{Identity: who, From: from, Blame: what})
	return who, h
}

func isThronged(s *State, id HomeID) bool {
	h := s.homes.get(id)
	return h != nil && s.thronged(h.last())
}

func TestARelayIsThrongedOnlyWhileFourHaveJustBeenSentToIt(t *testing.T) {
	n := found(t, 100, 5000) // One home is open.
	n.pass(time.Hour)
	var home HomeID
	for i := range 4 {
		if isThronged(n.State, home) {
			t.Fatalf("it is thronged by %d", i)
		}
		var who Key
		who, home = n.redeem(Key{})
		n.Redeem(Redemption{Identity: who}) // A repeat sends nobody.
	}
	n.pass(timing.Settle - time.Millisecond)
	if !isThronged(n.from(n.Snapshot()).State, home) {
		t.Error("it is not thronged by four")
	}
	n.pass(time.Millisecond)
	if isThronged(n.State, home) {
		t.Error("it is still thronged")
	}
}
