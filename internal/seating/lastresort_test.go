package seating

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
)

// restarted returns a small network whose relays have been restarted until each holds all the homes that it may.
func restarted(t *testing.T, relays int) *network {
	n := found(t, relays, 100*relays)
	for range 100 * relays {
		n.redeem(Key{})
		for i := range relays {
			r := testRelay(i)
			n.must(n.Gone(r.Key, r.Portal, false))
			n.must(n.Enrol(r))
		}
		n.pass(testEpoch)
		for i := range n.identities + 1 {
			n.CheckIn(key('i', i))
		}
		if count(n.relays.values, func(r *relay) bool { return len(r.homes) < maxShared }) == 0 {
			return n
		}
	}
	t.Fatal("the relays never filled up")
	return nil
}

// Rule 3 holds of closed homes too: a rung's credit bounds the relays that its vouchers reveal.
func TestClosedHomesDoNotRevealARelayForEachPuzzle(t *testing.T) {
	const relays, puzzles = 60, 100
	for name, moves := range map[string]bool{"newcomers": false, "a chain of moves": true} {
		t.Run(name, func(t *testing.T) {
			n := restarted(t, relays)
			n.pass(2 * time.Hour)
			rungs, known, last := []int{ladder.Newcomers}, map[Key]bool{}, Key{}
			if moves {
				rungs = append(rungs, ladder.Movers)
			}
			allowed := 0
			for _, rung := range rungs {
				allowed += n.Credit(rung) + puzzles/n.VouchersPerHome(rung) + 1
			}
			for range puzzles {
				who, home := n.redeem(last)
				if home == 0 {
					continue
				}
				if h := n.homes.get(home); h.lane > ladder.Movers || n.age(h) > 0 {
					t.Fatalf("a home that has just been joined counts as of rung %d, and closed for %d epochs", h.lane, n.age(h))
				}
				r, _ := n.relayOf(home)
				if known[r.Key] = true; moves {
					last = who
				}
			}
			n.must(n.audit())
			if len(known) == 0 || len(known) > allowed {
				t.Errorf("%d puzzles revealed %d of %d relays, on credit for %d", puzzles, len(known), relays, allowed)
			}
		})
	}
}
