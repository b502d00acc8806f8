// Package ladder defines the tiers of puzzle effort, called rungs, and when an honest
// client moves up to the next. The council, the client and the test model all use it.
//
// A new home is shared only by vouchers of one rung. So a client whose new homes keep
// being blocked can solve a harder puzzle, and escape a censor that solves only cheap ones.
//
// It is pure arithmetic, and trusts its caller. Efforts are multiples of the least that
// the roster allows.
package ladder

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/wire"
)

// The first two rungs both take the least effort. They keep newcomers apart from
// people who have been blocked, some of whom the censor may be following.
const (
	Newcomers = iota
	Movers
	FirstCostly
	Top   = Rungs - 1
	Rungs = 5
)

// Effort returns the least effort of a rung's vouchers.
func Effort(rung int) int { return [Rungs]int{1, 1, 16, 64, 256}[rung] }

// Rung returns the highest rung that an effort reaches.
func Rung(effort int) int {
	rung := Top
	for rung > Movers && effort < Effort(rung) {
		rung--
	}
	return rung
}

const (
	// Spares is how many vouchers of the least effort a client keeps ready.
	Spares = 2
	// A retry hint of LongHint or more means that the voucher's rung has no home: see Climb.PutOff.
	LongHint = time.Minute
	// Once a client has kept a home for streakGap epochs (a week), its Climb starts again.
	streakGap = 28
)

// A Climb is a client's position on the ladder. The zero value is at the bottom.
type Climb struct {
	homes uint8  // homes got in a row, each within streakGap of the last; counted up to 3
	rung  uint8  // the highest rung of their vouchers
	since uint32 // the epoch in which it got the last
	// hurried says that it got the one before in that epoch or the previous, and has not climbed. It is not saved.
	hurried bool
}

// Code lays out the climb in a wallet.
func (c *Climb) Code(codec *wire.Codec) {
	codec.U8(&c.homes)
	codec.U8(&c.rung)
	codec.U32(&c.since)
}

func (c Climb) at(epoch uint32) Climb {
	if epoch >= c.since+streakGap {
		return Climb{}
	}
	return c
}

// Moved notes that a voucher has bought a home, the client's first included.
func (c *Climb) Moved(epoch uint32, effort int) {
	old := c.at(epoch)
	*c = Climb{homes: min(old.homes+1, 3), rung: max(old.rung, uint8(Rung(effort))), since: epoch}
	c.hurried = old.homes > 0 && epoch <= old.since+1 && c.rung < FirstCostly
}

// PutOff notes that a voucher was told to wait for LongHint or more, because its rung
// has no home. The client should keep offering it, and meanwhile solve for Bid if that is higher.
func (c *Climb) PutOff(epoch uint32, effort int) {
	old := c.at(epoch)
	*c = Climb{homes: max(old.homes, 2), rung: max(old.rung, uint8(Rung(effort))), since: epoch}
}

// Bid returns the effort to spend on the next move. Someone who has to move and
// has no spare solves a puzzle of this effort. One new home may fail by chance, so
// the bid rises only after two.
func (c Climb) Bid(epoch uint32) int {
	if c = c.at(epoch); c.homes < 2 {
		return 1
	}
	return Effort(min(int(c.rung)+1, Top))
}

// Choose returns the index of the spare to spend, given their efforts, or -1 if there
// is none. It is the cheapest that meets the bid. If none does it is the most costly,
// since trying any spare is quicker than solving a puzzle.
func (c Climb) Choose(epoch uint32, spares []int) int {
	if len(spares) == 0 {
		return -1
	}
	bid, choice := c.Bid(epoch), slices.Max(spares)
	for _, effort := range spares {
		if effort >= bid {
			choice = min(choice, effort)
		}
	}
	return slices.Index(spares, choice)
}

// NextSpare returns the effort of the puzzle to solve while connected, or 0 if the
// spares are enough. Only a third home in a row calls for a costly one, so that a
// newcomer's one mistaken move costs a cheap voucher and no more.
func (c Climb) NextSpare(epoch uint32, spares []int) int {
	switch bid := c.Bid(epoch); {
	case len(spares) < Spares:
		return 1
	case c.at(epoch).homes > 2 && slices.Max(spares) < bid:
		return bid
	}
	return 0
}

// Rest returns how long to wait before the puzzle for the next spare, after a move or a voucher in an epoch of some length. Draw
// returns a random time below its argument. With epochs of six hours that is 30 to 210 minutes, so that a wave's vouchers do not queue at the
// council. Someone whose relays are blocked only hours apart would then have none in time, and waits 1 to 6 minutes.
// To hurry for others too would do more for a censor that follows people, or that grinds: see journal 3080.
func (c Climb) Rest(epoch uint32, length time.Duration, draw func(time.Duration) time.Duration) time.Duration {
	if c.hurried && epoch <= c.since+1 {
		return length/360 + draw(length/72)
	}
	return length/12 + draw(length/2)
}

// DailyCap is the time that a client spends on puzzles in a day, unless its owner
// says otherwise. It lets a phone climb the whole ladder once.
const DailyCap = 4 * time.Hour

// Work is the time spent on puzzles on one day, by UTC. The zero value is none.
type Work struct {
	day    uint32
	millis uint32
}

// Code lays out the work in a wallet.
func (w *Work) Code(c *wire.Codec) {
	c.U32(&w.day)
	c.U32(&w.millis)
}

const day = 24 * time.Hour

func dayOf(t time.Time) uint32 { return uint32(t.Unix() / int64(day.Seconds())) }

// Tomorrow returns when the day's work is next forgotten.
func Tomorrow(now time.Time) time.Time { return now.Truncate(day).Add(day) }

// Spent returns the time spent today.
func (w Work) Spent(now time.Time) time.Duration {
	if w.day != dayOf(now) {
		return 0
	}
	return time.Duration(w.millis) * time.Millisecond
}

// Add counts time spent on a puzzle.
func (w *Work) Add(now time.Time, spent time.Duration) {
	*w = Work{day: dayOf(now), millis: uint32(min(w.Spent(now)+spent, day).Milliseconds())}
}

// Left returns how much longer the client may work today. Spares get only the first
// quarter of the limit, which leaves the rest for when someone is waiting.
func (w Work) Left(now time.Time, limit time.Duration, waiting bool) time.Duration {
	if !waiting {
		limit /= 4
	}
	return max(0, limit-w.Spent(now)).Truncate(time.Millisecond) // Less could not be counted.
}
