package seating

import (
	"slices"

	"example.com/hopscotch/internal/proto/tariff"
)

// relaysPerWidth keeps the cohorts that stand ready to a few percent of a small
// network.
const relaysPerWidth = 160

// A rung is the series of cohorts for vouchers of one effort. A censor that floods
// it neither meets the people on the others nor spends their relays.
//
// Each home of its two cohorts holds exactly one relay, which is alive.
type rung struct {
	open    []*home // the cohort that identities join
	standby []*home // the next one, seated early so that its relays have registered

	// relays is what limits enumeration. Each new home takes one, and a homeful of
	// vouchers puts one back. Blocking a home, or leaving it, puts back nothing.
	relays  bucket
	crowded bool
	small bucket
}

// tiny reports whether the network is too small for crowds, or to leave relays idle.
func (s *State) tiny() bool { return s.width(0) == 1 }

// width is the number of homes in a cohort. Crowds come with the two cheapest
// vouchers. People reach the dearer rungs one by one, so those are ever narrower.
func (s *State) width(rung int) int {
	return max(1, min(s.set.Width, s.usable()/relaysPerWidth)>>min(2, 2*max(0, rung-tariff.SpareRung)))
}

// quorum is the fewest homes with which a cohort opens, while there is no hurry. A
// censor's identities then collide, where single homes would let each take a relay.
func (s *State) quorum(rung int) int { return (s.width(rung) + 1) / 2 }

var minBurst = int64(tariff.Knob("MINBURST", 16))

// allowance is what a rung may draw beyond what its vouchers have paid for: its two
// cohorts and one to spare, and then enough to replace relays that leave by chance.
func (s *State) allowance(rung int) Budget {
	width := int64(s.width(rung))
	return Budget{Burst: max(minBurst, 3*width), Rate: max(2, width/8), Per: s.set.Epoch}
}

// mayDraw reports whether a rung has a relay to its credit.
func (s *State) mayDraw(rung int) bool {
	return s.rungs[rung].relays.left(s.allowance(rung), s.now) > 0
}

// prepare seats cohorts ahead of need, out of what the reserve can spare.
func (s *State) prepare(rung int) {
	g, floor := &s.rungs[rung], max(2, s.usable()*s.set.Floor/Whole)
	s.avoidSilent(g)
	if len(g.open) == 0 && rung <= tariff.SpareRung {
		s.stock(rung, floor)
		if len(g.standby) >= s.quorum(rung) {
			s.openNext(rung)
		}
	}
	if s.width(rung) > 1 {
		s.stock(rung, floor)
	}
}

// stock fills the standby cohort as far as the rung's credit goes, leaving at least
// floor relays in the reserve.
func (s *State) stock(rung, floor int) {
	g := &s.rungs[rung]
	for len(g.standby) < s.width(rung) && s.unseated() > floor && (floor == 0 || s.tiny() || s.unseated()-s.tally[Spare] > floor) && s.mayDraw(rung) {
		r := s.drawAny(1, nil, anyCarrier)
		if r == nil {
			return
		}
		g.standby = append(g.standby, s.openHome(rung, r))
	}
}

// openHome makes a home on r for one of a rung's cohorts, and charges it to the rung.
func (s *State) openHome(rung int, r *relay) *home {
	s.rungs[rung].relays.take(1, s.allowance(rung), s.now)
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
	g.open, g.standby = g.standby, nil
	if rung > tariff.SpareRung && rung < len(tariff.Efforts)-1 {
		b := Budget{Burst: int64(sburst), Rate: int64(srate), Per: s.set.Epoch}.Of(s.usable())
		if g.crowded = g.small.left(b, s.now) == 0; !g.crowded {
			g.small.take(int64(len(g.open)), b, s.now)
		}
	}
}

// seal closes h to new members, and dissolves it if it has none.
func (s *State) seal(h *home) {
	if h.open {
		g := &s.rungs[h.rung]
		g.open, g.standby = without(g.open, h), without(g.standby, h)
		h.open, h.sealed = false, int64(s.epoch)
		if h.joined == 0 { // nobody learnt the relay
			g.relays.repay(1, s.allowance(h.rung), s.now)
		}
	}
	if h.deserted() {
		s.dissolve(h)
	}
}

var srate, sburst = tariff.Knob("SRATE", 75), tariff.Knob("SBURST", 100)
var convex = tariff.Knob("CONVEX", 2)
var proof = int64(tariff.Knob("PROOF", 8))
