package check

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

// freeMoves is how many relays in a row a client leaves before it begins to keep them longer.
const freeMoves = 4

// frozenFor is how long a frozen relay must carry nothing before it counts as silent.
const frozenFor = 2 * time.Minute

// hold returns how long a client that has left so many relays in a row keeps the next.
func hold(moved int) time.Duration {
	if moved < freeMoves {
		return 0
	}
	return 4 * time.Minute << min(moved-freeMoves, 3)
}

// spoilt reports whether, by an ask's end, the censor may have blocked, run or knocked out a relay in one of that client's homes.
func (j *judge) spoilt(e *history.Ask, moves []history.Redeemed) bool {
	theirs := func(t *tenant) bool {
		return t.since.Before(e.End) && (j.attacking(t.who, e.End) || listed(j.blocked, j.address(t.who), e.End))
	}
	in := func(id uint64) bool { return j.homes[id] != nil && slices.ContainsFunc(j.homes[id].tenants, theirs) }
	return j.scenario.Censor.Uses(scenario.KnockOut) || in(e.Home) ||
		slices.ContainsFunc(moves, func(m history.Redeemed) bool { return m.Start.Before(e.End) && in(m.Home) })
}

// checkMinute tests that no relay holds a client for a minute in which the servers are calm.
// It applies whatever the censor blocks, and whichever relays are its own.
func (j *judge) checkMinute(e *history.Ask, moves []history.Redeemed) {
	for a := e.Due; e.Client.Role == scenario.Client && a.Add(e.Puzzle+time.Minute).Before(e.End); a = a.Add(time.Second) {
		if j.kept(e, moves, a, a.Add(e.Puzzle+time.Minute)) {
			j.violated(recovery, "someone stayed for a minute with a relay that carried nothing", e)
			return
		}
	}
}

// kept reports whether a client that was waiting had the same relays from a to b, for no reason that the promise allows.
func (j *judge) kept(e *history.Ask, moves []history.Redeemed, a, b time.Time) bool {
	frozen := func(from, until time.Time) bool {
		return j.filtered(e.Client, member{}, from, until, scenario.Freeze)
	}
	home, moved, since := j.homes[e.Home], 0, e.Due
	for _, m := range moves {
		if m.End.After(a) && m.Start.Before(b) && !m.Unheard {
			return false
		}
		if !m.End.After(a) && !m.Unknown {
			if frozen(m.Start.Add(-frozenFor), m.Start) { // Whoever has left a frozen relay keeps later ones for up to a day.
				return false
			}
			home, moved, since = j.homes[m.Home], moved+1, later(since, m.End)
		}
	}
	isSuccessor := func(t *tenant) bool { return t.since.After(a.Add(-findIn)) && t.since.Before(b) }
	if home == nil || a.Before(since.Add(hold(moved))) || len(home.tenants) > 1 && slices.ContainsFunc(home.tenants[1:], isSuccessor) {
		return false
	}
	return !frozen(later(e.Due, a.Add(-frozenFor)), b) && j.well(e.Client, a, b) && j.calm(a, b)
}
