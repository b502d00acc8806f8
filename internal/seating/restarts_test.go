package seating

import (
	"testing"
	"time"
)

// What is left of bug 45. A censor blocks a home's relay, and knocks it off its portal for a moment
// every 100 s. Half of the people pay to leave, without a complaint, a minute after each return.
func TestARelayThatKeepsReturningIsRetired(t *testing.T) {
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

// A relay on a poor line is away again and again. Only a return after which someone moves uses up the home's excuses.
func TestAHomeHasFourExcusesAndEarnsMore(t *testing.T) {
	n := found(t, 40, 1000)
	n.pass(time.Hour)
	home := n.homeOf(key('i', 0))
	r, _ := n.relayOf(home)
	people, moves := n.membersOf(home), 0
	outage := func(movers, wantCounted int) {
		t.Helper()
		n.must(n.Gone(r.Key, r.Portal, false))
		n.must(n.Attach(r.Key, r.Portal, testOperator))
		for range movers {
			n.Redeem(Redemption{Identity: key('m', moves), From: people[moves], Unchecked: true})
			moves++
			n.pass(time.Minute)
		}
		var err error
		n.State, err = Restore(n.set, n.Snapshot())
		n.must(err)
		for range 30 {
			n.pass(maxStep)
		}
		if left := n.homes.get(home).left; left != wantCounted {
			t.Fatalf("%d of %d moves count", left, moves)
		}
	}
	for range 10 {
		outage(0, 0)
	}
	for range 4 {
		outage(2, 0)
	}
	outage(1, 1)
	n.pass(4 * testEpoch)
	outage(1, 1)
}
