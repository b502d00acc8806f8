package seating

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/tariff"
)

// bid redeems a new voucher for a rung.
func (n *network) bid(rung int, from Key) (who Key, home HomeID, hint time.Duration) {
	n.identities++
	who = key('i', n.identities)
	home, hint = n.Redeem(Redemption{Identity: who, From: from, Effort: tariff.Effort(rung)})
	return who, home, hint
}

func TestRungsAreApart(t *testing.T) {
	n := found(t, 400, 20_000)
	rungOf := func(rung int, from Key) (Key, int) {
		who, home, _ := n.bid(rung, from)
		return who, n.Rung(home)
	}
	newcomer, first := rungOf(tariff.Newcomers, Key{})
	_, second := rungOf(tariff.Newcomers, newcomer)
	_, third := rungOf(tariff.Newcomers, key('i', 0))
	_, twice := rungOf(tariff.Newcomers, key('i', 0))
	_, stranger := rungOf(tariff.Newcomers, key('x', 0))
	_, dear := rungOf(tariff.FirstDear, key('i', 1))
	_, top := rungOf(tariff.Top, Key{})
	want := []int{tariff.Newcomers, tariff.Blocked, tariff.Blocked, tariff.Blocked, tariff.Newcomers, tariff.FirstDear, tariff.Top}
	if got := []int{first, second, third, twice, stranger, dear, top}; !slices.Equal(got, want) {
		t.Fatalf("rungs %v, want %v", got, want)
	}
}

// However a censor spoils homes, it is shown one relay for a homeful of vouchers.
func TestSpoilingHomesBuysNoRelays(t *testing.T) {
	for name, spoil := range map[string]func(n *network, who Key, r RelayStatus) (from Key){
		"filling": func(*network, Key, RelayStatus) Key { return Key{} },
		"leaving": func(_ *network, who Key, _ RelayStatus) Key { return who },
		"knocking out": func(n *network, _ Key, r RelayStatus) Key {
			n.must(n.Gone(r.Key, r.Portal, false))
			n.must(n.Back(r.Key, r.Portal))
			return Key{}
		},
	} {
		for _, rung := range []int{tariff.Newcomers, tariff.FirstDear} {
			const vouchers = 2000
			n, seen, from := found(t, 4000, 200_000), map[Key]bool{}, Key{}
			size := n.HomeSize(rung)
			for range vouchers {
				who, home, hint := n.bid(rung, from)
				if r, ok := n.relayOf(home); ok {
					seen[r.Key], from = true, spoil(n, who, r)
				} else if hint < minHint || hint > maxHint {
					t.Fatalf("%s: hint %v", name, hint)
				}
				n.pass(time.Second)
			}
			// Two cohorts were ready before, and leaving takes it to the next rung after one voucher.
			overdraft := n.overdraft(rung)
			limit := 1 + vouchers/size + int(overdraft.Burst+overdraft.Rate) + 2*n.width(rung)
			if len(seen) > limit || len(seen) <= n.width(rung) {
				t.Errorf("%s on rung %d showed %d relays, want at most %d", name, rung, len(seen), limit)
			}
			if _, home, _ := n.bid(tariff.Top, Key{}); home == 0 {
				t.Errorf("%s on rung %d shut the top", name, rung)
			}
			n.must(n.audit())
		}
	}
}

func TestThoseWhoWaitPayForTheNextHome(t *testing.T) {
	n := found(t, 100, 3000)
	var waiting []Key
	for len(waiting) == 0 {
		who, home, _ := n.bid(tariff.Newcomers, Key{})
		if r, ok := n.relayOf(home); ok {
			n.must(n.Gone(r.Key, r.Portal, false))
			n.must(n.Back(r.Key, r.Portal))
		} else {
			waiting = append(waiting, who)
		}
	}
	for range 100 {
		if home, _ := n.Redeem(Redemption{Identity: waiting[0]}); home != 0 {
			t.Fatal("one voucher was counted again and again")
		}
	}
	for range n.HomeSize(tariff.Newcomers) {
		who, _, _ := n.bid(tariff.Newcomers, Key{})
		waiting = append(waiting, who)
	}
	for _, who := range waiting {
		if home, hint := n.Redeem(Redemption{Identity: who}); home == 0 {
			t.Fatalf("someone still waits %v, with %d relays in reserve", hint, n.unseated())
		}
	}
	n.must(n.audit())
}

func TestSmallHomesAreCrowdedBeyondTheRation(t *testing.T) {
	n, sizes := found(t, 4000, 200_000), map[HomeID]int{}
	for range 5000 {
		_, home, _ := n.bid(tariff.FirstDear, Key{})
		if sizes[home]++; home == 0 {
			t.Fatal("someone was refused")
		}
		n.pass(time.Second)
	}
	ration := n.set.Rations[tariff.FirstDear].Of(4000)
	if most := int(ration.Burst+ration.Rate) + 5000/(2*n.set.MaxHome) + 2*n.width(tariff.FirstDear); len(sizes) > most {
		t.Errorf("%d homes were opened, want at most %d", len(sizes), most)
	}
	clear(sizes)
	for range 2000 {
		_, home, _ := n.bid(tariff.Top, Key{})
		if sizes[home]++; sizes[home] > n.set.SmallHome {
			t.Fatal("a home on the top rung was overfilled")
		}
	}
}

func TestCheapVouchersLeaveRoomForDearOnes(t *testing.T) {
	n := found(t, 400, 20_000)
	n.set.Identities = 26_800
	admitted := func(rung int) (count int) {
		for ; ; count++ {
			if _, home, hint := n.bid(rung, Key{}); home == 0 {
				if hint != maxHint {
					t.Fatalf("hint %v", hint)
				}
				return count
			}
		}
	}
	if got := admitted(tariff.Newcomers); got != 100 {
		t.Fatalf("%d newcomers were admitted", got)
	}
	if _, home := n.redeem(key('i', 0)); home == 0 {
		t.Error("a flood of newcomers held up a re-hop")
	}
	if _, home, _ := n.bid(tariff.FirstDear, Key{}); home == 0 {
		t.Error("greater effort did not help")
	}
}

func TestOnlyThoseWhoPayStay(t *testing.T) {
	n := found(t, 12, 100)
	loyal, silent := key('i', 0), key('i', 1)
	home := n.homeOf(loyal)
	pass := func(epochs uint64) {
		for range epochs * 256 {
			n.pass(testEpoch / 256)
			n.Redeem(Redemption{Identity: loyal, Epoch: uint32(n.epoch), Effort: 1})
		}
	}
	if pass(tariff.MaxAhead); n.homeOf(silent) == 0 {
		t.Fatal("an identity lapsed while it was paid for")
	}
	if pass(1); n.homeOf(silent) != 0 {
		t.Fatal("an identity outstayed its dues")
	}
	if again, hint := n.Redeem(Redemption{Identity: silent, Epoch: uint32(n.epoch), Effort: 1}); again != 0 || hint != 0 {
		t.Fatal("an identity came back after it had lapsed")
	}
	if pass(sweepEpochs); n.Counts().Users != 1 || n.Counts().Identities != 100 || n.Counts().Relays[Spare] == 0 {
		t.Fatalf("after they lapsed: %+v", n.Counts())
	}
	if pass(n.set.Forget); n.Counts().Identities != 1 || n.homeOf(loyal) != home {
		t.Fatalf("after Forget: %+v", n.Counts())
	}
	n.must(n.audit())
}

func TestSavedPuzzlesPayNoDues(t *testing.T) {
	n := found(t, 12, 100)
	n.pass(40 * testEpoch)
	who := key('x', 0)
	for epoch := range uint32(n.epoch) {
		n.Redeem(Redemption{Identity: who, Epoch: epoch, Effort: 4})
	}
	if account, _ := n.AccountOf(who); uint64(account.Paid) != n.epoch+tariff.Entry {
		t.Fatalf("in epoch %d it has paid until %d", n.epoch, account.Paid)
	}
}

func TestALargeNetworkAdmitsPeopleLongAfterARestoreWithNoReserve(t *testing.T) {
	n := found(t, 800, 40_000)
	n.Restored()
	n.pass(8 * 24 * time.Hour)
	for _, r := range slices.Clone(n.relays.values) {
		if r.standing != Serving || !r.homes[0].restored {
			n.must(n.Withdraw(r.Key, r.Portal))
		}
	}
	if _, home := n.redeem(Key{}); home == 0 || !n.Refill(home) {
		t.Fatal("a newcomer was refused, though there are relays to share")
	}
	n.must(n.audit())
}

func TestEmptyRestoredHomesEndOnceTheirMembersWouldHaveLapsed(t *testing.T) {
	n := found(t, 400, 20_000)
	empty := n.rungs[tariff.Blocked].open[0].id
	n.Restored()
	if n.pass(tariff.MaxAhead * testEpoch); !n.Refill(empty) {
		t.Fatal("forgotten members may still have keys to the home")
	}
	if n.pass(2 * tariff.KeyPeriod * testEpoch); n.homes.get(empty) != nil {
		t.Fatal("the home still holds its relay")
	}
	n.must(n.audit())
}

// BenchmarkTwentyMillion reports what ten times Varnia's identities cost a member.
func BenchmarkTwentyMillion(b *testing.B) {
	n := found(b, 40_000, 20_000_000)
	room := 0
	for _, shard := range &n.State.identities.shards {
		room += cap(shard) * 32
	}
	for i := 0; b.Loop(); i++ {
		if i%3300 == 0 {
			n.pass(time.Second)
		}
		n.redeem(key('i', i))
	}
	b.ReportMetric(float64(room)/20e6, "B/identity")
}
