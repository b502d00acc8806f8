// Package reach records which ways in have failed on a client's line. From that it
// decides which to avoid in a new home, and how long to wait between moves.
//
// When a relay is silent, either its address or all that looks like it may be blocked, and
// the client has no second relay to tell which. So each move counts as a failure of the
// old relay's look, until its way works again.
//
// It has no network, disk or clock, and trusts its caller.
package reach

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/wire"
)

// ThawBytes is how much one connection must deliver to show that its line does not
// freeze connections after some kilobytes.
const ThawBytes = 64 << 10

const (
	// memory is how long a failure counts, since blocks are lifted.
	memory      = 28 * 24 * time.Hour
	maxFailures = 16

	// Under attack a fresh relay is often blocked already, so freeMoves in a row need
	// no wait. The next waits firstWait, so that the client still leaves a useless relay
	// within a minute. Further ones wait twice baseWait, four times, and so on.
	freeMoves   = 3
	firstWait   = 40 * time.Second
	baseWait    = 2 * time.Minute
	longestWait = 32 * time.Minute

	// A frozen line still carries something, and will probably freeze the next relay
	// too. So each move after the first waits much longer than the last.
	frozenGrowth      = 8
	longestFrozenWait = 24 * time.Hour
)

// A failure is a relay that the client paid to leave.
type failure struct {
	way   uint8
	at    time.Time
	froze bool // its connections kept being cut short, and were not silent
	ended bool // something has worked since
	fled  bool // TLS was seen to be stopped, and the move asked for another look
}

// The bits of the byte that says how a relay failed.
const (
	frozeBit = 1 << iota
	fledBit
)

// A Log is the latest failures, oldest first. Its zero value is empty. Its methods
// never change it in place, so copies may be shared.
type Log struct{ failures []failure }

// Code lays out the log in a wallet.
func (l *Log) Code(c *wire.Codec) {
	wire.ListOf(c, &l.failures, maxFailures, func(f *failure) {
		c.U8(&f.way)
		c.Time(&f.at)
		var how uint8
		if f.froze {
			how |= frozeBit
		}
		if f.fled {
			how |= fledBit
		}
		if wire.Enum(c, &how, frozeBit|fledBit); c.Reading() {
			f.froze, f.fled = how&frozeBit != 0, how&fledBit != 0
		}
		c.Bool(&f.ended)
	})
}

// Empty reports whether no failure is recorded.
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

// Left returns the log after a move away from a relay with that way in.
func (l Log) Left(way uint8, froze bool, now time.Time) Log {
	failures := append(l.current(now), failure{way: way, at: now, froze: froze})
	return Log{failures[max(0, len(failures)-maxFailures):]}
}

// Moved is Left, for a move that has been made.
func (l Log) Moved(from Home, froze bool, now time.Time) Log {
	after := l.Left(from.Way, froze, now)
	after.failures[len(after.failures)-1].fled = from.stopsTLS() && !l.MayBeStrict(from, Line{}, now)
	return after
}

// Worked returns the log after one connection by a way has delivered so many
// bytes, and whether it has changed. Any byte disproves silence, but only ThawBytes disprove a freeze.
// A way does not speak for others of its look, whose port or hole may be what fails.
func (l Log) Worked(way uint8, delivered uint64, now time.Time) (Log, bool) {
	disproved := func(f failure) bool { return delivered > ThawBytes || (delivered > 0 && !f.froze) }
	failures := slices.DeleteFunc(l.current(now), func(f failure) bool { return disproved(f) && (f.way == way || f.way == UDP && way == Punched) })
	for i, f := range failures {
		if disproved(f) {
			failures[i].ended = true
		}
	}
	return Log{failures}, !slices.Equal(failures, l.failures)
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

// SoldTLSAgain reports whether TLS to a home is stopped, and the move that bought it fled just that.
func (l Log) SoldTLSAgain(h Home, now time.Time) bool {
	moves := l.streak(now)
	return h.stopsTLS() && !h.PlainFailed && len(moves) > 0 && moves[len(moves)-1].fled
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
