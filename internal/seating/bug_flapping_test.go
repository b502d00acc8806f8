package seating

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

// What is left of bug 45. A censor blocks a home's relay, and knocks it off its portal for a moment
// every 100 s. Half of the people pay to leave, without a complaint, a minute after each return.
func TestBugARelayThatKeepsReturningIsNeverRetired(t *testing.T) {
	knownbug.Open(t, 134)
	for _, flaps := range []bool{false, true} {
		n := found(t, 40, 1000)
		n.pass(time.Hour)
		home := n.homeOf(key('i', 0))
		r, _ := n.relayOf(home)
		people := n.membersOf(home)
		for i, who := range people[:len(people)/2] {
			if flaps {
				n.must(n.Gone(r.Key, r.Portal, false))
				n.must(n.Attach(r.Key, r.Portal, testOperator))
			}
			n.pass(time.Minute)
			if to, _ := n.Redeem(Redemption{Identity: key('m', i), From: who, Unchecked: true}); to == 0 {
				t.Fatal("a move was refused")
			}
			for range 8 {
				n.pass(maxStep)
			}
		}
		if h := n.homes.get(home); !h.retired() {
			t.Errorf("flapping %v: %d of %d have paid to leave, %d count, and the home is not retired", flaps, len(people)/2, len(people), h.left)
		}
	}
}
