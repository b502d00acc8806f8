package seating

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/timing"
)

// thronged sends a crowd of movers to new homes, and returns who is in each.
func thronged(n *network, movers int) map[HomeID][]Key {
	n.pass(time.Minute)
	people := map[HomeID][]Key{}
	for i := range movers {
		who, home := n.redeem(key('i', i))
		people[home] = append(people[home], who)
	}
	return people
}

func under4(n *network, _ HomeID, _ []Key) { n.rules = Revision4Rules }

func TestWhoeverLeavesANewRelayJoinsOneThatHasStoodItsTrial(t *testing.T) {
	for name, c := range map[string]struct {
		after time.Duration
		spoil func(*network, HomeID, []Key)
		joins bool
	}{
		"nobody has left":          {trialTakes, nil, true},
		"the clock has not moved":  {0, nil, true},
		"too few members doubt it": {trialTakes, func(n *network, id HomeID, _ []Key) { n.Doubt(id, 1, 2); n.Doubt(id, 1, 2) }, true},
		"enough of them do": {trialTakes, func(n *network, id HomeID, _ []Key) {
			n.Doubt(id, 1, 2)
			n.State = n.from(n.Snapshot()).State
			n.Doubt(id, 2, 2)
		}, false},
		"revision 4: it has only just begun":    {timing.Settle - time.Millisecond, under4, false},
		"revision 4: none has stood any longer": {timing.Settle, under4, true},
		"it was long ago":                       {trialCounts, nil, false},
		"somebody has left":                     {trialTakes, func(n *network, _ HomeID, in []Key) { n.leave(in[0], BlameRelay) }, false},
		"the home has a successor":              {trialTakes, func(n *network, id HomeID, _ []Key) { n.kill(id) }, false},
		"the council was restored":              {trialTakes, func(n *network, id HomeID, _ []Key) { n.homes.get(id).restored = true }, false},
		"its volunteer's cap is met":            {trialTakes, func(n *network, id HomeID, in []Key) { n.homes.get(id).last().MaxUsers = len(in) }, false},
	} {
		n := found(t, 150, 5000) // One home is open at a time.
		people := thronged(n, 200)
		trials := n.lanes[ladder.Movers].trials
		tried, blocked := trials[0].home, trials[1].home
		n.lanes[ladder.Movers].trials = trials[:2]
		n.closeHome(n.homes.get(tried))
		if c.spoil != nil {
			c.spoil(n, tried, people[tried])
		}
		n.pass(c.after)
		n = n.from(n.Snapshot())
		neighbours := n.membersOf(n.homeOf(key('i', 4000)))
		n.redeem(neighbours[len(neighbours)-1])
		_, old := n.redeem(neighbours[len(neighbours)-2])
		_, first := n.redeem(people[blocked][0])
		credit := n.lanes[ladder.Movers].credit
		_, got := n.redeem(people[blocked][1])
		if got == tried && n.lanes[ladder.Movers].credit != credit {
			t.Errorf("%s: a voucher that filled no open home has earned credit", name)
		}
		if (got == tried) != c.joins || first == tried || old == tried {
			t.Errorf("%s: it takes the second to leave a new relay: %v; the first: %v; one who leaves an old relay: %v", name, got == tried, first == tried, old == tried)
		}
		n.must(n.audit())
	}
}

// sybilsHaul returns the relays that so many vouchers find in a crowd, and the people on those relays. A Sybil that hops leaves the home that the last one bought.
func sybilsHaul(t *testing.T, rules Rules, vouchers int, during, hops bool) (relays, people int) {
	const movers, blocks = 12_000, 20
	n, known := found(t, 4000, 100_000), map[Key]bool{}
	n.rules = rules
	n.pass(time.Minute)
	last, founders := Key{}, movers
	spend := func() {
		founders++
		if !hops || last == (Key{}) {
			last = key('i', founders)
		}
		who, home := n.redeem(last)
		if r, ok := n.relayOf(home); ok {
			last, known[r.Key] = who, true
		}
	}
	for i := range movers {
		if i%(movers/blocks) == 0 {
			n.pass(blockEvery)
		}
		n.redeem(key('i', i))
		if during && i%(movers/vouchers) == 0 {
			spend()
		}
	}
	n.pass(trialTakes)
	for !during && founders < movers+vouchers {
		spend()
	}
	for key := range known {
		r, _ := n.Relay(key)
		people += r.Users
	}
	return len(known), people
}

func TestTrialsGiveSybilsNoBetterWayThanRidingInTheCrowd(t *testing.T) {
	for _, vouchers := range []int{30, 100, 400} {
		var relays, people [2]int
		for i, rules := range []Rules{MendedRules, PresentRules} {
			for way := range 4 {
				r, p := sybilsHaul(t, rules, vouchers, way&1 == 0, way&2 == 0)
				relays[i], people[i] = max(relays[i], r), max(people[i], p)
			}
		}
		if relays[1] > relays[0] || people[1] > people[0] {
			t.Errorf("%d vouchers find %v relays and %v people, without trials and with them", vouchers, relays, people)
		}
	}
}
