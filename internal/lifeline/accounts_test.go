package lifeline

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/lifelinehttp"
	"example.com/hopscotch/internal/proto/pass"
)

func passNumber(n int) account { return account{serial: pass.Serial{byte(n), byte(n >> 8)}} }

// drain charges a pass until it is refused, and returns what it got.
func drain(a *accounts, of account) (got int64, err error) {
	for ; err == nil; got += 10 {
		err = a.charge(of, 10)
	}
	return got - 10, err
}

func TestHeavyUsersLeaveHalfOfTheBudgetForOthers(t *testing.T) {
	today := date{day: 100}
	a := newAccounts(Limits{Daily: 32_000, Allowance: 1600}, func() date { return today })
	for i := range 200 {
		want, why := int64(0), error(lifelinehttp.ErrBudget)
		if i < 10 {
			want, why = 1600, lifelinehttp.ErrSpent
		} else if i < 170 {
			want = 1600 / lightShare
		}
		if got, err := drain(a, passNumber(i)); got != want || err != why {
			t.Fatalf("pass %d got %d (%v), want %d (%v)", i, got, err, want, why)
		}
	}
	if a.spentToday() != 32_000 || a.check() == nil {
		t.Errorf("it spent %d, and its health is %v", a.spentToday(), a.check())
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
			if name == "budget" {
				of.serial[9] = byte(crashes)
			}
			c := &carried{books: b, account: of, place: newCallers(Limits{Rate: 1e9, MaxClients: 9}).enter(of.serial, func() {})}
			for i := 0; i < 1+crashes%4*17 && !spent; i++ {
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
		b.writeFile = func(path string, data []byte, mode os.FileMode) error {
			<-mended
			return os.WriteFile(path, data, mode)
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

func TestNobodyKeepsOthersOutByStaying(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cs, evicted := newCallers(Limits{MaxClients: 2}), map[byte]int{}
		enter := func(who byte) *place { return cs.enter(pass.Serial{who}, func() { evicted[who]++ }) }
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
		if len(cs.bySerial)+cs.byAge.Len() != 0 {
			t.Error("a caller outlived its streams")
		}
	})
}
