package seating

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/testbed/tier"
)

// buy spends a new voucher of some effort, and returns the identity and its home.
func (n *network) buy(from Key, effort int) (Key, HomeID) {
	n.identities++
	who := key('i', n.identities)
	h, _ := n.Redeem(Redemption{Identity: who, From: from, Effort: effort})
	return who, h
}

func TestOnlyEqualEffortsShareANewHome(t *testing.T) {
	n := found(t, 400, 20_000)
	rungOf := func(from Key, effort int) int {
		_, id := n.buy(from, effort)
		h, _ := n.Home(id)
		return h.Rung
	}
	founder, stranger := key('i', 0), key('x', 0)
	got := []int{
		rungOf(Key{}, 1), rungOf(stranger, 15), rungOf(founder, 1), rungOf(founder, 1), // it has left by now
		rungOf(Key{}, 16), rungOf(key('i', 1), 64), rungOf(Key{}, 255), rungOf(Key{}, 1000),
	}
	if want := []int{0, 0, 1, 0, 2, 3, 3, 4}; !slices.Equal(got, want) {
		t.Fatalf("rungs %v, want %v", got, want)
	}
}

// However a censor treats its homes, it is shown a relay only for a home's worth of vouchers.
func TestARelayCostsAHomefulOfVouchers(t *testing.T) {
	tier.Slow(t)
	const vouchers = 5000
	for _, attack := range []string{"sit", "leave", "knock out"} {
		for rung := range ladder.Rungs {
			n := found(t, 4000, 200_000)
			most := int(n.overdraft(rung).Burst) + vouchers/n.VouchersPerHome(rung)
			most++ // a chain of moves begins on the first rung
			homes, last := map[HomeID]bool{}, Key{}
			for i := range vouchers {
				from := Key{}
				if attack == "leave" {
					from = last
				} else if rung == ladder.Movers {
					from = key('i', i)
				}
				who, home := n.buy(from, ladder.Effort(rung))
				if home != 0 {
					homes[home], last = true, who
					if attack == "knock out" {
						r, _ := n.relayOf(home)
						n.must(n.Gone(r.Key, r.Portal, false))
						n.must(n.Attach(r.Key, r.Portal, testOperator))
					}
				}
				n.pass(100 * time.Millisecond)
			}
			if len(homes) > most || len(homes) < vouchers/n.VouchersPerHome(rung)/2 {
				t.Errorf("%s on rung %d: %d vouchers bought %d homes, want at most %d", attack, rung, vouchers, len(homes), most)
			}
			if _, home := n.buy(Key{}, ladder.Effort(ladder.Top-oneIf(rung == ladder.Top))); home == 0 {
				t.Errorf("%s on rung %d shut another rung", attack, rung)
			}
			n.must(n.audit())
		}
	}
}

func TestAVoucherThatFindsNoHomeCountsOnceAndStaysGood(t *testing.T) {
	n := found(t, 4000, 200_000)
	const effort = 16
	knockOut := func() (waiting Key) {
		for {
			who, home := n.buy(Key{}, effort)
			if home == 0 {
				return who
			}
			r, _ := n.relayOf(home)
			n.must(n.Gone(r.Key, r.Portal, false))
		}
	}
	v := Redemption{Identity: knockOut(), From: key('i', 0), Effort: effort}
	for range 1000 {
		if home, hint := n.Redeem(v); home != 0 || hint < ladder.LongHint {
			t.Fatalf("asking again gave home %d, hint %v", home, hint)
		}
	}
	if _, ok := n.CheckIn(v.Identity); ok || n.homeLeft(v.From) == nil {
		t.Fatal("a voucher that waits is an identity, or its owner has lost the old home")
	}
	for n.restore(); n.Credit(ladder.FirstCostly) == 0; {
		n.identities++
		v := Redemption{Identity: key('i', n.identities), Effort: effort}
		if home, _ := n.Redeem(v); home != 0 {
			break
		}
	}
	if home, _ := n.Redeem(v); home == 0 {
		t.Fatal("other people's vouchers opened a home, and the first has no place in it")
	}
	n.must(n.audit())
}

func TestCheapVouchersLeaveMemoryForDearOnes(t *testing.T) {
	n := found(t, 400, 700)
	n.set.Identities = 1024
	admitted := func(effort int) (count int) {
		for ; ; count++ {
			if _, home := n.buy(Key{}, effort); home == 0 {
				return count
			}
		}
	}
	if got := [...]int{admitted(1), admitted(16), admitted(1), admitted(256)}; got != [...]int{68, 192, 0, 48} {
		t.Fatalf("admitted %v", got)
	}
}

func TestAnIdentityThatMovedIsForgottenOnceItsVoucherHasExpired(t *testing.T) {
	n := found(t, 400, 700)
	moved, stayed := key('i', 0), key('i', 1)
	former := n.homeOf(moved)
	n.pass(time.Duration(n.set.Spent) * testEpoch) // its time is counted from the move
	n.redeem(moved)
	for range n.set.Spent {
		n.pass(testEpoch)
		if home, _ := n.Redeem(Redemption{Identity: moved}); home != former {
			t.Fatal("a voucher that is still good bought a second home")
		}
	}
	n.pass(sweepEvery * testEpoch)
	if n.homeOf(moved) != 0 || n.homeOf(stayed) == 0 || n.Counts().Identities != 700 {
		t.Fatalf("checking in kept it, or others went with it: %+v", n.Counts())
	}
	n.must(n.audit())
}

// A rush on the top rung gets small homes only while over half of a comfortable reserve is left.
func TestSmallHomesLeaveAReserveAndRoomForNewcomers(t *testing.T) {
	n := found(t, 4000, 200_000)
	half, small := n.set.comfortable(n.usable())/2, n.VouchersPerHome(ladder.Top)
	for range 20_000 {
		if _, home := n.buy(Key{}, ladder.Effort(ladder.Top)); home == 0 {
			t.Fatal("a voucher on the top rung was turned away")
		}
		n.pass(100 * time.Millisecond)
		if reserve := n.tally[InReserve]; reserve < half && n.VouchersPerHome(ladder.Top) < n.fairLoad() {
			t.Fatalf("homes are still small with %d relays in reserve", reserve)
		}
	}
	if small >= n.set.MinHome || n.VouchersPerHome(ladder.Top) == small || n.tally[InReserve] < half {
		t.Fatalf("homes went from %d to %d, and left %+v", small, n.VouchersPerHome(ladder.Top), n.Counts())
	}
	for rung := range ladder.Rungs {
		if _, home := n.buy(Key{}, ladder.Effort(rung)); home == 0 {
			t.Errorf("a newcomer with an effort of %d was turned away", ladder.Effort(rung))
		}
	}
	n.must(n.audit())
}

func TestAFloodLeavesRelaysForSuccessors(t *testing.T) {
	n := found(t, 400, 20_000)
	home := n.homeOf(key('i', 0))
	for range 200_000 {
		if _, given := n.redeem(Key{}); given == 0 {
			t.Fatal("a newcomer was turned away")
		}
		n.pass(time.Millisecond * 50)
	}
	if n.kill(home); n.tally[InReserve] == 0 || !n.Refill(home) {
		t.Fatalf("ten times the population took the whole reserve: %+v", n.Counts())
	}
}

func TestAHomeIsRetiredWhenAQuarterHaveLeftAndNoRelayEverIs(t *testing.T) {
	for _, quarter := range []bool{false, true} {
		n := found(t, 400, 20_000)
		home := n.homeOf(key('i', 0))
		r, _ := n.relayOf(home)
		members := n.membersOf(home)
		for _, who := range members[:(len(members)-1)/4+oneIf(quarter)] {
			n.redeem(who)
		}
		for range 2 * n.set.Ahead {
			n.pass(testEpoch)
		}
		if n.state(r.Key) != Serving || len(n.Seats(r.Key, n.epoch+n.set.Ahead)) != 1 {
			t.Error("those who stayed lost their relay")
		}
		if n.kill(home); n.Refill(home) == quarter {
			t.Errorf("a quarter have left: %v; a successor: %v", quarter, !quarter)
		}
	}
}

func TestARelayThatEverybodyLeftIsDrawnLast(t *testing.T) {
	n := found(t, 20, 10)
	n.pass(time.Minute)
	home := n.homeOf(key('i', 0))
	left, _ := n.relayOf(home)
	for _, who := range n.membersOf(home) {
		n.redeem(who)
	}
	if n.restore(); n.state(left.Key) != MaybeBlocked {
		t.Fatalf("it is %v", n.state(left.Key))
	}
	_, other := n.redeem(Key{})
	n.barSharing()
	for {
		secret := n.tally[InReserve]
		r := n.successor(n.homes.get(other))
		if (r.Key == left.Key) != (secret == 0) {
			t.Fatalf("with %d relays in reserve, the one drawn is %v", secret, r.state)
		}
		if secret == 0 {
			break
		}
		n.must(n.Withdraw(r.Key, r.Portal))
	}
	for _, r := range slices.Collect(n.Relays()) {
		if r.Key != left.Key {
			n.must(n.Gone(r.Key, r.Portal, false))
		}
	}
	if _, home := n.redeem(Key{}); !slices.Contains(n.seatedKeys(home), left.Key) {
		t.Fatal("a newcomer was not given the only relay there is")
	}
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
