package seating

import (
	"testing"
	"time"
)

// A home's relay dies while the council is slow, and its people reach their deadline. When the council is
// back it applies the portal's report and their moves together. They have left a dead relay, and nobody can
// have tried its successor, which has not even registered. Yet the moves count as evidence that it is blocked.
func TestLeavingADeadRelayDoesNotRetireTheHomeOfItsSuccessor(t *testing.T) {
	for name, movers := range map[string]int{"nobody moves (control)": 0, "a third move": 3} {
		t.Run(name, func(t *testing.T) {
			n := found(t, 400, 20_000)
			home := n.homeOf(key('i', 0))
			members := n.membersOf(home)
			n.kill(home)
			successor, ok := n.relayOf(home)
			if !ok {
				t.Fatal("the home has no successor")
			}
			for _, who := range members[:movers*len(members)/9] {
				n.redeem(who)
			}
			if n.relays.get(successor.Key).maybeBlocked {
				t.Error("a relay that nobody has tried is taken to be blocked")
			}
			n.Used(home, successor.Key)
			n.pass(8 * testEpoch)
			if n.kill(home); !n.Refill(home) {
				t.Error("two days later the successor dies, and the home gets no other")
			}
		})
	}
}

func TestOnlyMovesFromAWorkingRelayCount(t *testing.T) {
	replace := func(n *network, home HomeID) {
		n.kill(home)
		successor, _ := n.relayOf(home)
		n.Used(home, successor.Key)
	}
	pass := func(d time.Duration) func(*network, HomeID) {
		return func(n *network, _ HomeID) { n.pass(d) }
	}
	restart := func(n *network, home HomeID) {
		r, _ := n.relayOf(home)
		n.must(n.Gone(r.Key, r.Portal, false))
		n.must(n.Attach(r.Key, r.Portal, testOperator))
	}
	type steps []func(*network, HomeID)
	for name, c := range map[string]struct {
		before, after   steps
		checked, counts bool
	}{
		"the relay works":                 {counts: true},
		"the successor has registered":    {before: steps{replace, pass(time.Minute)}},
		"the mover tried the successor":   {before: steps{replace}, checked: true, counts: true},
		"the successor came long ago":     {before: steps{replace, pass(time.Hour)}, counts: true},
		"the relay has just returned":     {before: steps{restart}},
		"the report comes after the move": {after: steps{pass(time.Second), replace}},
		"and after the time has leapt":    {after: steps{pass(time.Hour), replace}},
	} {
		n := found(t, 40, 1000)
		n.pass(time.Hour)
		home := n.homeOf(key('i', 0))
		for _, step := range c.before {
			step(n, home)
		}
		n.Redeem(Redemption{Identity: key('m', 0), From: key('i', 0), Unchecked: !c.checked})
		var err error
		n.State, err = Restore(n.set, n.Snapshot())
		n.must(err)
		for _, step := range c.after {
			step(n, home)
		}
		for range 10 {
			n.pass(maxStep)
		}
		if h := n.homes.get(home); (h.left == 1) != c.counts || h.last().maybeBlocked != c.counts {
			t.Errorf("%s: %d moves count, and the relay is taken to be blocked: %v", name, h.left, h.last().maybeBlocked)
		}
	}
}
