package lifeline

import (
	"errors"
	"iter"
	"maps"
	"sync"

	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/lifelinehttp"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// maxAccounts take about 200 MiB. Each needs a pass of its own.
	maxAccounts = 1 << 22
	// An allowance has so many steps, and so has the budget. A sound disk has each step before any of it is carried.
	steps = 128
)

// A date has the periods by which bytes are counted.
type date struct {
	day  uint32 // since 1970, in UTC
	week pass.Week
}

// An account is that of one pass.
type account struct {
	week   pass.Week
	serial pass.Serial
}

// accounts count the bytes of each pass, and the cost of the day. They are safe for concurrent use.
type accounts struct {
	limits  Limits
	now     func() date
	carried *metrics.Count

	mu sync.Mutex
	tally
	changed bool               // since the last call of unsaved
	begun   uint64             // counts the steps that have been begun
	recent  map[account]uint64 // the number of each one's last, until the whole tally has been saved
	stepped map[account]bool   // those of recent since the last call of fresh or since
	dayStep uint64             // the same for the day
}

type tally struct {
	day   uint32
	today uint64
	used  map[account]uint64
	drawn map[account]uint64 // today, from the reserve
}

func newAccounts(limits Limits, now func() date) *accounts {
	return &accounts{limits: limits, now: now, carried: new(metrics.Count), tally: tally{used: map[account]uint64{}, drawn: map[account]uint64{}}, recent: map[account]uint64{}, stepped: map[account]bool{}}
}

// turnDay begins a new day's budget if it is time, and forgets the passes that have expired. A date that has
// gone back counts too, or one wrong clock could close the lifeline for years. The lock must be held.
func (a *accounts) turnDay() {
	if now := a.now(); now.day != a.day && now.day+1 != a.day {
		a.day, a.today, a.drawn = now.day, 0, map[account]uint64{}
		maps.DeleteFunc(a.used, func(of account, _ uint64) bool { return of.week.Expired(now.week) })
	}
}

// refusal says why a pass may have no more bytes. The lock must be held.
func (a *accounts) refusal(of account) error {
	a.turnDay()
	switch b := a.budget(); {
	case int64(a.used[of]) >= a.limits.Allowance:
		return lifelinehttp.ErrSpent
	case b.inReserve() && int64(a.drawn[of]) >= b.share(of.week, a.now().week):
		return lifelinehttp.ErrBudget
	}
	return nil
}

// left returns the bytes that a pass may still have, at most.
func (a *accounts) left(of account) int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	left := a.limits.Allowance - int64(a.used[of])
	if b := a.budget(); b.inReserve() {
		left = min(left, b.share(of.week, a.now().week)-int64(a.drawn[of]))
	}
	return max(left, 0)
}

// budget returns the day's. The lock must be held.
func (a *accounts) budget() budget { return budget{whole: a.limits.Daily, spent: int64(a.today)} }

// admit reports whether a pass has anything left.
func (a *accounts) admit(of account) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.refusal(of)
}

// chargeCall takes the cost of a call from a pass. The operator pays nothing for it.
func (a *accounts) chargeCall(of account) {
	a.mu.Lock()
	defer a.mu.Unlock()
	// Honest use must not shut anyone out by filling the table. To forget the least used gives least away.
	for least := uint64(2 * callCost); len(a.used) >= maxAccounts; least *= 2 {
		for other, used := range a.used {
			if used <= least && len(a.used) > maxAccounts*7/8 {
				delete(a.used, other)
				delete(a.drawn, other)
			}
		}
	}
	a.add(of, callCost, 0)
}

// charge counts one request and n bytes, unless the pass or the day has none left. The last may go over by one exchange.
func (a *accounts) charge(of account, n int64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.refusal(of); err != nil {
		return err
	}
	cost := uint64(n + a.limits.RequestCost)
	if a.budget().inReserve() {
		a.drawn[of] += cost
	}
	a.add(of, uint64(n), cost)
	a.carried.Add(n)
	return nil
}

// add counts bytes for a pass and for the day, and notes any step that they begin. The lock must be held.
func (a *accounts) add(of account, used, today uint64) {
	if stepEnd(a.used[of], a.limits.Allowance) < a.used[of]+used {
		a.begun++
		a.recent[of], a.stepped[of] = a.begun, true
	}
	if stepEnd(a.today, a.limits.Daily) < a.today+today {
		a.begun++
		a.dayStep = a.begun
	}
	a.used[of] += used
	a.today += today
	a.changed = true
}

// stepEnd rounds a count up to a whole number of a limit's steps.
func stepEnd(count uint64, limit int64) uint64 {
	step := uint64(max(limit/steps, 1))
	return (count + step - 1) / step * step
}

// lastStep returns the number of the last step that a pass depends on.
func (a *accounts) lastStep(of account) uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return max(a.recent[of], a.dayStep)
}

// since returns the part of the tally that has begun steps after the one given, and the number of the last.
func (a *accounts) since(saved uint64) (*tally, uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.recent, func(_ account, step uint64) bool { return step <= saved })
	return a.part(maps.Keys(a.recent)), a.begun
}

// fresh is since, for the steps that neither has returned yet.
func (a *accounts) fresh() (*tally, uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.part(maps.Keys(a.stepped)), a.begun
}

// part is called with the lock held.
func (a *accounts) part(some iter.Seq[account]) *tally {
	t := &tally{day: a.day, today: a.today, used: map[account]uint64{}}
	for of := range some {
		t.used[of] = a.used[of]
	}
	a.stepped = map[account]bool{}
	return t
}

// afterCrash adds the recent parts of a tally, and takes every step that was begun for spent.
func (a *accounts) afterCrash(parts []tally) {
	for _, recent := range parts {
		a.merge(recent)
	}
	for of, used := range a.used {
		a.used[of] = stepEnd(used, a.limits.Allowance)
	}
	a.today, a.changed = stepEnd(a.today, a.limits.Daily), true
}

func (a *accounts) merge(recent tally) {
	if recent.day > a.day {
		clear(a.drawn)
	}
	if recent.day > a.day || recent.day == a.day && recent.today > a.today {
		a.day, a.today = recent.day, recent.today
	}
	for of, used := range recent.used {
		a.begun++
		a.used[of], a.recent[of] = max(a.used[of], used), a.begun
	}
}

func (a *accounts) spentToday() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.turnDay()
	return int64(a.today)
}

func (a *accounts) check() error {
	if (budget{whole: a.limits.Daily, spent: a.spentToday()}).exhausted() {
		return errors.New("today's budget is spent, so nobody gets more than a moment's use until midnight UTC: raise max-daily, or add a lifeline")
	}
	return nil
}

// unsaved returns a copy of the tally if it has changed since the last call, or if again is set. It also returns the number of its last step.
func (a *accounts) unsaved(again bool) (*tally, uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.changed && !again {
		return nil, 0
	}
	a.changed = false
	return &tally{a.day, a.today, maps.Clone(a.used), maps.Clone(a.drawn)}, a.begun
}

func (t *tally) Code(c *wire.Codec) {
	c.Version()
	c.U32(&t.day)
	c.U64(&t.today)
	codeCounts(c, &t.used)
	if c.More() { // Revision 3 had no reserve.
		codeCounts(c, &t.drawn)
	} else {
		t.drawn = map[account]uint64{}
	}
}

func codeCounts(c *wire.Codec, counts *map[account]uint64) {
	type row struct {
		account
		count uint64
	}
	var rows []row
	for of, count := range *counts {
		rows = append(rows, row{of, count})
	}
	wire.ListOf(c, &rows, 2*maxAccounts, func(r *row) {
		c.U32((*uint32)(&r.week))
		c.Fixed(r.serial[:])
		c.U64(&r.count)
	})
	if c.Reading() {
		*counts = make(map[account]uint64, len(rows))
		for _, r := range rows {
			(*counts)[r.account] = r.count
		}
	}
}
