package lifeline

import (
	"encoding/hex"
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/lifelinehttp"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
)

func passNumber(n int) account { return account{serial: pass.Serial{byte(n), byte(n >> 8)}} }

// drain charges a pass until it is refused, and returns what it got.
func drain(a *accounts, of account) (got int64, err error) {
	for ; err == nil; got += 10 {
		err = a.charge(of, 10)
	}
	return got - 10, err
}

func TestHeavyUsersLeaveMostOfTheBudgetForOthers(t *testing.T) {
	today := date{day: 100}
	a := newAccounts(Limits{Daily: 64_000, Allowance: 1600}, func() date { return today })
	for i := range 160 {
		want, why := int64(48_000/fewestShares), error(lifelinehttp.ErrBudget)
		if i < 10 {
			want, why = 1600, lifelinehttp.ErrSpent
		}
		if got, err := drain(a, passNumber(i)); got != want || err != why {
			t.Fatalf("pass %d got %d (%v), want %d (%v)", i, got, err, want, why)
		}
	}
	for i := range 5000 {
		drain(a, passNumber(1000+i))
	}
	if spent := a.spentToday(); spent < 63_900 || spent > 64_000 || a.check() == nil {
		t.Errorf("it spent %d, and its health is %v", spent, a.check())
	}
	if today.day--; a.admit(passNumber(200)) == nil {
		t.Error("a clock that wavers at midnight renewed the budget")
	}
	if today.day += 2; a.admit(passNumber(20)) != nil || a.check() != nil || a.admit(passNumber(0)) != lifelinehttp.ErrSpent {
		t.Error("a new day should renew the budget, and no allowance")
	}
	if today = (date{200, pass.Life + 1}); a.spentToday() != 0 || len(a.used) != 0 {
		t.Errorf("%d expired passes are remembered", len(a.used))
	}
}

// spend makes exchanges of one size until the pass is refused, or has had enough. It reports whether it had.
func spend(a *accounts, of account, exchanges int, size int64) bool {
	a.chargeCall(of)
	for range exchanges {
		if a.charge(of, size) != nil {
			return false
		}
	}
	return true
}

// The censor's identities are as old as anyone's, and have saved every pass. A person
// needs 45 exchanges, for ten seconds and a page of 500 KB, and some have used the lifeline before.
func TestACensorsPassesLeaveEnoughForAWave(t *testing.T) {
	const identities, wave, now = 5000, 4000, pass.Week(9)
	for name, size := range map[string]int64{"bytes": 66_000, "requests": 1100} {
		a := newAccounts(DefaultLimits, func() date { return date{100, now} })
		person := func(i int) account { return account{now - pass.Week(i%2), passNumber(identities + i).serial} }
		for i := range 100 {
			spend(a, person(i), 1000, 66_000)
		}
		for week := now - pass.Life; week <= now; week++ {
			for i := range identities {
				spend(a, account{week, passNumber(i).serial}, math.MaxInt, size)
			}
		}
		for i := range wave {
			if !spend(a, person(i), 45, 13_000) {
				t.Fatalf("after the censor's %s, person %d was cut off, with %d spent", name, i, a.spentToday())
			}
		}
		if err := a.check(); err != nil || a.spentToday() > DefaultLimits.Daily {
			t.Errorf("it spent %d: %v", a.spentToday(), err)
		}
	}
}

func TestRequestsCountInTheBudgetAsACDNChargesThem(t *testing.T) {
	const dollarsEachGB, dollarsEachRequest = 0.085, 1e-6
	limits := DefaultLimits
	limits.Daily = 1e9
	a, requests := newAccounts(limits, func() date { return date{} }), 0
	for i := range 5000 {
		for a.charge(passNumber(i), 1100) == nil {
			requests++
		}
	}
	if bill := float64(requests) * (dollarsEachRequest + 1100/1e9*dollarsEachGB); bill > dollarsEachGB {
		t.Errorf("a budget of 1 GB paid for %d requests, which cost $%.2f", requests, bill)
	}
}

func TestARestartRenewsNoShareAndOpensTheAccountsOfRevision3(t *testing.T) {
	path := filepath.Join(t.TempDir(), "accounts")
	start := func() *books {
		return openBooks(path, newAccounts(Limits{Daily: 1e6, Allowance: 1e5}, func() date { return date{day: 9} }), slog.New(slog.DiscardHandler))
	}
	// On day 9 it has carried 500,000 bytes, of which 100,000 for pass 1.
	saved, _ := hex.DecodeString("01" + "00000009" + "000000000007a120" + "01" + "00000000" + "01000000000000000000000000000000" + "00000000000186a0")
	sum := record.Sum("accounts", saved)
	os.WriteFile(path, append(saved, sum[:]...), 0o600)
	b := start()
	if got, _ := drain(b.accounts, passNumber(2)); got != 750_000/fewestShares || b.accounts.admit(passNumber(1)) != lifelinehttp.ErrSpent {
		t.Errorf("a new pass got %d, and the spent one %v", got, b.accounts.admit(passNumber(1)))
	}
	b.close()
	if got, _ := drain(start().accounts, passNumber(2)); got != 0 {
		t.Errorf("after a restart it got %d more", got)
	}
}

func TestARestartRenewsNothingAndADamagedFileStopsNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "accounts")
	start := func() *books {
		return openBooks(path, newAccounts(Limits{Daily: 1e6, Allowance: 500}, func() date { return date{day: 9} }), slog.New(slog.DiscardHandler))
	}
	b := start()
	drain(b.accounts, passNumber(1))
	b.close()
	if a := start().accounts; a.admit(passNumber(1)) != lifelinehttp.ErrSpent || a.spentToday() != 500 {
		t.Errorf("after a restart it has spent %d", a.spentToday())
	}
	os.Truncate(path, 40)
	if got, _ := drain(start().accounts, passNumber(2)); got != 500 {
		t.Errorf("with a damaged file a pass got %d", got)
	}
}

// On the fake clock no disk is late.
func TestCrashesRenewNoAllowanceAndNoBudget(t *testing.T) { synctest.Test(t, crashAgainAndAgain) }

// It crashes after every few exchanges, and in every third run has saved the whole tally midway.
func crashAgainAndAgain(t *testing.T) {
	const exchange, limit = 30, 100 * steps
	for name, limits := range map[string]Limits{"allowance": {Daily: 1e9, Allowance: limit}, "budget": {Daily: limit, Allowance: 1e9}} {
		path, got, crashes := filepath.Join(t.TempDir(), "accounts"), 0, 0
		for spent := false; !spent && got < 2*limit; crashes++ {
			b := openBooks(path, newAccounts(limits, func() date { return date{day: 9} }), slog.New(slog.DiscardHandler))
			of := passNumber(1)
			c := &carried{books: b, account: of, place: newCallers(Limits{Rate: 1e9, MaxClients: 9}).enter(of, func() {})}
			for i := 0; i < 1+crashes%4*17 && !spent; i++ {
				if name == "budget" { // One pass would get only its share.
					c.account = passNumber(got / exchange)
				}
				if spent = c.Charge(t.Context(), exchange) != nil; !spent {
					got += exchange
				}
				if crashes%3 == 0 && i == 9 {
					b.save()
				}
			}
		}
		if got >= limit+exchange || got < limit-crashes*limit/steps {
			t.Errorf("with %d crashes, a pass got %d bytes of the %s of %d", crashes, got, name, limit)
		}
	}
}

func TestADiskThatHangsHoldsPeopleUpOnlyForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, mended := filepath.Join(t.TempDir(), "accounts"), make(chan struct{})
		start := func() *books {
			return openBooks(path, newAccounts(DefaultLimits, func() date { return date{day: 9} }), slog.New(slog.DiscardHandler))
		}
		b, began := start(), time.Now()
		b.addTo = func(path string, data []byte) error {
			<-mended
			return addToFile(path, data)
		}
		const passes = 100
		for i := range passes {
			if i == passes-1 {
				close(mended)
				synctest.Wait()
			}
			b.accounts.chargeCall(passNumber(i))
			b.cover(passNumber(i))
		}
		if took := time.Since(began); took > diskWait {
			t.Errorf("they waited %v", took)
		}
		if saved := len(start().accounts.used); saved != passes {
			t.Errorf("once the disk was back it saved %d passes of %d", saved, passes)
		}
	})
}

// One write is torn and fails, and a crash tears the last.
func TestAWaveIsWrittenOnceAndSurvivesTornWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "accounts")
		start := func() *books {
			return openBooks(path, newAccounts(DefaultLimits, func() date { return date{day: 9} }), slog.New(slog.DiscardHandler))
		}
		const passes = 40
		b, writes, written := start(), 0, 0
		b.addTo = func(path string, data []byte) error {
			writes, written = writes+1, written+len(data)
			if writes == passes/2 {
				return errors.Join(addToFile(path, data[:len(data)/2]), errors.New("the disk is full"))
			}
			return addToFile(path, data)
		}
		for i := range passes {
			b.accounts.chargeCall(passNumber(i))
			b.cover(passNumber(i))
		}
		synctest.Wait()
		addToFile(b.recentPath(), summed(&b.accounts.tally)[:100])
		if saved := len(start().accounts.used); saved != passes || written > 100*passes {
			t.Errorf("it saved %d passes of %d, in %d bytes", saved, passes, written)
		}
	})
}

func TestNobodyKeepsOthersOutByStaying(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cs, evicted := newCallers(Limits{MaxClients: 2}), map[byte]int{}
		enter := func(who byte) *place { return cs.enter(passNumber(int(who)), func() { evicted[who]++ }) }
		first := enter(1)
		for range 9 {
			enter(1)
		}
		second := enter(2)
		if second == nil || evicted[1] != 10-streamsEach || enter(3) != nil {
			t.Fatalf("one pass should hold one place of two; evicted: %v", evicted)
		}
		time.Sleep(tenure)
		third := enter(3)
		if third == nil || evicted[1] != 10 || evicted[2] != 0 {
			t.Fatalf("the first to come should make way; evicted: %v", evicted)
		}
		for _, p := range []*place{first, second, third, third} {
			p.leave()
		}
		if len(cs.bySerial)+len(cs.byWeek) != 0 {
			t.Error("a caller outlived its streams")
		}
	})
}

// The censor calls with every pass that it has, so lately that none has had its tenure.
func TestACensorsPassesLeavePlacesForAWave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const identities, wave, now = 5000, 4000, pass.Week(9)
		cs, evicted := newCallers(DefaultLimits), 0
		flood := func() {
			for i := range (pass.Life + 1) * identities {
				cs.enter(account{now - pass.Week(i%(pass.Life+1)), passNumber(i).serial}, func() {})
			}
		}
		flood()
		for i := range wave {
			if cs.enter(account{now - pass.Week(i%2), passNumber(50_000 + i).serial}, func() { evicted++ }) == nil {
				t.Fatalf("person %d had no place", i)
			}
		}
		if flood(); evicted > 0 || len(cs.bySerial) > DefaultLimits.MaxClients {
			t.Errorf("%d people lost their places, of %d in use", evicted, len(cs.bySerial))
		}
	})
}

func TestSavedPassesLeaveAPlaceForSomeoneWhoHasBeenAway(t *testing.T) {
	knownbug.Open(t, 1453, "has no place")
	synctest.Test(t, func(t *testing.T) {
		const identities, now = 5000, pass.Week(9)
		cs := newCallers(DefaultLimits)
		for i := range (pass.Life + 1) * identities {
			cs.enter(account{now - pass.Week(i%(pass.Life+1)), passNumber(i).serial}, func() {})
		}
		if cs.enter(account{now - 3, passNumber(50_000).serial}, func() {}) == nil {
			t.Error("a pass of three weeks ago has no place")
		}
	})
}

func TestABalanceIsToldTooCoarselyToFollowAPassBy(t *testing.T) {
	a := newAccounts(Limits{Allowance: 128e6, Daily: 100e9}, func() date { return date{} })
	c := carried{books: &books{accounts: a}}
	for used, want := range map[uint64]uint32{0: 128, 7.9e6: 128, 8e6: 120, 119e6: 16, 120e6: 8, 127.9e6: 1, 129e6: 0} {
		a.used[c.account] = used
		if got := c.Left(); got != want {
			t.Errorf("after %d bytes, %d MB are said to be left, want %d", used, got, want)
		}
	}
	a.used[c.account], a.today = 0, 30e9
	if got := c.Left(); got != 4 {
		t.Errorf("in the reserve, whose shares are 3.75 MB, %d are said to be left", got)
	}
}
