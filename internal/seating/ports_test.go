package seating

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/timing"
)

// behindNAT returns an old network in which one relay in five has an open port. So many of the identities need one.
func behindNAT(t *testing.T, relays, needPorts int) *network {
	var list []Relay
	var keys []Key
	rng := rand.New(rand.NewPCG(1, 1))
	for i := range relays {
		if list = append(list, testRelay(i)); rng.IntN(5) > 0 {
			list[i].Carrier = reach.Punched
		}
	}
	for i := range 50 * relays {
		keys = append(keys, key('i', i))
	}
	n := &network{t: t, identities: len(keys)}
	var err error
	n.State, err = Found(testSettings(), 0, Key{}, list, keys, keys[:needPorts]...)
	n.must(err)
	return n
}

// saying spends a new voucher, and returns the relay that it bought, if any.
func (n *network) saying(from Key, avoid ...Carrier) (who Key, r RelayStatus, ok bool) {
	n.identities++
	who = key('i', n.identities)
	home, _ := n.Redeem(Redemption{Identity: who, From: from, Avoid: avoid})
	r, ok = n.relayOf(home)
	return who, r, ok
}

func TestScarcePortsGoToJustThoseWhoCannotPunch(t *testing.T) {
	n := behindNAT(t, 2000, 20_000)
	for i := range 3000 {
		avoid := [][]Carrier{{NoPunch}, nil, {NoIPv6}, {StrictLine}, {reach.Punched}}[i%5]
		if _, r, ok := n.saying(Key{}, avoid...); !ok || (r.Carrier != reach.Punched) != (i%5 == 0) {
			t.Fatalf("saying %v bought %+v", avoid, r)
		}
		if n.pass(time.Second); i%1000 == 0 {
			n.restore()
		}
	}
	n.must(n.audit())
}

func TestAHomeThatNeedsAPortNeverGetsASuccessorBehindNAT(t *testing.T) {
	n := behindNAT(t, 200, 2000)
	who, _, _ := n.saying(Key{}, NoPunch)
	n.restore()
	for _, r := range n.relays.values {
		if r.Carrier != reach.Punched {
			n.must(n.Gone(r.Key, r.Portal, false))
		}
	}
	n.pass(time.Minute)
	for _, who := range []Key{who, key('i', 0)} {
		if n.Refill(n.homeOf(who)) {
			t.Error("it got one")
		}
		if _, r, ok := n.saying(who, NoPunch); ok {
			t.Errorf("a voucher was spent on %+v", r)
		}
	}
}

func TestAHomeThatNeedsAPortAwaitsNoReserveBehindNAT(t *testing.T) {
	n := behindNAT(t, 200, 2000)
	who, serving, _ := n.saying(Key{}, NoPunch)
	silent := portals[0]
	if serving.Portal == silent {
		silent = portals[1]
	}
	n.tick(time.Second, silent)
	for _, r := range n.relays.values {
		if r.Key == serving.Key || r.Carrier != reach.Punched && r.state != Serving {
			n.must(n.Gone(r.Key, r.Portal, false))
		}
	}
	n.barSharing()
	n.tick(time.Second, silent)
	n.Refill(n.homeOf(who))
	n.tick(2*timing.RestartWait, silent)
	n.expect(n.homeOf(who), NoneWillCome, "while a portal is silent")
}

// The censor leaves each home at once, so that another must be opened.
func TestOtherPeoplesVouchersBuyACensorNoOpenPorts(t *testing.T) {
	n := behindNAT(t, 4000, 40_000)
	const puzzles = 200
	lane, known := n.Lane(ladder.Movers, []Carrier{NoPunch}), map[Key]bool{}
	most := int(n.set.Overdraft(ladder.Movers, 4000/5).Burst) + puzzles/n.VouchersPerHome(lane) + 1 // rounded up
	sybil := key('i', 0)
	for i := range puzzles {
		for j := range 60 {
			if _, _, ok := n.saying(key('i', 40_000+60*i+j)); !ok {
				t.Fatal("the censor shut out someone who can punch")
			}
		}
		if next, r, ok := n.saying(sybil, NoPunch); ok {
			sybil, known[r.Key] = next, true
		}
		n.pass(10 * time.Second)
	}
	if len(known) > most || len(known) == 0 {
		t.Errorf("it learnt %d, and paid for %d", len(known), most)
	}
}

func TestFakesInAFewNetworksCannotMakePortsSeemScarce(t *testing.T) {
	n := found(t, 100, 5000)
	for i := range 600 {
		r := testRelay(1000 + i)
		r.Carrier, r.WidePrefix = reach.Punched, key('n', 1000+i%10)
		n.must(n.Enrol(r))
	}
	if n.portsScarce() {
		t.Error("everyone would be steered to them")
	}
}
