package seating

import (
	"bytes"
	"errors"
	"testing"

	"example.com/hopscotch/internal/testbed/tier"
)

// relayAt returns the nth relay, at a host of a prefix of a network.
func relayAt(n, network, prefix, host int) Relay {
	r := testRelay(n)
	r.Tags = Tags{key('A', network<<32|prefix<<16|host), key('P', network<<16|prefix), key('N', network)}
	return r
}

// admitted offers relays, numbered from first, and counts those that are enrolled.
func (n *network) admitted(first, count int, at func(n int) Relay) (enrolled int) {
	for i := first; i < first+count; i++ {
		if err := n.Enrol(at(i)); err == nil {
			enrolled++
		} else if !errors.Is(err, ErrCrowded) {
			n.t.Fatal(err)
		}
	}
	return enrolled
}

func (n *network) restore() {
	n.t.Helper()
	restored, err := Restore(n.set, n.Snapshot())
	n.must(err)
	if !bytes.Equal(restored.Snapshot(), n.Snapshot()) {
		n.t.Fatal("the restored state differs")
	}
	n.State = restored
}

func TestLimitsOnAddressPrefixAndNetwork(t *testing.T) {
	set := testSettings()
	for name, c := range map[string]struct {
		at   func(n int) Relay
		want int
	}{
		"one address": {func(n int) Relay { return relayAt(n, 1, 1, 1) }, 1},
		"one address, at many operators": {func(n int) Relay {
			r := relayAt(n, n, 1, 1)
			r.Address, r.Portal, r.Operator = key('A', 0), key('Q', n), key('O', n)
			return r
		}, 1},
		"one prefix":  {func(n int) Relay { return relayAt(n, 1, 1, n) }, set.PerPrefix},
		"one network": {func(n int) Relay { return relayAt(n, 1, n, 1) }, set.PerWidePrefix},
	} {
		n := found(t, 40, 100)
		if got := n.admitted(100, 100, c.at); got != c.want {
			t.Errorf("%s: %d relays were enrolled, want %d", name, got, c.want)
		}
		if n.restore(); n.admitted(200, 100, c.at) > 0 {
			t.Errorf("%s: a snapshot lost the count", name)
		}
	}
}

func TestMovingFreesNoPlaceAndIsNeverRefused(t *testing.T) {
	n := found(t, 40, 100)
	first, neighbour := relayAt(100, 1, 1, 1), relayAt(101, 2, 1, 1)
	n.must(n.Enrol(first))
	n.must(n.Enrol(neighbour))
	moved := first
	moved.Portal, moved.Tags = neighbour.Portal, neighbour.Tags
	n.must(n.Enrol(moved))
	if err := n.Enrol(relayAt(102, 1, 1, 1)); !errors.Is(err, ErrCrowded) {
		t.Fatalf("a second relay at the address that one moved from: %v", err)
	}
}

func TestGoneRelayKeepsItsPlaceForAProbation(t *testing.T) {
	n := found(t, 40, 100)
	old, next := relayAt(100, 1, 1, 1), relayAt(101, 1, 1, 1)
	n.must(n.Enrol(old))
	n.must(n.Withdraw(old.Key, old.Portal))
	n.pass(n.set.Probation / 2)
	if err := n.Enrol(next); !errors.Is(err, ErrCrowded) {
		t.Fatalf("a relay took the place of one that had just left: %v", err)
	}
	n.pass(n.set.Probation / 2)
	n.must(n.Enrol(next))
	if err := n.Enrol(old); !errors.Is(err, ErrCrowded) || n.state(old.Key) != Gone {
		t.Fatalf("the old relay came back beside the new: %v", err)
	}
}

func TestTheLastRelaysAddressIsFreeAtOnce(t *testing.T) {
	n := found(t, 0, 0)
	old, next := relayAt(100, 1, 1, 1), relayAt(101, 1, 1, 1)
	n.must(n.Enrol(old))
	n.pass(n.set.Probation * 2)
	n.must(n.Withdraw(old.Key, old.Portal))
	if err := n.Enrol(next); err != nil {
		t.Fatalf("the new relay: %v", err)
	}
	if err := n.Enrol(old); !errors.Is(err, ErrCrowded) {
		t.Fatalf("the old relay: %v", err)
	}
}

func TestAnEmptyNetworkTakesOnlyAPrefixesWorthOfKeys(t *testing.T) {
	n := found(t, 0, 0)
	taken := 0
	for i := range 2 * n.set.PerPrefix {
		if r := relayAt(100+i, 1, 1, 1); n.Enrol(r) == nil {
			taken++
			n.must(n.Withdraw(r.Key, r.Portal))
		}
	}
	if taken != n.set.PerPrefix {
		t.Errorf("%d keys passed through one address", taken)
	}
}

func TestANetworkIsDrawnAsOftenAsASingleRelay(t *testing.T) {
	n := found(t, 40, 1000) // which leaves about ten in reserve
	widePrefixes := n.tally[InReserve] + 1
	n.admitted(100, n.set.PerWidePrefix, func(n int) Relay { return relayAt(n, 1, n, 1) })
	n.pass(n.set.Probation * 2)
	const draws = 4000
	crowded := 0
	for range draws {
		if n.drawAny(1, nil, anyCarrier, Exposed).WidePrefix == key('N', 1) {
			crowded++
		}
	}
	if want := draws / widePrefixes; crowded < want*3/4 || crowded > want*5/4 {
		t.Fatalf("one network of %d had %d of %d draws", widePrefixes, crowded, draws)
	}
}

// foundShared returns a network in which one operator has nine relays in ten.
func foundShared(t *testing.T, relays, identities int) (n *network, large int) {
	n = found(t, relays/10, 0)
	n.admitted(relays/10, relays*9/10, func(i int) Relay {
		r := testRelay(i)
		r.Operator = key('o', 1)
		return r
	})
	n.pass(n.set.Probation * 2)
	for range identities {
		if _, home := n.redeem(Key{}); home == 0 {
			t.Fatal("an identity was turned away")
		}
		n.pass(testEpoch / 100)
	}
	for _, h := range n.homes.values {
		if h.held[0].Operator == key('o', 1) {
			large++
		}
	}
	return n, large
}

// The cap is on an operator's chance at each draw, so this takes many homes.
func TestAnOperatorsShareIsCapped(t *testing.T) {
	tier.Slow(t)
	n, large := foundShared(t, 40_000, 100_000)
	// The expected share is the cap itself, and the margin is three standard deviations.
	if all := len(n.homes.values); all < 1000 || large > all/2+all/20 {
		t.Fatalf("one of two operators serves %d of %d homes", large, all)
	}
	// So few homes would let a chance of 55% pass. The margin here is four standard deviations.
	const draws = 40_000
	won := 0
	for range draws {
		if n.drawAny(1, nil, anyCarrier, Exposed).Operator == key('o', 1) {
			won++
		}
	}
	if won > draws/2+draws/100 {
		t.Errorf("one of two operators won %d of %d draws", won, draws)
	}
}

func TestTheCapStrandsNobody(t *testing.T) {
	n, large := foundShared(t, 100, 1500)
	if all := len(n.homes.values); large <= all*2/3+1 {
		t.Fatalf("the other operator never ran out: %d of %d homes", large, all)
	}
	home := n.homeOf(key('i', 1))
	if n.kill(home); !n.Refill(home) {
		t.Fatal("a home went without, beside a reserve")
	}
}

// In a crowded network the place of a relay that is away goes to another. If it
// could not come back, it would count as gone while its home's members used it.
func TestARelayComesBackToItsHomeInACrowdedNetwork(t *testing.T) {
	n := found(t, 400, 3000)
	home := n.homeOf(key('i', 0))
	first := n.kill(home)
	n.pass(n.set.Probation)
	neighbour := func(i int) Relay {
		r := testRelay(i)
		r.WidePrefix = first.WidePrefix
		return r
	}
	if got := n.admitted(1000, 100, neighbour); got != n.set.PerWidePrefix {
		t.Fatalf("%d neighbours were enrolled", got)
	}
	if err := n.Enrol(first.Relay); err != nil {
		t.Errorf("it was refused: %v", err)
	}
	n.kill(home)
	if r, _ := n.relayOf(home); r.Key != first.Key {
		t.Fatal("the home was given a third relay while its first was well")
	}

	// The network is now over its limit, which is no reason to refuse a brief absence.
	brief := neighbour(1000)
	n.must(n.Gone(brief.Key, brief.Portal, false))
	n.must(n.Enrol(brief))
}

func TestARelayComesBackToItsHomeBesideANewKey(t *testing.T) {
	n := found(t, 400, 3000)
	first := n.kill(n.homeOf(key('i', 0)))
	n.pass(n.set.Probation)
	other := testRelay(400)
	other.Tags = first.Tags
	n.must(n.Enrol(other))
	n.must(n.Enrol(first.Relay))
	if n.state(other.Key) != Exposed {
		t.Fatalf("the new key is %v", n.state(other.Key))
	}
}
