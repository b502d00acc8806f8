package seating

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
)

func TestPeopleWhoOnlyLostARelayAreKeptApartFromTheBlocked(t *testing.T) {
	n := found(t, 400, 20_000)
	for i, want := range []int{ladder.Movers, ladder.Newcomers, ladder.Movers} {
		home := n.oldestHomes(3)[i]
		people := n.membersOf(home)
		switch i {
		case 1: // Churn becomes high.
			for j := range 60 {
				n.must(n.Enrol(testRelay(400 + j)))
			}
		case 2: // Someone has found the relay blocked.
			n.redeem(people[1])
		}
		for n.next(home) != (Key{}) {
		}
		_, moved := n.redeem(people[0])
		if h, ok := n.Home(moved); !ok || h.Rung != want {
			t.Errorf("a move led to %+v, and not to rung %d", h, want)
		}
	}
}

func TestRelaysOnProbationCannotMakeTheLastProvenOnesCheap(t *testing.T) {
	n := found(t, 2000, 100_000)
	for _, r := range n.pooled(InReserve)[20:] {
		n.must(n.Gone(r.Key, r.Portal, false))
	}
	n.pass(time.Minute)
	for i := range 2000 {
		n.must(n.Enrol(testRelay(2000 + i)))
	}
	if size := n.VouchersPerHome(ladder.Newcomers); size < 50*n.fairLoad() {
		t.Errorf("a home costs %d vouchers", size)
	}
}
