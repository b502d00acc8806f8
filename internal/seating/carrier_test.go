package seating

import (
	"bytes"
	"slices"
	"testing"
)

// foundOn returns an old network whose relay i has the carrier that of gives.
func foundOn(t testing.TB, relays, identities int, of func(i int) Carrier) *network {
	t.Helper()
	list, keys := make([]Relay, relays), make([]Key, identities)
	for i := range list {
		list[i] = testRelay(i)
		list[i].Carrier = of(i)
	}
	for i := range keys {
		keys[i] = key('i', i)
	}
	s, err := Found(testSettings(), 0, Key{}, list, keys)
	if err != nil {
		t.Fatal(err)
	}
	return &network{State: s, t: t, identities: identities}
}

func evenly(i int) Carrier { return Carrier(1 + i/2%2) }

// move redeems a new voucher, and returns the relay that it leads to.
func (n *network) move(from Key, avoid ...Carrier) RelayStatus {
	n.t.Helper()
	n.identities++
	h, _ := n.Redeem(Redemption{Identity: key('i', n.identities), From: from, Avoid: avoid})
	r, ok := n.relayOf(h)
	if !ok {
		n.t.Fatal("the voucher led to no relay")
	}
	return r
}

func TestAvoidedCarrierIsNotGiven(t *testing.T) {
	for _, relays := range []int{40, 800, 4000} {
		n := foundOn(t, relays, 50*relays, evenly)
		for i := range 4 * relays {
			if i%10 == 0 {
				n.pass(n.set.Warmup)
			}
			if n.move(Key{}, 1).Carrier == 1 {
				t.Fatalf("of %d relays, newcomer %d got the carrier that it avoided", relays, i)
			}
		}
		snapshot := n.Snapshot()
		if twin, err := Restore(n.set, snapshot); err != nil || !bytes.Equal(twin.Snapshot(), snapshot) || twin.byCarrier != n.byCarrier {
			t.Fatal("the state does not come back from its snapshot:", err)
		}
	}
}

func TestWorstCarrierIsAvoidedFirst(t *testing.T) {
	n := foundOn(t, 800, 40_000, evenly)
	for range 100 {
		if n.move(Key{}, 2, 1).Carrier != 1 {
			t.Fatal("a client that avoids both carriers got the worse")
		}
	}
}

func TestRareCarrierCannotBeAskedFor(t *testing.T) {
	n := foundOn(t, 4000, 200_000, func(i int) Carrier {
		if i%10 == 0 {
			return 3
		}
		return evenly(i)
	})
	if n.wishOf(nil, []Carrier{1, 2}).carriers != anyCarrier&^inAnyFamily(1) {
		t.Fatal("a tenth of the relays can be singled out")
	}
}

func TestOneOperatorCannotMakeACarrierWorthAskingFor(t *testing.T) {
	const moves = 1000
	n, inventor := foundFive(t), key('o', 0)
	give := func(operator Key, c Carrier) {
		for _, k := range n.invent(operator, operator, 1000) {
			r := n.relays.get(k).Relay
			r.Carrier = c
			n.must(n.Enrol(r))
		}
		n.pass(n.set.Probation * 2)
	}
	give(inventor, 3)
	won := 0
	for range moves {
		n.pass(n.set.Warmup)
		if n.move(Key{}, 0).Operator == inventor {
			won++
		}
	}
	if won > moves/2 {
		t.Errorf("the only operator with a carrier won %d of %d who avoided the other", won, moves)
	}

	give(key('o', 1), 3)
	give(key('o', 2), 3)
	if n.restore(); n.wishOf(nil, []Carrier{0}).carriers == anyCarrier {
		t.Error("a carrier that three operators of five have cannot be asked for")
	}
}

func TestAvoidingUsesNoMoreRelays(t *testing.T) {
	learnt := func(avoid ...Carrier) int {
		n, seen := foundOn(t, 4000, 200_000, evenly), map[Key]bool{}
		for range 5000 {
			n.pass(n.set.Warmup)
			seen[n.move(Key{}, avoid...).Key] = true
		}
		return len(seen)
	}
	if plain, choosy := learnt(), learnt(1); choosy > plain {
		t.Fatalf("the same puzzles bought %d relays, and %d when they avoided a carrier", plain, choosy)
	}
}

func TestSuccessorKeepsTheCarrier(t *testing.T) {
	n := foundOn(t, 800, 40_000, evenly)
	for _, id := range n.oldestHomes(100) {
		old := n.kill(id)
		if next, ok := n.relayOf(id); !ok || next.Carrier != old.Carrier {
			t.Fatalf("a relay on carrier %d was followed by %+v", old.Carrier, next)
		}
	}
}

func TestAHomeIsOpenedForACarrierThatNoOpenHomeHas(t *testing.T) {
	n := foundOn(t, 800, 40_000, evenly)
	for _, h := range n.lanes[0].open {
		r := h.held[0].Relay
		r.Carrier = 1
		n.must(n.Enrol(r))
	}
	n.kill(n.oldestHomes(1)[0])
	if n.move(Key{}, 1).Carrier == 1 {
		t.Fatal("the rung had only the avoided carrier, and was left so")
	}
}

func TestThoseWhoOutliveTheirRelayKeepItsCarrier(t *testing.T) {
	n := foundOn(t, 800, 40_000, evenly)
	id := n.oldestHomes(1)[0]
	n.homes.get(id).restored = true // so that it gets no successor
	old := n.kill(id)
	for _, who := range n.membersOf(id) {
		if n.move(who, old.Carrier).Carrier != old.Carrier {
			t.Fatal("a relay's death was held against its carrier")
		}
	}
}

func TestAStrictLineIsGivenTheLikeliestWayThatIsCommon(t *testing.T) {
	for name, c := range map[string]struct {
		mix   []Carrier
		avoid []Carrier
		given []Carrier
	}{
		"the default mix":           {[]Carrier{1, 4, 4}, nil, []Carrier{4}},
		"its last relay was on tls": {[]Carrier{1, 4, 4}, []Carrier{5, 4}, []Carrier{4}},
		"few have port 443":         {[]Carrier{1, 1, 4, 5, 5, 5, 5}, nil, []Carrier{4}},
		"too few have port 443":     {[]Carrier{1, 1, 1, 1, 4, 5, 5, 5, 5, 5, 5}, nil, []Carrier{4, 5}},
		"too few have tls":          {[]Carrier{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 4}, nil, []Carrier{1, 4}},
		"web is not singled out":    {[]Carrier{1, 1, 1, 1, 1, 1, 1, 1, 3, 4, 4}, []Carrier{5, 4}, []Carrier{3, 4}},
	} {
		n := foundOn(t, 800, 20_000, func(i int) Carrier { return c.mix[i%len(c.mix)] })
		var given []Carrier
		for i := range 10_000 {
			if i%100 == 0 {
				n.pass(n.set.Warmup)
			}
			given = append(given, n.move(Key{}, append(c.avoid, StrictLine)...).Carrier)
		}
		if given = slices.Compact(slices.Sorted(slices.Values(given))); !slices.Equal(given, c.given) {
			t.Errorf("%s: given %v, want %v", name, given, c.given)
		}
	}
}

func TestALineThatSeemsStrictIsNotStrandedByASmallNetwork(t *testing.T) {
	n := foundOn(t, 6, 0, func(i int) Carrier { return []Carrier{4, 4, 1, 1, 1, 1}[i] })
	var given []Carrier
	for from := (Key{}); len(given) < 3; from = key('i', n.identities) {
		n.pass(n.set.Warmup)
		given = append(given, n.move(from, StrictLine).Carrier)
	}
	if !slices.Equal(given[:2], []Carrier{4, 4}) {
		t.Error("it was given", given)
	}
}
