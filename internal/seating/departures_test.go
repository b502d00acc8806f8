package seating

import "testing"

// desert has founders pay to leave, in the random order in which they were founded.
// Of each ten whose relay is r, tenths(r) do. It returns the relays that they had.
func (n *network) desert(tenths func(r RelayStatus) int) map[Key]RelayStatus {
	relays := map[Key]RelayStatus{}
	for i := range n.identities {
		who := key('i', i)
		r, _ := n.relayOf(n.homeOf(who))
		if relays[r.Key] = r; i%10 < tenths(r) {
			n.pass(n.set.Warmup)
			n.move(who, r.Carrier)
		}
	}
	return relays
}

func TestALostCarrierRetiresOnlyBlockedRelays(t *testing.T) {
	n := foundOn(t, 800, 40_000, evenly)
	blocked := func(r RelayStatus) bool { return r.Key[8]%32 < 3 }
	relays := n.desert(func(r RelayStatus) int {
		switch {
		case blocked(r):
			return 9
		case r.Carrier == 1:
			return 4
		}
		return 0
	})
	mistakes := 0
	for _, r := range relays {
		switch retired := n.standing(r.Key) == Retired; {
		case blocked(r) && !retired:
			t.Errorf("a blocked relay on carrier %d is still in service", r.Carrier)
		case !blocked(r) && retired:
			mistakes++
		}
	}
	if mistakes > 800/100 {
		t.Errorf("%d sound relays were retired", mistakes)
	}
}

func TestAWaveRetiresRelaysThoughItHitsMost(t *testing.T) {
	n := foundOn(t, 800, 10_000, evenly)
	relays := n.desert(func(RelayStatus) int { return 10 })
	for _, r := range relays {
		if r.Users >= n.set.RetireAfter && n.standing(r.Key) != Retired {
			t.Fatal("a relay that everybody left is still in service")
		}
	}
}

func TestThoseWhoOutliveTheirRelayKeepItsCarrier(t *testing.T) {
	n := foundOn(t, 800, 40_000, evenly)
	id := n.oldestHomes(1)[0]
	n.homes.get(id).retired = true
	old := n.kill(id)
	for _, who := range n.membersOf(id) {
		if n.move(who, old.Carrier).Carrier != old.Carrier {
			t.Fatal("a relay's death was held against its carrier")
		}
	}
}
