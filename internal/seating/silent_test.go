package seating

import (
	"testing"
	"time"
)

func TestASilentPortalCostsVouchersButNoRelay(t *testing.T) {
	n := found(t, 400, 20_000)
	home := n.oldestHomes(1)[0]
	r, _ := n.relayOf(home)
	n.SetSilent(map[Key]bool{r.Portal: true})
	n.pass(time.Minute)
	reserve := func() (count int) {
		for other := range n.Relays() {
			if other.Portal == r.Portal && other.Standing == InReserve {
				count++
			}
		}
		return count
	}
	before := reserve()

	if n.Refill(home); len(n.homes.get(home).held) != 1 {
		t.Error("the home was given a successor")
	}
	for _, member := range n.membersOf(home)[:20] {
		_, next := n.redeem(member)
		if given, ok := n.relayOf(next); !ok || given.Portal == r.Portal {
			t.Fatalf("a member who left was given %+v", given)
		}
		n.pass(time.Second)
	}
	if h, _ := n.Home(home); h.Retired || n.standing(r.Key) != Serving {
		t.Error("leaving counted as evidence of a block")
	}
	if reserve() != before {
		t.Error("one of its relays was drawn")
	}

	n.SetSilent(nil)
	for _, member := range n.membersOf(home)[20:30] {
		n.redeem(member)
	}
	if n.standing(r.Key) != Retired {
		t.Error("leaving does not count, though the portal is heard again")
	}
}
