// Package reach is what a client has learnt of its line: which
// carriers fail on it, and whether another move is worth a voucher and a relay.
//
// One silent relay may have a blocked address or a blocked carrier, and a client
// has no second relay to compare it with. So it leaves the carrier along with the
// relay, and learns from what happens next.
//
// The package is pure: it has no network, disk or clock. It takes every move that its
// caller reports for a failure of that carrier, until the carrier works again.
package reach

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/wire"
)

// Thawed is how much one connection must deliver to show that its line does not
// freeze connections after some kilobytes.
const Thawed = 256 << 10

const (
	// memory is how long a failure counts, since blocks are lifted.
	memory      = 28 * 24 * time.Hour
	maxFailures = 16

	// Under attack a fresh relay is often blocked already, so freeMoves in a row are
	// bad luck. The next waits firstWait, which keeps within the client's minute on a
	// relay that carries nothing. Further ones wait twice baseWait, four times, and so on.
	freeMoves   = 3
	firstWait   = 40 * time.Second
	baseWait    = 2 * time.Minute
	longestWait = 32 * time.Minute

	// A frozen line still carries something, and seldom spares the next relay. So
	// each move after the first waits much longer than the last.
	frozenGrowth      = 8
	longestFrozenWait = 24 * time.Hour
)

// A failure is a relay that the client paid to leave.
type failure struct {
	carrier uint8
	at      time.Time
	froze   bool // its connections kept being cut short, and were not silent
	ended   bool // something has worked since
}

// A Log is the latest failures, oldest first. Its zero value is empty. Its methods
// never change it in place, so copies may be shared.
type Log struct{ failures []failure }

// Code lays out the log in a wallet.
func (l *Log) Code(c *wire.Codec) {
	wire.ListOf(c, &l.failures, maxFailures, func(f *failure) {
		c.U8(&f.carrier)
		c.Time(&f.at)
		c.Bool(&f.froze)
		c.Bool(&f.ended)
	})
}

// Empty reports whether nothing is held against any carrier.
func (l Log) Empty() bool { return len(l.failures) == 0 }

// Failing reports whether nothing has worked since the last move.
func (l Log) Failing(now time.Time) bool { return len(l.streak(now)) > 0 }

// current returns a copy of the failures that have not expired. It also drops those
// dated in the future: a clock that was wrong must not hold up a move for years.
func (l Log) current(now time.Time) []failure {
	return slices.DeleteFunc(slices.Clone(l.failures), func(f failure) bool {
		return now.Sub(f.at) > memory || f.at.Sub(now) > baseWait
	})
}

// Left returns the log after a move away from a relay on a carrier.
func (l Log) Left(carrier uint8, froze bool, now time.Time) Log {
	failures := append(l.current(now), failure{carrier: carrier, at: now, froze: froze})
	return Log{failures[max(0, len(failures)-maxFailures):]}
}

// Worked returns the log after one connection on a carrier has delivered so many
// bytes, and whether it has changed. Any byte disproves silence, but only Thawed bytes disprove a freeze.
func (l Log) Worked(carrier uint8, delivered uint64, now time.Time) (Log, bool) {
	outdone := func(f failure) bool { return delivered > Thawed || delivered > 0 && !f.froze }
	failures := slices.DeleteFunc(l.current(now), func(f failure) bool { return outdone(f) && f.carrier == carrier })
	for i, f := range failures {
		if outdone(f) {
			failures[i].ended = true
		}
	}
	return Log{failures}, !slices.Equal(failures, l.failures)
}

// Avoid lists the carriers that have failed, the worst first: the one
// that has lost most relays since it last worked. The first failure of the present
// streak counts for half. Its carrier is the last that worked, and blocked addresses
// are far commoner than newly blocked carriers.
func (l Log) Avoid(now time.Time) (carriers []uint8) {
	halves := map[uint8]int{} // failures by carrier, counted in halves
	inStreak := false
	for _, f := range l.current(now) {
		if halves[f.carrier] == 0 {
			carriers = append(carriers, f.carrier)
		}
		halves[f.carrier] += 2
		if !f.ended && !inStreak {
			halves[f.carrier]--
			inStreak = true
		}
	}
	slices.SortStableFunc(carriers, func(a, b uint8) int { return halves[b] - halves[a] })
	return carriers
}

// streak returns the failures since anything worked.
func (l Log) streak(now time.Time) []failure {
	return slices.DeleteFunc(l.current(now), func(f failure) bool { return f.ended })
}

// Wait returns how much longer to stay with a relay that is silent, or is freezing. On a
// line that has been seen to freeze, silence may be a frozen handshake, so the waits begin sooner.
func (l Log) Wait(freezing bool, now time.Time) time.Duration {
	moves := l.streak(now)
	froze := slices.ContainsFunc(moves, func(f failure) bool { return f.froze })
	var wait time.Duration
	switch {
	case freezing && len(moves) > 0:
		wait = grown(frozenGrowth, len(moves), longestFrozenWait)
	case froze && len(moves) >= freeMoves-1:
		wait = grown(frozenGrowth, len(moves)-1, longestWait)
	case len(moves) >= freeMoves:
		wait = grown(2, len(moves)-freeMoves, longestWait)
	default:
		return 0
	}
	return max(0, moves[len(moves)-1].at.Add(wait).Sub(now))
}

// grown returns baseWait multiplied by a factor so many times, up to a limit. For no times it returns firstWait.
func grown(factor time.Duration, times int, limit time.Duration) time.Duration {
	if times == 0 {
		return firstWait
	}
	wait := baseWait
	for range times {
		wait = min(wait*factor, limit)
	}
	return wait
}
