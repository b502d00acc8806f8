package seeker

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/hopscotch/internal/errand"
	"example.com/hopscotch/internal/puzzle"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wallet"
)

const (
	saveProgressEvery = time.Second
	showProgressEvery = 200 * time.Millisecond
)

// earn solves puzzles: at once when someone is waiting for a voucher, and
// otherwise while connected, for spares and for dues.
func (s *Seeker) earn() {
	var b backoff
	for s.ctx.Err() == nil {
		j, ok := s.awaitJob()
		if !ok {
			continue
		}
		err := s.earnOne(j)
		if err == nil || errors.Is(err, errSetAside) {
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

// awaitJob waits a little for a reason to solve a puzzle.
func (s *Seeker) awaitJob() (j job, ok bool) {
	s.awaitFor(min(s.runner.Network().Params().Epoch/8, time.Minute), func() bool {
		if s.urgent || attached(s.session) && !s.clock.Now().Before(s.wallet.SpareDue) {
			j, ok = s.job()
		}
		return ok
	})
	return j, ok
}

// later returns when to begin the next puzzle: within minutes, since the app may
// not stay open for longer.
func (s *Seeker) later() time.Time {
	span := min(s.runner.Network().Params().Epoch/2, 3*time.Minute)
	return s.clock.Now().Add(span/6 + rand.N(span))
}

// errSetAside means that a puzzle was left unfinished, for another or for tomorrow.
var errSetAside = errors.New("the puzzle was set aside")

func (s *Seeker) earnOne(j job) error {
	p, err := s.puzzle(j)
	if err != nil {
		return err
	}
	if p.Solution == nil {
		if p.Solution, err = s.solve(p, j); err != nil {
			return err
		}
		s.keepPuzzle(p, j)
	}
	err = s.runner.Vouch(s.ctx, &p.Voucher, p.Solution)
	if retry, ok := errors.AsType[*errand.RetryError](err); ok && retry.Cause == errand.NoCouncil {
		seed, price := s.terms(p)
		p.Solution = puzzle.Solver{Pace: s.cfg.Pace}.Strengthen(s.ctx, seed, price, p.Solution)
	}
	var paid *wallet.Identity
	if id := s.view().Identity; err == nil && j.dues && id.Seed == p.Seed {
		start := time.Now()
		paid, err = s.runner.Pay(s.ctx, id, &p.Voucher)
		s.claimed(Claim{Key: p.Voucher.Key, Voucher: &p.Voucher, Dues: true, Identity: paid, Err: err}, start)
	}
	s.save(func(w *wallet.Wallet) {
		switch {
		case j.dues && w.Identity.Seed != p.Seed: // the client has moved since
		case err == nil && j.dues:
			w.Puzzle, w.SpareDue, w.Identity = nil, s.later(), paid
		case err == nil:
			w.Puzzle, w.SpareDue, s.urgent = nil, s.later(), false
			// The council signs for a challenge a few epochs ahead at most, so
			// the new voucher is its word that certain old ones have expired.
			params := s.runner.Network().Params()
			w.Spares = append(s.sparesGoodIn(p.Voucher.Epoch-min(p.Voucher.Epoch, params.Ahead+1)), p.Spare)
			w.Spares = w.Spares[max(len(w.Spares)-wallet.MaxSpares, 0):]
		case errors.Is(err, errand.ErrRefused), errors.Is(err, errand.ErrUnknown):
			w.Puzzle = nil
			if j.dues { // it has lapsed, or the council has been restored: paying again is no use
				lapsed := *w.Identity
				lapsed.Account.Next = math.MaxUint32
				w.Identity = &lapsed
			}
		default:
			w.Puzzle = new(p)
		}
	})
	return err
}

// puzzle returns the one that was interrupted, if it is still worth finishing, or a new one.
func (s *Seeker) puzzle(j job) (wallet.Puzzle, error) {
	challenge, err := s.runner.Challenge(s.ctx)
	if err != nil {
		return wallet.Puzzle{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.wallet.Puzzle; p != nil && s.goodIn(challenge.Number()+1, p.Voucher) && s.jobOf(p) == j {
		return *p, nil
	}
	seed := record.NewSeed()
	if j.dues {
		seed = s.wallet.Identity.Seed
	}
	effort := uint32(min(uint64(j.effort)*uint64(s.runner.Network().Params().ClientEffort), puzzle.MaxEffort))
	voucher := record.Voucher{Key: seed.Signer().Key(), Epoch: challenge.Number(), Effort: effort}
	return wallet.Puzzle{Spare: wallet.Spare{Seed: seed, Voucher: voucher}, Beacon: challenge.Beacon()}, nil
}

// keepPuzzle saves a puzzle, unless it is the dues of an identity that has been left.
func (s *Seeker) keepPuzzle(p wallet.Puzzle, j job) {
	s.save(func(w *wallet.Wallet) {
		if !j.dues || w.Identity.Seed == p.Seed {
			w.Puzzle = &p
		}
	})
}

// terms returns what a puzzle is solved for.
func (s *Seeker) terms(p wallet.Puzzle) (seed []byte, price puzzle.Price) {
	network := s.runner.Network()
	return p.Voucher.Puzzle(network.ID(), p.Beacon), puzzle.Price{MemoryKiB: network.Params().PuzzleKiB, Effort: p.Voucher.Effort}
}

// solve works on a puzzle until it is solved, or j is no longer the job to do.
func (s *Seeker) solve(p wallet.Puzzle, j job) ([]byte, error) {
	ctx, setAside := context.WithCancelCause(s.ctx)
	defer setAside(nil)
	s.keepPuzzle(p, j)

	start := time.Now()
	saved, shown, solved := start, time.Time{}, -1
	solver := puzzle.Solver{Resume: p.Progress, Pace: s.cfg.Pace, Progress: func(at puzzle.Progress) {
		if p.Progress = slices.Clone(at.State); time.Since(saved) > saveProgressEvery {
			saved = time.Now()
			s.keepPuzzle(p, j)
		}
		if at.Solved == solved && time.Since(shown) < showProgressEvery {
			return
		}
		finished := 0
		if solved >= 0 {
			finished = at.Solved - solved
		}
		shown, solved = time.Now(), at.Solved
		left := time.Since(start) / time.Duration(max(at.Hashes, 1)) * time.Duration(at.Left)
		s.update(func() {
			s.noteWork(p.Voucher, finished)
			if now, ok := s.job(); (!ok || now != j) && at.Solved < puzzle.Searches {
				setAside(errSetAside)
			} else if s.urgent {
				s.status.Phase, s.status.RetryAt = Solving, time.Time{}
				s.status.PuzzleDone, s.status.PuzzleLeft = float64(at.Solved)/puzzle.Searches, left.Round(time.Second)
			}
		})
	}}
	seed, price := s.terms(p)
	solution, err := solver.Solve(ctx, seed, price)
	if err != nil {
		s.keepPuzzle(p, j)
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return solution, nil
}
