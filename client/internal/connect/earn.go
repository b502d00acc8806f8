package connect

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
)

const (
	saveProgressEvery = time.Second
	showProgressEvery = 200 * time.Millisecond
)

// errCapReached ends a puzzle when the day's time for them is used up.
var errCapReached = errors.New("today's time for puzzles is used up; raise the cap to go on")

// errTooOld takes the place of a puzzle, whose voucher the council would not accept from this program.
var errTooOld = errors.New("this version of Hopscotch is too old to be given a relay: please update it")

// goodIn reports whether a voucher may still be good in an epoch. Those that are not
// are passed over, but only the council's word removes one from the wallet.
func (c *Client) goodIn(epoch uint32, v record.Voucher) bool {
	roster := c.servers.Network().Roster()
	return !v.Expired(roster.Params, epoch) && v.Era >= roster.Era
}

// effortOf returns a voucher's effort, as a multiple of the least.
func (c *Client) effortOf(s wallet.Spare) int {
	return int(s.Voucher.Effort / c.servers.Network().Params().ClientEffort)
}

// goodSpares returns the vouchers that may still be good. It is called with the lock
// held, and so are spare, dropSpare, someoneWaits and wantedEffort.
func (c *Client) goodSpares() (spares []wallet.Spare, efforts []int) {
	if c.servers.Network().TooOld() {
		return nil, nil // They stay in the wallet for a newer program.
	}
	epoch := c.servers.Network().Params().EpochAt(c.clock.Span().Earliest)
	for _, s := range c.wallet.Spares {
		if c.goodIn(epoch, s.Voucher) {
			spares, efforts = append(spares, s), append(efforts, c.effortOf(s))
		}
	}
	return spares, efforts
}

// spare returns the voucher to spend next, or nil.
func (c *Client) spare() *wallet.Spare {
	spares, efforts := c.goodSpares()
	if i := c.wallet.Climb.Choose(c.servers.Epoch(), efforts); i >= 0 {
		return &spares[i]
	}
	return nil
}

func (c *Client) dropSpare(spent wallet.Spare) {
	c.wallet.Spares = slices.DeleteFunc(slices.Clone(c.wallet.Spares), func(s wallet.Spare) bool { return s.Seed == spent.Seed })
}

// someoneWaits reports whether the person is off line for want of a voucher, or of a dearer one.
func (c *Client) someoneWaits() bool { return c.view.NeedsVoucher || c.putOff && !c.up() }

// wantedEffort returns the effort of the puzzle to solve now, or 0.
func (c *Client) wantedEffort() int {
	_, efforts := c.goodSpares()
	climb, epoch := c.wallet.Climb, c.servers.Epoch()
	switch bid := climb.Bid(epoch); {
	case c.someoneWaits() && (len(efforts) == 0 || slices.Max(efforts) < bid):
		return bid
	case c.up() && !c.clock.Now().Before(c.wallet.SpareDue):
		return climb.NextSpare(epoch, efforts)
	}
	return 0
}

// later returns when to begin the next spare.
func (c *Client) later() time.Time {
	epoch := c.servers.Network().Params().Epoch
	return c.clock.Now().Add(epoch/12 + rand.N(epoch/2))
}

// earn solves puzzles: at once when someone is waiting for a voucher, and
// otherwise at random times until there are enough spares.
func (c *Client) earn() {
	var backoff machine.Backoff
	for c.ctx.Err() == nil {
		var effort int
		var waiting bool
		lookAgain := min(c.servers.Network().Params().Epoch/8, time.Minute)
		if !c.awaitFor(lookAgain, func() bool { effort, waiting = c.wantedEffort(), c.someoneWaits(); return effort > 0 }) {
			continue
		}
		err := c.earnOne(effort, waiting)
		if err == nil || c.ctx.Err() != nil {
			backoff = machine.Backoff{}
			continue
		}
		f := failure(err)
		wait := backoff.After(f.RetryAfter, rand.Int64N)
		if errors.Is(err, errCapReached) {
			wait = ladder.Tomorrow(c.clock.Now()).Sub(c.clock.Now())
		} else if !waiting {
			wait *= 10
		}
		c.update(func() { c.earning = Status{Phase: machine.Waiting, Reason: f.Reason, RetryAt: time.Now().Add(wait)} })
		c.awaitFor(wait, func() bool { return !waiting && c.someoneWaits() })
		c.update(func() { c.earning = Status{} })
	}
}

func (c *Client) awaitFor(d time.Duration, ready func() bool) bool {
	ctx, cancel := context.WithTimeout(c.ctx, d)
	defer cancel()
	return c.await(ctx, ready) == nil
}

func (c *Client) earnOne(effort int, waiting bool) error {
	p, err := c.choosePuzzle(effort)
	if err != nil {
		return err
	}
	network := c.servers.Network()
	seed, price := p.Voucher.Puzzle(network.ID(), p.Beacon), puzzle.Price{MemoryKiB: network.Params().PuzzleKiB, Effort: p.Voucher.Effort}
	if p.Solution == nil {
		if err := c.solve(&p, seed, price, waiting); err != nil {
			return err
		}
	}
	err = c.servers.Vouch(c.ctx, &p.Voucher, p.Solution)
	if retry, ok := errors.AsType[*discover.RetryError](err); ok && retry.Cause == discover.NoCouncil {
		// A busy council checks the solutions with the best stamps first.
		p.Solution = puzzle.Solver{Pace: c.cfg.Pace}.Strengthen(c.ctx, seed, price, p.Solution)
	}
	defer c.save()
	c.update(func() {
		w := c.wallet
		switch {
		case err == nil:
			// The council signs for a challenge a few epochs ahead at most, so
			// the new voucher is its word that certain old ones have expired.
			begun := p.Voucher.Epoch - min(p.Voucher.Epoch, network.Params().Ahead+1)
			spares := append(slices.DeleteFunc(slices.Clone(w.Spares), func(s wallet.Spare) bool { return !c.goodIn(begun, s.Voucher) }), p.Spare)
			w.Puzzle, w.Spares, w.SpareDue = nil, spares[max(len(spares)-wallet.MaxSpares, 0):], c.later()
			c.earning = Status{}
			c.step(machine.Earned{})
		case errors.Is(err, discover.ErrRefused), errors.Is(err, discover.ErrUnknown):
			w.Puzzle = nil
		default:
			w.Puzzle = new(p)
		}
	})
	return err
}

// choosePuzzle returns the one that was interrupted, if it is still worth finishing, or a new one.
func (c *Client) choosePuzzle(multiple int) (wallet.Puzzle, error) {
	challenge, err := c.servers.Challenge(c.ctx)
	if c.servers.Network().TooOld() {
		err = errTooOld
	}
	if err != nil {
		return wallet.Puzzle{}, err
	}
	roster := c.servers.Network().Roster()
	effort := uint32(min(uint64(multiple)*uint64(roster.Params.ClientEffort), puzzle.MaxEffort))
	if p := c.snapshot().Puzzle; p != nil && c.goodIn(challenge.Number()+1, p.Voucher) && p.Voucher.Effort >= effort {
		return *p, nil
	}
	seed := record.NewSeed()
	voucher := record.Voucher{Key: seed.Signer().Key(), Epoch: challenge.Number(), Effort: effort, Era: roster.Era}
	return wallet.Puzzle{Spare: wallet.Spare{Seed: seed, Voucher: voucher}, Beacon: challenge.Beacon()}, nil
}

// solve finds p's solution within the day's cap, and saves its progress as it goes.
func (c *Client) solve(p *wallet.Puzzle, seed []byte, price puzzle.Price, waiting bool) (err error) {
	ctx, cancel := context.WithTimeoutCause(c.ctx, c.snapshot().Work.Left(c.clock.Now(), c.cfg.PuzzleCap, waiting), errCapReached)
	defer cancel()
	start := time.Now()
	saved, shown := start, time.Time{}
	keep := func() {
		c.update(func() {
			c.wallet.Puzzle = new(*p)
			c.wallet.Work.Add(c.clock.Now(), time.Since(saved))
		})
		saved = time.Now()
		c.save()
	}
	defer keep()
	solver := puzzle.Solver{Resume: p.Progress, Pace: c.cfg.Pace, Progress: func(at puzzle.Progress) {
		if p.Progress = slices.Clone(at.State); time.Since(saved) > saveProgressEvery {
			keep()
		}
		if time.Since(shown) > showProgressEvery {
			shown = time.Now()
			left := time.Since(start) / time.Duration(max(at.Hashes, 1)) * time.Duration(at.Left)
			c.update(func() {
				c.earning = Status{Phase: machine.Solving, PuzzleDone: float64(at.Solved) / puzzle.Searches, PuzzleLeft: left.Round(time.Second)}
			})
		}
	}}
	if p.Solution, err = solver.Solve(ctx, seed, price); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}
