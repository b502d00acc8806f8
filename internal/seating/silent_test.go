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
			if other.Portal == r.Portal && other.State == InReserve {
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
	if n.homes.get(home).left > 0 || n.relays.get(r.Key).maybeBlocked {
		t.Error("leaving counted as evidence of a block")
	}
	if reserve() != before {
		t.Error("one of its relays was drawn")
	}

	n.SetSilent(nil)
	for _, member := range n.membersOf(home)[20:30] {
		n.redeem(member)
	}
	if n.homes.get(home).left != 10 {
		t.Error("leaving does not count, though the portal is heard again")
	}
}

// People would pay to move from one such home to the next for as long as the silence lasted.
func TestTheLastResortIsNotAtASilentPortal(t *testing.T) {
	n := found(t, 400, 3000)
	if _, home := n.redeem(Key{}); home == 0 {
		t.Fatal("a newcomer was turned away")
	}
	n.SetSilent(map[Key]bool{portals[0]: true, portals[1]: true})
	if n.relayInNeed(noWish, impossible) != nil {
		t.Fatal("a new home would share a relay of which there is no word")
	}
}
