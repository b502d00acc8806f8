package seating

import (
	"slices"
	"testing"
	"time"
)

// lostSince returns the state that a restore makes of a backup, at the present of the history that is lost.
func (lost *network) lostSince(backup []byte) *network {
	n := lost.from(backup)
	n.Restored(1, lost.epoch)
	n.Advance(lost.now, Key{1})
	return n
}

func (n *network) receipt(who Key) Receipt {
	n.t.Helper()
	c, ok := n.ReceiptFor(who)
	if !ok {
		n.t.Fatal("there is no receipt")
	}
	return c
}

// Bug 4350. Some join homes that the backup has, and most join later ones, of which some have had successors.
func TestAReceiptGivesOnlyTheRelayThatItNames(t *testing.T) {
	for _, age := range []time.Duration{0, testEpoch, 30 * testEpoch} {
		lost := found(t, 200, 100)
		lost.pass(time.Minute)
		backup := lost.Snapshot()
		lost.pass(age)
		var receipts []Receipt
		for i := range 300 {
			who, home := lost.redeem(Key{})
			if i%40 == 39 {
				lost.kill(home)
			}
			receipts = append(receipts, lost.receipt(who))
			lost.pass(time.Second)
		}
		n, homes := lost.lostSince(backup), map[Receipt]HomeID{}
		for _, c := range receipts {
			if !n.Readmit(c) || n.Readmit(c) {
				t.Fatalf("after %v a receipt does not work exactly once", age)
			}
			home, group := n.homeOf(c.Identity), Receipt{Home: c.Home, Relay: c.Relay}
			if seated := n.Seated(home); len(seated) != 1 || seated[0].Key != c.Relay || !n.relays.get(c.Relay).exposed {
				t.Fatal("its holder can learn another relay, or that one counts as secret")
			}
			if earlier, met := homes[group]; met && earlier != home {
				t.Fatal("one home on one relay has become two")
			}
			if homes[group] = home; home != c.Home && lost.homes.get(home) != nil {
				t.Fatal("a lost home's key opens the new one")
			}
		}
		n = n.from(n.Snapshot())
		n.must(n.audit())
	}
}

// The backup has the identity. But its home has had a successor since, or all the backup's seats have run out.
func TestAReceiptGivesARelayBackToSomeoneWhoIsKnown(t *testing.T) {
	for name, since := range map[string]func(*network, HomeID) *RelayStatus{
		"a successor": func(n *network, home HomeID) *RelayStatus { return new(n.kill(home)) },
		"a week":      func(n *network, _ HomeID) *RelayStatus { n.pass(28 * testEpoch); return nil },
	} {
		lost, who := found(t, 40, 1000), key('i', 0)
		backup := lost.Snapshot()
		dead := since(lost, lost.homeOf(who))
		c, n := lost.receipt(who), lost.lostSince(backup)
		if dead != nil {
			if n.Readmit(c) {
				t.Error("it leaves a home that is served")
			}
			n.must(n.Gone(dead.Key, dead.Portal, true))
		}
		users := n.Counts().Users
		if !n.Readmit(c) || n.Readmit(c) {
			t.Fatalf("after %s the receipt does not work exactly once", name)
		}
		if r, _ := n.relayOf(n.homeOf(who)); r.Key != c.Relay || n.Counts().Users != users {
			t.Errorf("after %s it has another relay, or counts twice", name)
		}
		n.must(n.from(n.Snapshot()).audit())
	}
}

// Its people are counted in the homes that have lost their seats on it.
func TestAFullRelayTakesItsOwnPeopleBack(t *testing.T) {
	lost, who := found(t, 40, 1000), key('i', 0)
	r, _ := lost.relayOf(lost.homeOf(who))
	r.MaxUsers = r.Users
	lost.must(lost.Enrol(r.Relay))
	backup := lost.Snapshot()
	lost.pass(28 * testEpoch)
	n, stranger := lost.lostSince(backup), lost.receipt(who)
	for _, who := range lost.membersOf(lost.homeOf(who)) {
		if !n.Readmit(lost.receipt(who)) {
			t.Fatal("it has no room for one of its own")
		}
	}
	if stranger.Identity = key('l', 0); n.Readmit(stranger) {
		t.Error("it takes more than its volunteer allows")
	}
}

func TestAHomeThatStandsInForALostOneWaitsForTheLostGrants(t *testing.T) {
	lost := found(t, 40, 0)
	backup := lost.Snapshot()
	first, home := lost.redeem(Key{})
	c := lost.receipt(first)
	late := c
	late.Identity = key('l', 0)

	n := lost.lostSince(backup)
	if !n.Readmit(c) || n.homeOf(first) == home {
		t.Fatal("no home stands in")
	}
	home = n.homeOf(first)
	early := n.from(n.Snapshot())
	if early.kill(home); early.Refill(home) {
		t.Error("it has a successor while the lost history's may still register")
	}
	n.pass(time.Duration(n.set.Ahead+2) * testEpoch)
	old := n.kill(home)
	if !n.Refill(home) {
		t.Fatal("it never has a successor")
	}
	if n.must(n.Enrol(old.Relay)); n.Readmit(late) {
		t.Error("a late receipt shows that successor, or makes a second home that can have one")
	}
}

func TestWhichReceiptsAreOfNoUse(t *testing.T) {
	lost := found(t, 40, 0)
	backup := lost.Snapshot()
	who, _ := lost.redeem(Key{})
	good := lost.receipt(who)
	for name, spoil := range map[string]func(*network, *Receipt){
		"its relay is gone":       func(n *network, c *Receipt) { n.must(n.Gone(c.Relay, n.PortalOf(c.Relay), false)) },
		"its relay is unknown":    func(_ *network, c *Receipt) { c.Relay = key('r', 999) },
		"it has no such lane":     func(_ *network, c *Receipt) { c.Lane = lanes },
		"it is dated ahead":       func(_ *network, c *Receipt) { c.Epoch += 2 },
		"the rules are earlier":   func(n *network, _ *Receipt) { n.rules = Revision4Rules },
		"its negative has a home": func(n *network, c *Receipt) { n.Readmit(*c); c.Identity[31] ^= 0x80 },
		"its holder has used it, moved, and been forgotten": func(n *network, c *Receipt) {
			n.Readmit(*c)
			n.redeem(c.Identity)
			if _, gives := n.ReceiptFor(c.Identity); gives {
				t.Error("one who has moved is given a receipt")
			}
			for n.Spent(c.Identity) {
				n.pass(testEpoch)
			}
		},
	} {
		n, c := lost.lostSince(backup), good
		if !n.MayReadmit(c) {
			t.Fatal("a good one is of no use")
		}
		spoil(n, &c)
		if before := n.Snapshot(); n.Readmit(c) || !slices.Equal(before, n.Snapshot()) {
			t.Errorf("it works, though %s", name)
		}
	}
}
