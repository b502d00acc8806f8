package connect

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
)

// progressEvery is how often the progress of a puzzle is saved and reported.
const progressEvery = time.Second

// workStep is how often the time spent on a puzzle is counted.
const workStep = 250 * time.Millisecond

// tooOldHint is how long a client that is too old waits before it asks again whether that is still so.
const tooOldHint = 20 * time.Second

// errCapReached ends a puzzle when the day's time for them is used up.
var errCapReached = errors.New("today's time for puzzles is used up; raise the cap to go on")

// errNotWanted ends a puzzle when nobody waits for it any more, the user needs another first, or it has grown too old.
var errNotWanted = errors.New("the puzzle is no longer wanted")

// errTooOld takes the place of a puzzle, whose voucher the council would not accept from this program.
var errTooOld = errors.New("this version of Hopscotch is too old to be given a relay: please update it")

// validIn reports whether a voucher is within its dates in an epoch. One that has lapsed stays in the wallet until
// the council refuses it, since the council counts no outage towards its age, and the client's clock may be wrong.
func (c *Client) validIn(epoch uint32, v record.Voucher) bool {
	roster := c.servers.Network().Roster()
	return !v.Expired(roster.Params, epoch) && v.In(roster)
}

// earliestEpoch returns an epoch that has certainly begun.
func (c *Client) earliestEpoch() uint32 {
	return c.servers.Network().Params().EpochAt(c.clock.Span().Earliest)
}

// effortOf returns a voucher's effort, as a multiple of the least.
func (c *Client) effortOf(s wallet.Spare) int {
	return int(s.Voucher.Effort / c.servers.Network().Params().ClientEffort)
}

// validSpares returns the vouchers that may still be valid. It is called with the lock
// held, and so are the methods from here to wantedEffort.
func (c *Client) validSpares() (spares []wallet.Spare, efforts []int) {
	return c.sparesValidIn(c.earliestEpoch())
}

func (c *Client) sparesValidIn(epoch uint32) (spares []wallet.Spare, efforts []int) {
	if c.servers.Network().TooOld() {
		return nil, nil // They stay in the wallet for a newer program.
	}
	spares, efforts = make([]wallet.Spare, 0, len(c.wallet.Spares)), make([]int, 0, len(c.wallet.Spares))
	for _, s := range c.wallet.Spares {
		if c.validIn(epoch, s.Voucher) && (c.unsaved == nil || s.Seed != c.unsaved.Seed) {
			spares, efforts = append(spares, s), append(efforts, c.effortOf(s))
		}
	}
	return spares, efforts
}

// spare returns the voucher to spend next, or nil. One that may have been spent comes before its equals, lest a move cost two.
func (c *Client) spare() *wallet.Spare {
	spares, efforts := c.sparesToOffer()
	i := c.wallet.Climb.Choose(c.servers.Epoch(), efforts)
	if i < 0 {
		return nil
	}
	if o := slices.IndexFunc(spares, func(s wallet.Spare) bool { return s.Voucher.Key == c.wallet.Offered }); o >= 0 && efforts[o] >= efforts[i] {
		return &spares[o]
	}
	return &spares[i]
}

// addSpare also drops those that a restore has voided. Beyond wallet.UsualSpares the oldest that has lapsed makes room.
func (c *Client) addSpare(s wallet.Spare) {
	w, roster := c.wallet, c.servers.Network().Roster()
	w.Spares = slices.DeleteFunc(slices.Clone(w.Spares), func(s wallet.Spare) bool { return !s.Voucher.In(roster) })
	if lapsed := c.lapsedSpares(); len(w.Spares) >= wallet.UsualSpares && len(lapsed) > 0 && lapsed[len(lapsed)-1].Voucher.Key != w.Offered {
		c.dropSpare(lapsed[len(lapsed)-1])
	}
	w.AddSpare(s)
}

// lapsedSpares returns those that are past their dates, the newest first.
func (c *Client) lapsedSpares() []wallet.Spare {
	spares, _ := c.sparesValidIn(0)
	epoch := c.earliestEpoch()
	spares = slices.DeleteFunc(spares, func(s wallet.Spare) bool { return c.validIn(epoch, s.Voucher) })
	slices.SortStableFunc(spares, func(a, b wallet.Spare) int { return cmp.Compare(b.Voucher.Epoch, a.Voucher.Epoch) })
	return spares
}

func (c *Client) dropSpare(spent wallet.Spare) {
	c.wallet.Spares = slices.DeleteFunc(slices.Clone(c.wallet.Spares), func(s wallet.Spare) bool { return s.Seed == spent.Seed })
	delete(c.unspent, spent.Seed)
}

// userIsWaiting reports whether the user is offline for lack of a voucher, or of one with more effort.
func (c *Client) userIsWaiting() bool {
	return c.view.NeedsVoucher || (c.needsMoreEffort && !c.view.Dormant)
}

// anyoneIsWaiting reports whether that is so, or the user is waiting to invite a friend.
func (c *Client) anyoneIsWaiting() bool { return c.userIsWaiting() || c.invitationEffort > 0 }

// wantedEffort returns the effort of the puzzle to solve now, or 0.
func (c *Client) wantedEffort() int {
	climb, epoch := c.wallet.Climb, c.servers.Epoch()
	switch bid := climb.Bid(epoch); {
	case c.userIsWaiting() && !c.canOffer(bid):
		return bid
	case c.invitationEffort > 0 && c.spareToGive(c.invitationEffort) == nil:
		return c.invitationEffort
	case c.wallet.Private, c.servers.Network().TooOld(): // It has no use for spares.
	case c.status.SaveError != "" && c.spare() != nil: // A second could not be found again: see drawSeed.
	case (c.onRelay() || c.view.Dormant) && !c.clock.Now().Before(c.wallet.SpareDue) && !c.waitsForCharger():
		_, efforts := c.validSpares()
		return climb.NextSpare(epoch, efforts)
	}
	return 0
}

func (c *Client) canOffer(effort int) bool {
	_, efforts := c.sparesToOffer()
	return len(efforts) > 0 && slices.Max(efforts) >= effort
}

// nextSpareTime returns a random time at which to begin solving for the next spare. It is called with the lock held.
func (c *Client) nextSpareTime() time.Time {
	return c.clock.Now().Add(c.wallet.Climb.Rest(c.servers.Epoch(), c.servers.Network().Params().Epoch, rand.N))
}

// puzzleTime returns how long a move without a spare would now wait for its puzzle, or 0 if that is not known. It is called with the lock held.
func (c *Client) puzzleTime() time.Duration {
	if c.servers == nil || c.wallet.Private {
		return 0
	}
	effort := c.wallet.Climb.Bid(c.servers.Epoch()) * int(c.servers.Network().Params().ClientEffort)
	return (time.Duration(c.wallet.HashMicros) * time.Microsecond * puzzle.Searches * time.Duration(min(effort, puzzle.MaxEffort))).Round(time.Second)
}

// solvePuzzles gets vouchers: at once if the user is waiting for one, and
// otherwise at random times until there are enough spares.
func (c *Client) solvePuzzles() {
	var backoff machine.Backoff
	for c.ctx.Err() == nil {
		var effort int
		var waiting, forFriend bool
		lookAgain := min(c.servers.Network().Params().Epoch/8, time.Minute)
		if !c.awaitFor(lookAgain, func() bool {
			if c.clock.IsSet() && c.wallet.SpareDue.Sub(c.clock.Now()) > c.servers.Network().Params().Epoch {
				c.wallet.SpareDue = c.nextSpareTime() // It was set by a wrong time, as from a lying portal.
			}
			effort, waiting = c.wantedEffort(), c.anyoneIsWaiting()
			forFriend = effort > 1 && effort == c.invitationEffort
			return effort > 0
		}) {
			continue
		}
		if c.Status().Dormant { // The gateways are reached through the tunnel where possible.
			c.wake()
			c.awaitFor(line.Patience(c.servers.Line().RTT()), func() bool { return c.up() || c.userIsWaiting() })
			continue
		}
		network := c.presentNetwork()
		ctx, stop := context.WithCancelCause(c.ctx)
		if forFriend { // It may take hours, which a user who is blocked meanwhile must not wait out.
			c.wg.Go(func() {
				c.await(ctx, func() bool { return c.wantedEffort() != effort })
				stop(errNotWanted)
			})
		}
		err := c.getVoucher(ctx, effort, waiting)
		stop(nil)
		if err == nil || errors.Is(err, errNotWanted) || c.ctx.Err() != nil {
			backoff = machine.Backoff{}
			c.update(func() { c.puzzleStatus = Status{} })
			continue
		}
		f := failure(err)
		if errors.Is(err, errTooOld) {
			f.RetryAfter = tooOldHint
		}
		wait, capped := backoff.After(f.RetryAfter, rand.Int64N), errors.Is(err, errCapReached)
		tomorrow := ladder.Tomorrow(c.clock.Now())
		if capped {
			wait = tomorrow.Sub(c.clock.Now())
		} else if !waiting {
			wait *= 10 // A spare is not urgent.
		}
		c.update(func() {
			c.puzzleStatus = Status{Phase: machine.Waiting, Reason: f.Reason, RetryAt: time.Now().Add(wait)}
		})
		over := func() bool {
			return !waiting && c.anyoneIsWaiting() || f.Offline && network.Err() != nil || capped && !ladder.Tomorrow(c.clock.Now()).Equal(tomorrow)
		}
		if capped { // A timer stands still while the device sleeps, so the clock must say when it is tomorrow.
			for c.ctx.Err() == nil && !c.awaitFor(min(wait+time.Second, time.Minute), over) {
			}
		} else {
			c.awaitFor(wait, over)
		}
		c.update(func() { c.puzzleStatus = Status{} })
	}
}

func (c *Client) awaitFor(d time.Duration, ready func() bool) bool {
	ctx, cancel := context.WithTimeout(c.ctx, d)
	defer cancel()
	return c.await(ctx, ready) == nil
}

// getVoucher solves one puzzle, unless ctx ends first, has the council sign it, and adds the voucher to the wallet.
func (c *Client) getVoucher(ctx context.Context, effort int, waiting bool) error {
	p, err := c.choosePuzzle(effort)
	if err != nil {
		return err
	}
	network := c.servers.Network()
	seed, price := p.Voucher.Puzzle(network.ID(), p.Beacon), puzzle.Price{MemoryKiB: network.Params().PuzzleKiB, Effort: p.Voucher.Effort}
	c.update(func() {
		if c.userIsWaiting() {
			c.surveyLine()
		}
	})
	if p.Solution == nil {
		if err := c.solve(ctx, &p, seed, price, waiting); err != nil {
			return err
		}
	}
	err = c.servers.Vouch(c.ctx, &p.Voucher, p.Solution)
	if retry, ok := errors.AsType[*discover.RetryError](err); ok && retry.Cause == discover.NoCouncil {
		// A busy council checks the solutions with the best stamps first.
		c.work(ctx, waiting, func(ctx context.Context, _ func() time.Duration) {
			p.Solution = puzzle.Solver{Pace: c.cfg.Pace}.Strengthen(ctx, seed, price, p.Solution)
		})
	}
	defer c.save()
	c.update(func() {
		w := c.wallet
		switch {
		case err == nil:
			c.addSpare(p.Spare)
			c.earned = p.Seed
			if p.Seed == c.drawn { // An earlier run that could not save may have finished and spent any other.
				c.unspent[p.Seed] = true
			}
			w.Puzzle, w.SpareDue = nil, c.nextSpareTime()
			c.puzzleStatus = Status{}
			c.step(machine.GotVoucher{})
		case errors.Is(err, discover.ErrRefused), errors.Is(err, discover.ErrUnknown):
			w.Puzzle = nil
		default:
			w.Puzzle = new(p)
		}
	})
	return err
}

// choosePuzzle returns the puzzle that was interrupted, if it is still worth finishing, or a new one.
func (c *Client) choosePuzzle(multiple int) (wallet.Puzzle, error) {
	wasTooOld := c.servers.Network().TooOld()
	challenge, err := c.servers.Challenge(c.ctx)
	if c.servers.Network().TooOld() {
		err = errTooOld
	} else if wasTooOld { // The wallet's spares count again.
		c.update(func() {
			if c.spare() != nil {
				c.step(machine.GotVoucher{})
				err = errNotWanted
			}
		})
	}
	if err != nil {
		return wallet.Puzzle{}, err
	}
	roster := c.servers.Network().Roster()
	effort := uint32(min(uint64(multiple)*uint64(roster.Params.ClientEffort), puzzle.MaxEffort))
	if p := c.snapshot().Puzzle; p != nil && c.validIn(challenge.Number()+1, p.Voucher) && (p.Solution != nil || !p.Voucher.Stale(challenge.Number()) && c.resumes(p)) {
		// Finishing a harder one could take far longer than a new one.
		if p.Voucher.Effort == effort || (p.Voucher.Effort > effort && p.Solution != nil) {
			return *p, nil
		}
	}
	return c.beginPuzzle(multiple, func(seed record.Seed) wallet.Puzzle {
		voucher := roster.Voucher(seed.Signer().Key(), challenge.Number(), effort)
		return wallet.Puzzle{Spare: wallet.Spare{Seed: seed, Voucher: voucher}, Beacon: challenge.Beacon()}
	})
}

// solve finds p's solution within the day's cap, and saves its progress as it goes.
func (c *Client) solve(ctx context.Context, p *wallet.Puzzle, seed []byte, price puzzle.Price, waiting bool) (err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	saved := time.Now()
	save := func() {
		c.update(func() { c.wallet.Puzzle = new(*p) })
		saved = time.Now()
		c.save()
	}
	defer save()
	c.update(func() { c.puzzleStatus = Status{Phase: machine.Solving} })
	c.work(ctx, waiting, func(ctx context.Context, worked func() time.Duration) {
		solver := puzzle.Solver{Resume: p.Progress, Pace: c.cfg.Pace, Progress: func(at puzzle.Progress) {
			p.Progress = slices.Clone(at.State)
			if time.Since(saved) < progressEvery {
				return
			}
			if p.Voucher.Stale(c.servers.Epoch()) { // The app may have been frozen for days.
				stop(errNotWanted)
			}
			each := worked() / time.Duration(max(at.Hashes, 1))
			left := each * time.Duration(at.Left)
			c.update(func() {
				c.wallet.HashMicros = uint32(each.Microseconds())
				c.puzzleStatus = Status{Phase: machine.Solving, PuzzleDone: float64(at.Solved) / puzzle.Searches, PuzzleLeft: left.Round(time.Second)}
			})
			save()
		}}
		if p.Solution, err = solver.Solve(ctx, seed, price); err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
	})
	return err
}

// work runs search, which can ask how long it has worked, and counts that towards the day's cap.
// At the cap search's context ends, with the cause errCapReached.
//
// The time is counted in short steps. One that ends late shows that the process was
// frozen, as a phone's apps often are, and counts for no more than two.
func (c *Client) work(ctx context.Context, waiting bool, search func(ctx context.Context, worked func() time.Duration)) {
	ctx, stop := context.WithCancelCause(ctx)
	var total atomic.Int64
	last := time.Now()
	count := func() (left time.Duration) {
		now := time.Now()
		spent := min(now.Sub(last), 2*workStep)
		last = now
		total.Add(int64(spent))
		c.update(func() {
			c.wallet.Work.Add(c.clock.Now(), spent)
			left = c.wallet.Work.Left(c.clock.Now(), c.cfg.PuzzleCap, waiting)
		})
		if left == 0 {
			stop(errCapReached)
		}
		return left
	}
	left := count()
	var counting sync.WaitGroup
	defer counting.Wait()
	defer stop(nil)
	counting.Go(func() {
		for ctx.Err() == nil {
			host.Sleep(ctx, min(left, workStep))
			left = count()
		}
	})
	search(ctx, func() time.Duration { return time.Duration(total.Load()) })
}
