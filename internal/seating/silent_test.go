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
	if n.relayInNeed(n.wishOf(nil, nil), impossible) != nil {
		t.Fatal("a new home would share a relay of which there is no word")
	}
}

// passHearing lets time go by, as the council's state does, with only some portals in touch.
func (n *network) passHearing(d time.Duration, heard ...Key) {
	silent := map[Key]bool{portals[0]: true, portals[1]: true}
	for _, p := range heard {
		delete(silent, p)
	}
	n.SetSilent(silent)
	for step := min(d/4, time.Hour); d > 0; d -= step {
		n.blocks++
		n.Advance(n.now+step.Milliseconds(), key('s', n.blocks))
		for _, p := range heard {
			n.Heard(p)
		}
	}
}

func (n *network) homesWithSuccessors() int {
	return count(n.homes.values, func(h *home) bool { return len(h.held) > 1 })
}

// A portal that cannot reach the council has its relays' grants for Ahead epochs, and they go on
// registering and serving. A successor within that time gives the home two working relays, against P5.
func TestRelaysThatStillHaveGrantsOutlastTheirPortalsSilence(t *testing.T) {
	for name, epochs := range map[string]time.Duration{"three epochs (control)": 3, "six epochs": 6} {
		t.Run(name, func(t *testing.T) {
			n := found(t, 400, 20_000)
			n.pass(time.Minute)
			n.passHearing(epochs*testEpoch, portals[1])
			if got := n.homesWithSuccessors(); got > 0 {
				t.Errorf("%d of %d homes were given a successor, while their relays had grants for %d more epochs; %d relays are left in the other portal's reserve",
					got, len(n.homes.values), n.set.Ahead-uint64(epochs), n.Counts().Relays[InReserve])
			}
		})
	}
}

// The council hears no portal for a day and a half, and then they come back a few minutes apart.
// No relay has failed. "No sound relay is replaced because its portal failed."
func TestTheFirstPortalBackLeavesTheOthersRelays(t *testing.T) {
	for name, apart := range map[string]time.Duration{"together (control)": 0, "two minutes apart": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			n := found(t, 400, 20_000)
			n.pass(time.Minute)
			n.passHearing(6 * testEpoch)
			n.passHearing(apart, portals[0])
			n.SetSilent(nil)
			n.Heard(portals[0])
			n.Heard(portals[1])
			n.passHearing(time.Minute, portals...)
			if got := n.homesWithSuccessors(); got > 0 {
				t.Errorf("%d of %d homes were given a successor", got, len(n.homes.values))
			}
		})
	}
}

func TestNoSilenceOfAllPortalsReplacesARelay(t *testing.T) {
	for _, epochs := range []time.Duration{20, 40} { // Grants run out before the first, and gone relays are forgotten before the second.
		n := found(t, 400, 20_000)
		n.pass(time.Minute)
		n.passHearing(epochs * testEpoch)
		if n.passHearing(testEpoch, portals[0]); n.homesWithSuccessors() > 0 || len(n.relays.values) < 400 {
			t.Errorf("after %d epochs, %d homes were given a successor, and %d relays are left", epochs, n.homesWithSuccessors(), len(n.relays.values))
		}
	}
}

func TestAStandbyDoesNotJoinARelayThatMayStillServe(t *testing.T) {
	n := found(t, 400, 20_000)
	home := n.oldestHomes(1)[0]
	first := n.kill(home)
	second, _ := n.relayOf(home)
	n.must(n.Attach(first.Key, portals[0], testOperator))
	n.must(n.Attach(second.Key, portals[1], testOperator))
	if n.passHearing(8*testEpoch, portals[0]); len(n.Seats(first.Key, n.epoch)) > 0 {
		t.Error("the home has two relays that may be working")
	}
	if n.passHearing(12*testEpoch, portals[0]); len(n.Seats(first.Key, n.epoch)) == 0 {
		t.Error("the standby does not take over once the grants have run out")
	}
}

func TestAStrainedPortalGetsNoMoverOrSuccessorWhileAnotherCan(t *testing.T) {
	for _, strained := range [][]Key{portals[:1], portals[:]} {
		n := found(t, 400, 20_000)
		n.pass(time.Minute)
		for range 200 { // so that both portals have open homes
			n.redeem(Key{})
		}
		n.pass(time.Minute)
		set := map[Key]bool{}
		for _, portal := range strained {
			set[portal] = true
		}
		n.SetStrained(set)
		wrong := func(id HomeID) bool {
			given, ok := n.relayOf(id)
			return !ok || len(strained) == 1 && set[given.Portal]
		}
		for i, home := range n.oldestHomes(12) {
			if n.kill(home); wrong(home) {
				t.Fatalf("with %d strained, home %d has the wrong successor, or none", len(strained), i)
			}
		}
		for range 100 {
			if _, home := n.redeem(Key{}); wrong(home) {
				t.Fatalf("with %d strained, someone has the wrong home, or none", len(strained))
			}
		}
	}
}

// spreadOver returns an old network whose relays are dealt out among so many portals.
func spreadOver(t *testing.T, count int) (n *network, portals []Key) {
	n = found(t, 8000, 20_000)
	for i := range count {
		portals = append(portals, key('q', i))
	}
	for i, r := range n.relays.values {
		n.must(n.Attach(r.Key, portals[i%count], testOperator))
	}
	n.pass(time.Minute)
	return n, portals
}

// percentAt moves a crowd, and returns the share of it that is sent to a portal.
func (n *network) percentAt(portal Key, movers int) int {
	sent := 0
	for i := range movers {
		_, home := n.redeem(key('i', i))
		if r, _ := n.relayOf(home); r.Portal == portal {
			sent++
		}
	}
	n.must(n.audit())
	return 100 * sent / movers
}

// floodInTurn plays a censor who keeps its relays at one portal, and floods the others two at a time. If their open homes are drawn again, all end at that one.
func floodInTurn(t *testing.T, effect func(*State, map[Key]bool)) {
	n, portals := spreadOver(t, 6)
	spared, others := portals[0], portals[1:]
	for turn := range 60 {
		effect(n.State, map[Key]bool{others[turn%len(others)]: true, others[(turn+1)%len(others)]: true})
		n.pass(n.set.Warmup)
		n.pass(n.set.Warmup)
	}
	effect(n.State, nil)
	n.pass(n.set.Warmup)
	if got := n.percentAt(spared, 1000); got > 30 {
		t.Errorf("one portal of six got %d%% of a crowd", got)
	}
}

// Bug 3493.
func TestSilencingPortalsInTurnDoesNotGatherOpenHomesAtAnother(t *testing.T) {
	floodInTurn(t, (*State).SetSilent)
}

func TestStrainingPortalsInTurnDoesNotGatherOpenHomesAtAnother(t *testing.T) {
	floodInTurn(t, (*State).SetStrained)
}

func TestOneStrainAsHomesArePreparedAndAnotherAsTheyOpenDoNotMultiply(t *testing.T) {
	n, portals := spreadOver(t, 3)
	n.rules = Revision4Rules
	n.SetStrained(map[Key]bool{portals[1]: true})
	n.Prepare(1 << 30)
	n.SetStrained(map[Key]bool{portals[2]: true})
	n.pass(time.Second)
	if got := n.percentAt(portals[0], 8000); got > 60 {
		t.Errorf("one portal of three got %d%% of a crowd", got)
	}
}
