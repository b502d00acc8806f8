package seating

import (
	"slices"

	"example.com/hopscotch/internal/proto/tariff"
)

const (
	// relaysPerWidth keeps the cohorts that stand ready to a few percent of a small network.
	relaysPerWidth = 160
	// leastCredit is enough for a tiny network to lose several open homes by chance.
	leastCredit = 16
)

// A rung is the series of cohorts for one kind of voucher. A censor that floods it
// neither meets the people on the others nor spends their relays.
//
// Each home of its two cohorts holds exactly one relay, which is alive.
type rung struct {
	open    []*home // the cohort that identities join
	standby []*home // the next one, seated early so that its relays have registered
	fullAt  int64   // when the open one was found full; 0 before that

	// credit is what limits enumeration. Each new home takes a relay from it, and a
	// homeful of vouchers puts one back. Blocking a home, or leaving it, puts back nothing.
	credit bucket

	ration  bucket // see Settings.Rations
	crowded bool   // the open cohort was beyond the ration
}

// tiny reports whether the network is too small for crowds, or to leave relays idle.
func (s *State) tiny() bool { return s.width(tariff.Newcomers) == 1 }

// width is the number of homes in a cohort. Crowds come with cheap vouchers, and
// people reach the dear rungs one by one, so those are narrower.
func (s *State) width(rung int) int {
	width := min(s.set.Width, s.usable()/relaysPerWidth)
	if rung >= tariff.FirstDear {
		width /= 4
	}
	return max(1, width)
}

// quorum is the fewest homes with which a cohort opens, while there is no hurry. A
// censor's identities then collide, where single homes would let each take a relay.
func (s *State) quorum(rung int) int { return (s.width(rung) + 1) / 2 }

// overdraft is what a rung may draw beyond what its vouchers have paid for: its two
// cohorts and one to spare, and then enough to replace relays that leave by chance.
func (s *State) overdraft(rung int) Budget {
	width := int64(s.width(rung))
	return Budget{Burst: max(leastCredit, 3*width), Rate: max(2, width/8), Per: s.set.Epoch}
}

// floor is the number of relays that are kept for refills while there is a choice.
func (s *State) floor() int { return s.usable() * s.set.Floor / Whole }

// prepare seats cohorts ahead of need, out of what the reserve can spare.
func (s *State) prepare(rung int) {
	g, floor := &s.rungs[rung], max(2, s.floor())
	s.avoidSilent(g)
	s.sealAbandoned(g)
	if len(g.open) == 0 && rung < tariff.FirstDear {
		s.stock(rung, floor)
		if len(g.standby) >= s.quorum(rung) {
			s.openNext(rung)
		}
	}
	if s.width(rung) > 1 {
		s.stock(rung, floor)
	}
}

// sealAbandoned frees the relays of open homes that everyone has left, if there
// is no reserve. Opening the next cohort would free them, but that takes a relay.
func (s *State) sealAbandoned(g *rung) {
	if s.unseated() > 0 {
		return
	}
	for _, h := range slices.Clone(g.open) {
		if h.retired && h.members == 0 {
			s.seal(h)
		}
	}
}

// stock fills the standby cohort as far as the rung's credit goes, leaving at least
// floor relays in the reserve.
func (s *State) stock(rung, floor int) {
	g := &s.rungs[rung]
	for len(g.standby) < s.width(rung) && s.reserveAbove(floor) && s.Credit(rung) > 0 {
		r := s.drawAny(1, nil, anyCarrier)
		if r == nil {
			return
		}
		g.standby = append(g.standby, s.openHome(rung, r))
	}
}

// openHome makes a home on r for one of a rung's cohorts, and charges it to the rung.
func (s *State) openHome(rung int, r *relay) *home {
	s.rungs[rung].credit.take(1, s.overdraft(rung), s.now)
	h := s.newHome(rung, r)
	h.open = true
	return h
}

// openNext seals the open cohort for good, and opens the standby.
func (s *State) openNext(rung int) {
	g := &s.rungs[rung]
	for _, h := range slices.Clone(g.open) {
		s.seal(h)
	}
	g.open, g.standby, g.fullAt = g.standby, nil, 0

	ration := s.set.Rations[rung].Of(s.usable())
	g.crowded = g.ration.left(ration, s.now) == 0
	if !g.crowded {
		g.ration.take(int64(len(g.open)), ration, s.now)
	}
}

// seal closes h to new members, and dissolves it if it has none.
func (s *State) seal(h *home) {
	if h.open {
		g := &s.rungs[h.rung]
		g.open, g.standby = without(g.open, h), without(g.standby, h)
		h.open, h.sealed = false, int64(s.epoch)
		if h.joined == 0 { // nobody learnt the relay
			g.credit.repay(1, s.overdraft(h.rung), s.now)
		}
	}
	if s.deserted(h) {
		s.dissolve(h)
	}
}
