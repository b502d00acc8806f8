package connect

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/puzzle"
	"example.com/hopscotch/internal/record"
)

const (
	saveProgressEvery = time.Second
	showProgressEvery = 200 * time.Millisecond
)

// earn solves puzzles: at once when someone is waiting for a voucher, and
// otherwise at random times until there are enough spares.
func (s *Seeker) earn() {
	var b backoff
	for s.ctx.Err() == nil {
		if !s.puzzleDue() {
			continue
		}
		err := s.earnOne()
		if err == nil {
			b = backoff{}
		} else if s.hurried() {
			s.pause(&b, err)
		} else {
			s.awaitFor(10*b.after(err), func() bool { return s.urgent })
		}
	}
}

func (s *Seeker) hurried() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.urgent
}

func (s *Seeker) awaitFor(d time.Duration, ready func() bool) bool {
	ctx, cancel := context.WithTimeout(s.ctx, d)
	defer cancel()
	return s.await(ctx, ready) == nil
}

// puzzleDue waits a little for a reason to solve a puzzle.
func (s *Seeker) puzzleDue() bool {
	return s.awaitFor(min(s.runner.Network().Params().Epoch/8, time.Minute), func() bool {
		return s.urgent || attached(s.session) &&
			len(s.goodSpares()) < wallet.Spares && !s.clock.Now().Before(s.wallet.SpareDue)
	})
}

// later returns when to begin the next spare.
func (s *Seeker) later() time.Time {
	epoch := s.runner.Network().Params().Epoch
	return s.clock.Now().Add(epoch/12 + rand.N(epoch/2))
}

func (s *Seeker) earnOne() error {
	p, err := s.puzzle()
	if err != nil {
		return err
	}
	if p.Solution == nil {
		if p.Solution, err = s.solve(p); err != nil {
			return err
		}
		s.save(func(w *wallet.Wallet) { w.Puzzle = new(p) })
	}
	err = s.runner.Vouch(s.ctx, &p.Voucher, p.Solution)
	if retry, ok := errors.AsType[*discover.RetryError](err); ok && retry.Cause == discover.NoCouncil {
		seed, price := s.terms(p)
		p.Solution = puzzle.Solver{Pace: s.cfg.Pace}.Strengthen(s.ctx, seed, price, p.Solution)
	}
	s.save(func(w *wallet.Wallet) {
		switch {
		case err == nil:
			w.Puzzle, w.SpareDue, s.urgent = nil, s.later(), false
			// The council signs for a challenge a few epochs ahead at most, so
			// the new voucher is its word that certain old ones have expired.
			params := s.runner.Network().Params()
			w.Spares = append(s.sparesGoodIn(p.Voucher.Epoch-min(p.Voucher.Epoch, params.Ahead+1)), p.Spare)
			w.Spares = w.Spares[max(len(w.Spares)-wallet.MaxSpares, 0):]
		case errors.Is(err, discover.ErrRefused), errors.Is(err, discover.ErrUnknown):
			w.Puzzle = nil
		default:
			w.Puzzle = new(p)
		}
	})
	return err
}

// puzzle returns the one that was interrupted, if it is still worth finishing, or a new one.
func (s *Seeker) puzzle() (wallet.Puzzle, error) {
	challenge, err := s.runner.Challenge(s.ctx)
	if err != nil {
		return wallet.Puzzle{}, err
	}
	params := s.runner.Network().Params()
	s.mu.Lock()
	p, effort := s.wallet.Puzzle, max(s.effort, params.ClientEffort)
	s.mu.Unlock()
	if p != nil && s.goodIn(challenge.Number()+1, p.Voucher) && p.Voucher.Effort >= effort {
		return *p, nil
	}
	seed := record.NewSeed()
	voucher := record.Voucher{Key: seed.Signer().Key(), Epoch: challenge.Number(), Effort: effort, Era: s.runner.Network().Roster().Era}
	return wallet.Puzzle{Spare: wallet.Spare{Seed: seed, Voucher: voucher}, Beacon: challenge.Beacon()}, nil
}

// terms returns what a puzzle is solved for.
func (s *Seeker) terms(p wallet.Puzzle) (seed []byte, price puzzle.Price) {
	network := s.runner.Network()
	return p.Voucher.Puzzle(network.ID(), p.Beacon), puzzle.Price{MemoryKiB: network.Params().PuzzleKiB, Effort: p.Voucher.Effort}
}

func (s *Seeker) solve(p wallet.Puzzle) ([]byte, error) {
	start := time.Now()
	saved, shown := start, time.Time{}
	keep := func() { s.save(func(w *wallet.Wallet) { w.Puzzle = new(p) }) }
	solver := puzzle.Solver{Resume: p.Progress, Pace: s.cfg.Pace, Progress: func(at puzzle.Progress) {
		if p.Progress = slices.Clone(at.State); time.Since(saved) > saveProgressEvery {
			saved = time.Now()
			keep()
		}
		if time.Since(shown) < showProgressEvery {
			return
		}
		shown = time.Now()
		left := time.Since(start) / time.Duration(max(at.Hashes, 1)) * time.Duration(at.Left)
		s.update(func() {
			if s.urgent {
				s.status.Phase, s.status.RetryAt = Solving, time.Time{}
				s.status.PuzzleDone, s.status.PuzzleLeft = float64(at.Solved)/puzzle.Searches, left.Round(time.Second)
			}
		})
	}}
	seed, price := s.terms(p)
	solution, err := solver.Solve(s.ctx, seed, price)
	if err != nil {
		keep()
	}
	return solution, err
}
