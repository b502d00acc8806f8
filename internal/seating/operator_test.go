package seating

import (
	"errors"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
)

// invent has a portal report relays that do not exist, each in a network of its
// own, until it is refused. It returns those that were enrolled.
func (n *network) invent(portal, operator Key, most int) (invented []Key) {
	for range most {
		n.blocks++
		r := testRelay(1<<30 + n.blocks)
		r.Portal, r.Operator = portal, operator
		if err := n.Enrol(r); errors.Is(err, ErrTooManyRelays) {
			break
		} else if err != nil {
			n.t.Fatal(err)
		}
		invented = append(invented, r.Key)
	}
	return invented
}

func TestAPortalCannotStopOthersEnrolling(t *testing.T) {
	n := found(t, 0, 0)
	thief, sibling := portals[0], portals[1]
	invented := n.invent(thief, testOperator, maxRelays)
	if len(invented) != maxPerPortal {
		t.Fatalf("one portal enrolled %d relays", len(invented))
	}
	for i, key := range invented {
		if i%2 == 0 {
			n.must(n.Withdraw(key, thief))
		} else {
			n.must(n.Attach(key, sibling, testOperator))
		}
	}
	if n.restore(); len(n.invent(thief, testOperator, 1)) > 0 {
		t.Error("dropping relays, or passing them to a sibling, made room at once")
	}
	if len(n.invent(sibling, testOperator, 1)) == 0 {
		t.Error("its sibling can enrol nobody")
	}
}

func TestAnOperatorGainsLittleByManyPortals(t *testing.T) {
	n := found(t, 0, 0)
	enrolled := 0
	for i := range 40 {
		enrolled += len(n.invent(key('q', i), key('o', 1), maxRelays))
	}
	if enrolled != maxPerOperator {
		t.Fatalf("one operator enrolled %d relays", enrolled)
	}
	n.must(n.Enrol(testRelay(0)))
}

// Anyone can pass keys through an honest portal, one for each address and probation.
func TestPassingKeysDoNotPileUp(t *testing.T) {
	n := found(t, 400, 3000)
	known := n.kill(n.homeOf(key('i', 0)))
	n.pass(time.Duration(n.set.Absence+1) * testEpoch)
	before := len(n.relays.values)
	for i := range 20 {
		atSecret, atKnown := testRelay(1000+i), testRelay(2000+i)
		atSecret.Tags, atKnown.Tags = testRelay(1000).Tags, known.Tags
		n.must(n.Enrol(atSecret))
		n.must(n.Enrol(atKnown))
		if i == 0 {
			n.relays.get(atKnown.Key).exposed = true
		} else if n.state(atKnown.Key) != Exposed {
			t.Fatalf("key %d at a known address is %v", i, n.state(atKnown.Key))
		}
		n.must(n.Withdraw(atSecret.Key, atSecret.Portal))
		n.must(n.Withdraw(atKnown.Key, atKnown.Portal))
		n.pass(n.set.Probation)
		if kept := len(n.relays.values) - before; kept > 6 {
			t.Fatalf("%d keys at two addresses are remembered", kept)
		}
	}
}

// foundFive returns an old network of five like operators, with a portal each.
func foundFive(t *testing.T) *network {
	var relays []Relay
	for i := range 4000 {
		r := testRelay(i)
		r.Portal, r.Operator = key('q', i%5), key('o', i%5)
		relays = append(relays, r)
	}
	var identities []Key
	for i := range 30_000 {
		identities = append(identities, key('i', i))
	}
	s, err := Found(testSettings(), 0, Key{}, relays, identities)
	n := &network{State: s, t: t, identities: len(identities)}
	n.must(err)
	return n
}

func TestInventedRelaysWinNoMoreThanAShare(t *testing.T) {
	for _, c := range []struct {
		name    string
		hostile int  // operators, from the first
		cross   bool // the draw is for a successor whose own operator has none
		share   float64
	}{
		{"new homes", 1, false, 1.0 / 5},
		{"two together", 2, false, 2.0 / 5},
		{"successors that change operator", 1, true, 1.0 / 4},
	} {
		n := foundFive(t)
		invented := map[Key]bool{}
		for i := range c.hostile {
			for _, key := range n.invent(key('q', i), key('o', i), 30_000) {
				invented[key] = true
			}
		}
		n.pass(n.set.Probation * 2)
		var last *relay
		if c.cross {
			last = n.relays.get(key('r', 4))
			for _, r := range n.pooled(InReserve) {
				if r.operator == last.operator {
					n.must(n.Withdraw(r.Key, r.Portal))
				}
			}
		}
		const draws = 10_000
		won := 0
		for range draws {
			if invented[n.drawAny(1, last, anyCarrier, Exposed).Key] {
				won++
			}
		}
		if got := float64(won) / draws; got > c.share+0.02 { // four standard deviations
			t.Errorf("%s: %.3f went to invented relays, want at most %.3f", c.name, got, c.share)
		}
	}
}

// It has no homes yet, which must not earn it all the new ones, or any successors.
func TestANewOperatorWinsNoMoreThanAShare(t *testing.T) {
	n := found(t, 400, 3000)
	newcomer := key('o', 1)
	n.invent(key('q', 0), newcomer, 30_000)
	n.pass(n.set.Probation * 2)
	const draws = 10_000
	won := 0
	for range draws {
		if n.drawAny(1, nil, anyCarrier, Exposed).Operator == newcomer {
			won++
		}
	}
	if got := float64(won) / draws; got > 0.5+0.02 {
		t.Errorf("it won %.3f of the draws", got)
	}
	home := n.homeOf(key('i', 0))
	n.kill(home)
	if next, _ := n.relayOf(home); next.Operator == newcomer {
		t.Error("it won another operator's successor")
	}
}

// When relays are scarce, homes share the latest successors, which a portal can make at will.
func TestScarcityWinsNoOtherOperatorsSuccessors(t *testing.T) {
	n := foundFive(t)
	for i, r := range n.pooled(InReserve) {
		if i%4 > 0 {
			n.must(n.Withdraw(r.Key, r.Portal))
		}
	}
	if n.VouchersPerHome(0) <= 2*n.fairLoad() {
		t.Fatal("relays are not scarce")
	}
	for _, home := range n.oldestHomes(50) {
		last := n.kill(home)
		if next, _ := n.relayOf(home); next.Operator != last.Operator {
			t.Fatal("a successor is at another operator, beside a reserve at its own")
		}
	}
}

func TestInventedRelaysWinNoOtherOperatorsSuccessors(t *testing.T) {
	n := foundFive(t)
	n.invent(key('q', 0), key('o', 0), 30_000)
	n.pass(n.set.Probation * 2)
	for _, home := range n.oldestHomes(300) {
		last := n.kill(home)
		if next, _ := n.relayOf(home); next.Operator != last.Operator {
			t.Fatal("a successor is at another operator, beside a reserve at its own")
		}
	}
}

// An operator that has nothing to offer must not pass its chance to the largest.
func TestSilentOperatorsGiveAnInventorNoMoreThanAShare(t *testing.T) {
	const draws, slack = 3000, 80 // three standard deviations
	n := found(t, 0, 0)
	inventor := key('o', 10)
	n.invent(key('q', 0), inventor, 30_000)
	n.invent(key('q', 1), key('o', 11), 50)
	silent := map[Key]bool{}
	for i := 2; i < 5; i++ {
		n.invent(key('q', i), key('o', 10+i), 800)
		silent[key('q', i)] = true
	}
	n.pass(n.set.Probation * 2)
	n.SetSilent(silent)
	won := 0
	for range draws {
		if n.drawAny(1, nil, anyCarrier, Exposed).Operator == inventor {
			won++
		}
	}
	if won > draws*2/3+slack {
		t.Errorf("one of two operators that can be heard won %d of %d draws", won, draws)
	}
}

// A gone relay that a client knew is remembered for a week, and counts against the bounds.
func TestOneOperatorsHundredPortalsHoldAllOfAChurningNetwork(t *testing.T) {
	tier.Slow(t)
	const live, daily, count = 100_000, 20_000, 100
	n := found(t, 0, 0)
	var relays [count][]Key
	for epoch := range 9 * 4 {
		for i := range relays {
			portal, leaving := key('q', i), min(len(relays[i]), daily/4/count)
			for _, k := range relays[i][:leaving] {
				n.relays.get(k).exposed = true
				n.must(n.Withdraw(k, portal))
			}
			relays[i] = relays[i][leaving:]
			if relays[i] = append(relays[i], n.invent(portal, testOperator, live/count-len(relays[i]))...); len(relays[i]) < live/count {
				t.Fatalf("in epoch %d a relay was refused, with %d remembered", epoch, len(n.relays.values))
			}
		}
		n.pass(testEpoch)
	}
	t.Log(len(n.relays.values), " are remembered")
}
