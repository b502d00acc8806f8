package check

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

// freeMoves is how many relays in a row a client leaves before it begins to keep them longer.
const freeMoves = 4

// checkMinute tests that no relay holds a client for a minute in which the servers are calm.
// It applies whatever the censor blocks, and whichever relays are its own.
func (j *judge) checkMinute() {
	moves := map[member][]history.Redeemed{}
	for _, e := range j.Redeemed {
		if e.Voucher != "" {
			moves[e.Client] = append(moves[e.Client], e)
		}
	}
	for i := range j.Asks {
		e := &j.Asks[i]
		for a := e.Due; e.Client.Role == scenario.Client && a.Add(e.Puzzle+time.Minute).Before(e.End); a = a.Add(time.Second) {
			if j.kept(e, moves[e.Client], a, a.Add(e.Puzzle+time.Minute)) {
				j.violated(recovery, "someone stayed for a minute with a relay that carried nothing", e)
				break
			}
		}
	}
}

// kept reports whether a client that was waiting had the same relays from a to b, for no reason that the promise allows.
func (j *judge) kept(e *history.Ask, moves []history.Redeemed, a, b time.Time) bool {
	home, moved := j.homes[e.Home], 0
	for _, m := range moves {
		if m.End.After(a) && m.Start.Before(b) {
			return false
		}
		if !m.End.After(a) && !m.Unknown {
			home, moved = j.homes[m.Home], moved+1
		}
	}
	isSuccessor := func(t *tenant) bool { return t.since.After(a.Add(-findIn)) && t.since.Before(b) }
	if home == nil || moved >= freeMoves || len(home.tenants) > 1 && slices.ContainsFunc(home.tenants[1:], isSuccessor) {
		return false
	}
	frozen := j.filtered(e.Client, member{}, j.Run.Start, b, scenario.Freeze)
	return !frozen && j.well(e.Client, a, b) && j.calm(a, b)
}
