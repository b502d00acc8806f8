package seeker

import (
	"example.com/hopscotch/internal/proto/tariff"
	"example.com/hopscotch/internal/puzzle"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wallet"
)

// This file puts the wallet into the terms of package tariff, which decides what
// to solve and what to spend. The lock must be held throughout.

// epoch returns the earliest that it can be, so that nothing is given up too soon.
func (s *Seeker) epoch() uint32 { return s.runner.Network().Params().EpochAt(s.clock.Span().Earliest) }

// effortOf returns a voucher's effort, in multiples of the least.
func (s *Seeker) effortOf(v record.Voucher) int {
	return int(max(1, v.Effort/s.runner.Network().Params().ClientEffort))
}

// plan also returns the spare that it lists for each rung.
func (s *Seeker) plan() (plan tariff.Plan, spares [tariff.Rungs]wallet.Spare) {
	plan.Climb = s.wallet.Climb
	if id := s.wallet.Identity; id != nil {
		plan.Account = id.Account
	}
	for _, spare := range s.goodSpares() {
		rung := tariff.Rung(s.effortOf(spare.Voucher))
		if rung < tariff.FirstDear { // the newest two are listed
			rung = tariff.Blocked
			plan.Spares[tariff.Newcomers], spares[tariff.Newcomers] = plan.Spares[rung], spares[rung]
		}
		plan.Spares[rung], spares[rung] = spare.Voucher.Epoch+s.runner.Network().Params().VoucherLife, spare
	}
	return plan, spares
}

// bestSpare returns the voucher to spend on a move, if there is one.
func (s *Seeker) bestSpare() (wallet.Spare, bool) {
	plan, spares := s.plan()
	rung, ok := plan.Spare(s.epoch())
	return spares[rung], ok
}

// A job is a puzzle to be solved.
type job struct {
	effort int
	dues   bool
}

// jobOf returns what a puzzle is for.
func (s *Seeker) jobOf(p *wallet.Puzzle) job {
	id := s.wallet.Identity
	return job{s.effortOf(p.Voucher), id != nil && p.Seed == id.Seed}
}

// job returns the puzzle to work on now, if there is one. One that is begun is
// finished first, unless someone is waiting or it was for an attack that is over.
func (s *Seeker) job() (j job, ok bool) {
	plan, _ := s.plan()
	epoch := s.epoch()
	if s.urgent {
		return job{effort: tariff.Effort(plan.Bid(epoch))}, true
	}
	calm, begun := plan.Calm(epoch), s.wallet.Puzzle
	solved := begun != nil && begun.Solution != nil
	if calm && !solved && s.workToday() >= tariff.Allowance*puzzle.Searches {
		return job{}, false
	}
	if begun != nil && (!calm || tariff.Rung(s.effortOf(begun.Voucher)) < tariff.FirstDear) {
		return s.jobOf(begun), true
	}
	effort, rung := plan.Puzzle(epoch)
	return job{effort, rung == tariff.Dues}, effort > 0
}

func (s *Seeker) workToday() uint32 {
	if s.wallet.Work.Day != s.epoch()/tariff.Day {
		return 0
	}
	return s.wallet.Work.Searches
}

// noteWork counts finished searches of a puzzle against today's allowance.
func (s *Seeker) noteWork(v record.Voucher, searches int) {
	if !s.urgent {
		s.wallet.Work = wallet.Work{Day: s.epoch() / tariff.Day, Searches: s.workToday() + uint32(searches*s.effortOf(v))}
	}
}
