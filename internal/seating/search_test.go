package seating

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/timing"
)

// dieWithPortal has every relay of one portal die with it, and a sibling search for those that it can.
func dieWithPortal(t *testing.T, on Carrier, withinBudget bool) {
	n := found(t, 200, 6000)
	for _, r := range slices.Collect(n.Relays()) {
		r.Carrier = on
		n.must(n.Enrol(r.Relay))
	}
	n.tick(timing.SearchAfter+time.Second, portals[0])
	homes := slices.DeleteFunc(slices.Clone(n.homes.values), func(h *home) bool { return h.users == 0 || h.last().Portal != portals[0] })
	if withinBudget {
		homes = homes[:min(len(homes), int(n.portalBudget(portals[0]).Burst))]
	}
	for _, h := range homes {
		n.Missed(h.last().Key)
	}
	n.tick(timing.DoubtBound-timing.SearchAfter, portals[0])
	if left := count(homes, func(h *home) bool { return !n.Refill(h.id) || h.last().Portal == portals[0] }); left > 0 {
		t.Errorf("%d homes of %d are left to pay", left, len(homes))
	}
}

func TestNobodyPaysForARelayThatDiedWithItsPortal(t *testing.T) { dieWithPortal(t, 0, true) }

func TestASiblingsWordCountsOnlyOnceThePortalHasLongBeenSilent(t *testing.T) {
	n := found(t, 40, 1000)
	r, _ := n.relayOf(n.homeOf(key('i', 0)))
	n.tick(timing.SearchAfter-time.Second, r.Portal)
	if n.Missed(r.Key); n.state(r.Key) != Serving {
		t.Fatal("it counted too soon")
	}
	n.tick(2*time.Second, r.Portal)
	for other := range n.Relays() {
		if n.MayBeSought(other.Key) != (other.Portal == r.Portal && other.State == Serving) {
			t.Errorf("a relay that is %v may be sought: %v", other.State, n.MayBeSought(other.Key))
		}
	}
	if n.tick(time.Second); n.MayBeSought(r.Key) {
		t.Error("it may be sought though its portal is back")
	}
}
