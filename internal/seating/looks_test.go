package seating

import (
	"bytes"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/reach"
)

// lostUDP is the wish of someone who pays to leave a udp relay.
var lostUDP = []Carrier{reach.UDP, reach.Punched, StrictLine, NoPunch}

// onUDP returns an old network whose relays are all on udp.
func onUDP(t *testing.T, relays, identities int) *network {
	return foundOn(t, relays, identities, func(int) Carrier { return reach.UDP })
}

// add enrols relays on a carrier, and returns the last.
func (n *network) add(count int, c Carrier) (r Relay) {
	for range count {
		r = testRelay(len(n.relays.values) + 1000)
		r.Carrier = c
		n.must(n.Enrol(r))
	}
	return r
}

// escaped returns a home on tls, whose people have paid to leave udp.
func escaped(t *testing.T) (*network, HomeID) {
	n := onUDP(t, 6, 4)
	n.add(1, reach.TLSElsewhere)
	home, _ := n.Redeem(Redemption{Identity: key('v', 0), From: key('i', 0), Avoid: lostUDP})
	if r, _ := n.relayOf(home); r.Carrier != reach.TLSElsewhere {
		t.Fatal("the move led to carrier", r.Carrier)
	}
	return n, home
}

// Bug 4050.
func TestASuccessorHasNoLookThatItsPeoplePaidToLeave(t *testing.T) {
	for name, prepare := range map[string]func(*network, Relay){
		"from the reserve": func(*network, Relay) {},
		"from an open home that nobody has joined": func(n *network, tcp Relay) {
			n.openHome(0, n.relays.get(tcp.Key))
		},
	} {
		for seed := range 20 {
			n, home := escaped(t)
			tcp := n.add(1, reach.TCP)
			prepare(n, tcp)
			loaded, err := Restore(n.set, n.Snapshot())
			if n.must(err); !bytes.Equal(loaded.Snapshot(), n.Snapshot()) {
				t.Fatal("the state does not come back from its snapshot")
			}
			n.State = loaded
			n.Advance(n.now, key('s', seed))
			n.kill(home)
			if r, _ := n.relayOf(home); r.Key != tcp.Key {
				t.Fatalf("%s: the successor is on carrier %d", name, r.Carrier)
			}
		}
	}
}

func TestAnAvoidedLookSucceedsOnlyWhileThereIsNoOther(t *testing.T) {
	n, home := escaped(t)
	n.kill(home)
	n.pass(12 * testEpoch)
	lastResort := n.kill(home)
	if lastResort.Carrier != reach.UDP {
		t.Fatal("with nothing else to give, the successor was on carrier", lastResort.Carrier)
	}
	n.pass(8 * testEpoch)
	n.add(2, reach.TCP)
	n.kill(home)
	if r, _ := n.relayOf(home); r.Carrier != reach.TCP {
		t.Fatal("the home kept to its last resort")
	}
	n.pass(8 * testEpoch)
	older := n.kill(home)

	n.must(n.Enrol(lastResort.Relay)) // It has served for longer.
	n.must(n.Enrol(older.Relay))
	n.kill(home)
	if r, _ := n.relayOf(home); r.Key != older.Key {
		t.Error("of two standbys, the one with the lost look serves")
	}
}

func TestAWishThatWasNotGrantedChoosesNoSuccessor(t *testing.T) {
	n := onUDP(t, 40, 1000)
	n.add(2, reach.Web)
	for i := 0; ; i++ {
		home, _ := n.Redeem(Redemption{Identity: key('v', i), Avoid: lostUDP})
		if r, _ := n.relayOf(home); r.Carrier == reach.UDP {
			if n.kill(home); n.relays.get(n.homes.get(home).last().Key).Carrier != reach.UDP {
				t.Error("a rare carrier was singled out")
			}
			return
		}
	}
}

// Bug 4650: a censor uses up the credit, and leaves every open home of the other look once, or again and again.
func TestWithNoCreditAVoucherBuysItsOldLookOnlyIfTheOtherIsDeserted(t *testing.T) {
	for name, c := range map[string]struct {
		leavers int
		avoid   []Carrier
		given   Carrier // 0 if the voucher stays unspent
	}{
		"it cries wolf":              {1, []Carrier{reach.UDP}, reach.TCP},
		"all leave":                  {3, []Carrier{reach.UDP}, reach.UDP},
		"all leave, and UDP is lost": {3, []Carrier{reach.UDP, NoUDP}, 0},
	} {
		n := foundOn(t, 2000, 30_000, evenly)
		n.pass(n.set.Warmup)
		for n.Credit(0) > 0 {
			n.openHome(0, n.drawToOpen(only(Carrier(1+n.Credit(0)%2)), Exposed))
		}
		n.pass(n.set.Warmup)
		n.lanes[0].credit.take(n.overdraft(0), n.now)
		for _, h := range n.lanes[0].open {
			for i := 0; i < c.leavers && h.last().Carrier == reach.TCP; i++ {
				n.blame(h, BlameHome)
			}
		}
		home, hint := n.Redeem(Redemption{Identity: key('v', 0), Avoid: c.avoid})
		if r, _ := n.relayOf(home); r.Carrier != c.given || c.given == 0 && (hint == 0 || n.Spent(key('v', 0))) {
			t.Errorf("%s: it got carrier %d, and the hint %v", name, r.Carrier, hint)
		}
	}
}

func TestNobodyWaitsForALookWhoseRelaysHaveAllBeenLeft(t *testing.T) {
	n, home := escaped(t)
	n.Redeem(Redemption{Identity: key('v', 1), From: key('i', 1), Avoid: lostUDP})
	n.Redeem(Redemption{Identity: key('v', 2), From: key('v', 1)})
	if r, _ := n.relayOf(home); !n.relays.get(r.Key).maybeBlocked {
		t.Fatal("nobody has left the only relay of the other look")
	}
	if r := n.move(key('i', 2), reach.UDP); r.Carrier != reach.UDP {
		t.Error("someone whose address may be all that is blocked was sent to a relay that others have left")
	}
}

func TestWhoeverHasNoUDPIsNotKeptOnItByADeadRelay(t *testing.T) {
	n := foundOn(t, 400, 20_000, evenly)
	for i := range 400 {
		from := key('i', i)
		r, alive := n.relayOf(n.homeOf(from))
		if !alive || r.Carrier != reach.UDP {
			continue
		}
		n.must(n.Gone(r.Key, r.Portal, false))
		if n.move(from, reach.UDP, reach.Punched, NoUDP).Carrier == reach.UDP {
			t.Fatal("it was sold udp again")
		}
	}
}

// Bug 4650: they may have lost it too, and never have tried that relay since.
func TestThoseWhoStayedInARetiredHomeAreNotKeptOnItsLook(t *testing.T) {
	n := foundOn(t, 400, 20_000, evenly)
	home := n.oldestHomes(1)[0]
	r, _ := n.relayOf(home)
	people := n.membersOf(home)
	for i, from := range people {
		if i == len(people)/2 {
			n.kill(home)
		}
		if n.move(from, r.Carrier).Carrier == r.Carrier {
			t.Fatalf("person %d of %d was sold that look", i, len(people))
		}
	}
}

// Bug 4371.
func TestARelayIsToldOnlyOnceSeveralHaveLeftIt(t *testing.T) {
	for people, needed := range map[int]int{1: 2, 2: 2, 3: 3, 12: 3} {
		n := found(t, 1, people)
		n.add(5, 0)
		n.pass(time.Second)
		r, _ := n.relayOf(n.homeOf(key('i', 0)))
		if len(n.membersOf(n.homeOf(key('i', 0)))) != people {
			t.Fatal("they are not in one home")
		}
		for i := range min(people, needed) {
			n.Changed()
			if _, home := n.redeem(key('i', i)); home == 0 {
				t.Fatal("the move was refused")
			}
			status, _ := n.Relay(r.Key)
			if due := i+1 == needed; status.Left != due || due && n.changed.find(r.Key) == nil {
				t.Errorf("once %d of %d have left, Left is %v", i+1, people, status.Left)
			}
		}
	}
}

// Bug 4762.
func TestWithNoReserveADeadRelaysHomeSharesAnother(t *testing.T) {
	n := found(t, 1, 4)
	n.pass(time.Second)
	other := n.add(1, 0)
	n.join(n.newHome(0, n.relays.get(other.Key)), key('v', 0))
	home := n.homeOf(key('i', 0))
	n.kill(home)
	if r, _ := n.relayOf(home); r.Key != other.Key {
		t.Error("its people must pay for the relay that could have succeeded theirs")
	}
}

// Bug 4763: its portal reports it sooner than it can have failed over.
func TestARelayBehindNATThatIsSoonBackKeepsItsPlaceInTheReserve(t *testing.T) {
	for away, want := range map[time.Duration]RelayState{20 * time.Second: InReserve, 2 * time.Minute: OnProbation} {
		n := found(t, 400, 4000)
		n.pass(3 * testEpoch)
		r := n.add(1, reach.Punched)
		n.pass(2 * testEpoch)
		n.must(n.Gone(r.Key, r.Portal, false))
		n.pass(away)
		if n.must(n.Enrol(r)); n.state(r.Key) != want {
			t.Errorf("after %v it is %v", away, n.state(r.Key))
		}
	}
}

// barSharing has someone leave every relay in service, so that none is shared.
func (n *network) barSharing() {
	for _, r := range n.relays.values {
		r.maybeBlocked = r.maybeBlocked || r.state == Serving
	}
}

// Bug 4701.
func TestNoRelayIsSeatedAtAPortalThatCannotSave(t *testing.T) {
	n := found(t, 400, 8000)
	n.pass(time.Minute)
	n.SetUnsaving(map[Key]bool{portals[0]: true})
	for _, home := range n.oldestHomes(20) {
		n.kill(home)
		if r, ok := n.relayOf(home); !ok || r.Portal == portals[0] || n.move(Key{}).Portal == portals[0] {
			t.Fatal("a successor or a newcomer's relay is missing, or is one that cannot register")
		}
	}
}

// Bugs 4424 and 5092.
func TestALookThatIsRuledOutIsNeverSold(t *testing.T) {
	for lost, word := range map[Carrier]Carrier{reach.UDP: NoUDP, reach.TLS: NoTLS} {
		for _, c := range []struct {
			oneIn, effort int // of relays on tcp, and of the voucher
			hint          time.Duration
		}{{8, 1, 0}, {8, 64, 0}, {10, 1, noRelayHint}, {10, 16, noRelayHint}, {20, 64, noRelayHint}, {400, 256, noRelayHint}, {1000, 1, noRelayHint}} {
			n := foundOn(t, 800, 8000, func(i int) Carrier {
				if i/2%c.oneIn == 0 && c.oneIn <= 400 {
					return reach.TCP
				}
				return lost
			})
			n.pass(n.set.Warmup)
			from := key('i', 0)
			for i := 0; n.homes.get(n.homeOf(from)).last().Carrier != lost; i++ {
				from = key('i', i)
			}
			home, hint := n.Redeem(Redemption{Identity: key('v', 0), From: from, Effort: c.effort, Avoid: []Carrier{lost, word}})
			r, _ := n.relayOf(home)
			if granted := c.hint == 0; hint != c.hint || granted != (r.Carrier == reach.TCP) || granted != n.Spent(key('v', 0)) || granted != n.Left(from) {
				t.Errorf("%+v without %d: it got carrier %d, and the hint %v", c, lost, r.Carrier, hint)
			}
		}
	}
}

// Bug 5402. The censor solves 5,120 puzzles' worth at each effort, and spends each voucher on leaving its last home.
func TestNoEffortAimsAVoucherAtARareLook(t *testing.T) {
	shown := func(effort int, avoid ...Carrier) int {
		n := foundOn(t, 2048, 8000, func(i int) Carrier {
			if i/2%16 == 0 {
				return reach.TCP
			}
			return reach.TLS
		})
		rare, from := map[Key]bool{}, Key{}
		for i := range 5120 / effort {
			n.pass(n.set.Warmup)
			if home, _ := n.Redeem(Redemption{Identity: key('v', i), From: from, Effort: effort, Avoid: avoid}); home != 0 {
				if r, _ := n.relayOf(home); r.Carrier == reach.TCP {
					rare[r.Key] = true
				}
				from = key('v', i)
			}
		}
		return len(rare)
	}
	for _, effort := range []int{16, 64, 256} {
		if aimed, byChance := shown(effort, reach.TLS, NoTLS), shown(effort); aimed > byChance {
			t.Errorf("at effort %d it is shown %d rare relays by asking, and %d by chance", effort, aimed, byChance)
		}
	}
}

func TestRulingOutOneLookAndAvoidingAnotherSinglesOutNoThird(t *testing.T) {
	n := foundOn(t, 800, 8000, func(i int) Carrier {
		if i/2%20 == 0 {
			return reach.TCP
		}
		return []Carrier{reach.UDP, reach.TLS}[i/2%2]
	})
	if w := n.wishOf(nil, []Carrier{reach.TLS, NoUDP}); w.carriers&only(reach.TLS) == 0 {
		t.Error("a cheap voucher may ask for one relay in twenty")
	}
	if _, hint := n.Redeem(Redemption{Identity: key('v', 0), Effort: 1, Avoid: []Carrier{NoTLS, NoUDP}}); hint == 0 {
		t.Error("a cheap voucher that rules out both has a home")
	}
}

// Bug 5401. Those who have left it may have another provider.
func TestWhoeverRulesOutUDPIsGivenARelayThatOthersLeftIfThereIsNoOther(t *testing.T) {
	n := foundOn(t, 10, 0, func(i int) Carrier {
		if i == 0 {
			return reach.TLS
		}
		return reach.Punched
	})
	n.pass(n.set.Warmup)
	for i := range 4 {
		n.Redeem(Redemption{Identity: key('v', i), Effort: 1, Avoid: []Carrier{NoPunch}})
	}
	n.pass(n.set.Warmup)
	for i := range 4 {
		n.Redeem(Redemption{Identity: key('w', i), From: key('v', i), Effort: 1})
	}
	n.pass(time.Hour)
	if r := n.move(Key{}, reach.UDP, StrictLine, NoPunch, NoUDP); r.Carrier != reach.TLS {
		t.Error("it got carrier", r.Carrier)
	}
}

// Bug 4701.
func TestASuccessorThatCannotRegisterAtAFullPortalIsReplacedAtOnce(t *testing.T) {
	for _, registered := range []bool{false, true} {
		n := found(t, 400, 8000)
		n.pass(time.Minute)
		home := n.oldestHomes(1)[0]
		n.kill(home)
		first := n.homes.get(home).last()
		if registered {
			n.Used(home, first.Key)
		}
		n.SetUnsaving(map[Key]bool{first.Portal: true})
		n.pass(2 * n.set.Warmup)
		if n.NeedsRefill(home) {
			n.Refill(home)
		}
		if now := n.homes.get(home).last(); registered != (now == first) || !registered && now.Portal == first.Portal {
			t.Errorf("registered is %v, and it is replaced: %v", registered, now != first)
		}
	}
}

// Bug 5449. The other portal has no relay to give.
func TestAHomeWaitsFreeForThePortalThatHasItsSuccessorToSaveAgain(t *testing.T) {
	for _, relays := range []int{2, 40} { // with none in reserve, and with some
		n := found(t, 1, 4)
		home := n.homeOf(key('i', 0))
		full := n.homes.get(home).last().Portal
		for i := range relays - 1 {
			r := testRelay(100 + i)
			r.Portal = full
			n.must(n.Enrol(r))
		}
		if relays == 2 {
			n.join(n.newHome(0, n.relays.get(key('r', 100))), key('v', 0))
		}
		n.SetUnsaving(map[Key]bool{full: true})
		n.kill(home)
		for waited := time.Duration(0); waited < 3*time.Minute; waited += time.Second {
			n.pass(time.Second)
			if p, _ := n.Prospect(home); p != Due {
				t.Fatalf("with %d relays, after %v its prospect is %v", relays, waited, p)
			}
		}
		if n.SetUnsaving(nil); !n.Refill(home) {
			t.Error("it gets no successor once the disk is mended")
		}
	}
}
