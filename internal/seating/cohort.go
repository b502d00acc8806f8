package seating

import "slices"

// A Lane is a series of cohorts with budgets of its own. A censor that floods
// one lane neither meets the people in the others nor spends their relays.
type Lane uint8

// The lanes. Only an identity that has sat in a sealed home for
// Settings.Settled epochs can enter the Settled lane, and only once.
const (
	Newcomers Lane = iota // first redemptions, and re-hops from homes that have run out of seats
	Unsettled             // re-hops from young homes
	Settled               // re-hops from old homes
	Lanes                 // the number of lanes
)

func (l Lane) String() string {
	return [...]string{"newcomers", "unsettled", "settled", "none"}[min(l, Lanes)]
}

// relaysPerWidth keeps the cohorts that stand ready to a few percent of a small
// network.
const relaysPerWidth = 160

// Each home of a lane's two cohorts holds exactly one relay, which is alive.
type lane struct {
	open    []*home // the cohort that identities join
	standby []*home // the next one, seated early so that its relays have registered

	redemptions, relays, spoilage bucket
}

func (s *State) width() int { return min(s.set.Width, max(1, s.usable()/relaysPerWidth)) }

// quorum is the fewest homes with which a cohort opens. A censor's identities
// then collide, where a trickle of single homes would let each take a relay.
func (s *State) quorum() int { return (s.width() + 1) / 2 }

func (s *State) relayBudget(id Lane) Budget { return s.set.Lanes[id].Relays.Of(s.usable()) }

// prepare seats cohorts ahead of need, out of what the reserve can spare.
func (s *State) prepare(id Lane) {
	l, floor := &s.lanes[id], max(2, s.usable()*s.set.Floor/Whole)
	s.avoidSilent(l)
	s.sealAbandoned(id)
	if len(l.open) == 0 {
		s.stock(id, floor)
		if len(l.standby) >= s.quorum() {
			s.openNext(id)
		}
	}
	if s.width() > 1 { // a tiny network has no crowds, and no relays to leave idle
		s.stock(id, floor)
	}
}

// sealAbandoned frees the relays of open homes that everyone has left, if there
// is no reserve. Opening the next cohort would free them, but that takes a relay.
// Under attack such homes stay, for Sybils to waste their puzzles in.
func (s *State) sealAbandoned(id Lane) {
	if s.unseated() > 0 || s.pressure(id) > 0 {
		return
	}
	for _, h := range slices.Clone(s.lanes[id].open) {
		if h.retired && h.members == 0 {
			s.seal(h)
		}
	}
}

// stock fills the standby cohort as far as the budget allows, leaving at least
// floor relays in the reserve.
func (s *State) stock(id Lane, floor int) {
	l, budget := &s.lanes[id], s.relayBudget(id)
	for len(l.standby) < s.width() && s.unseated() > floor && l.relays.left(budget, s.now) > 0 && s.addStandby(id, s.drawAny(1, nil, anyCarrier)) {
		l.relays.take(1, budget, s.now)
	}
}

// addStandby adds a home on r to the standby cohort, unless r is nil.
func (s *State) addStandby(id Lane, r *relay) bool {
	if r == nil {
		return false
	}
	h := s.newHome(id, r)
	h.open = true
	s.lanes[id].standby = append(s.lanes[id].standby, h)
	return true
}

// openNext seals the open cohort for good, and opens the standby.
func (s *State) openNext(id Lane) {
	l := &s.lanes[id]
	s.forgive(id, count(l.open, func(h *home) bool { return h.joined >= s.set.MinHome && !h.spoiled }))
	for _, h := range slices.Clone(l.open) {
		s.seal(h)
	}
	l.open, l.standby = l.standby, nil
}

// seal closes h to new members, and dissolves it if it has none.
func (s *State) seal(h *home) {
	if h.open {
		l := &s.lanes[h.lane]
		l.open, l.standby = without(l.open, h), without(l.standby, h)
		h.open, h.sealed = false, int64(s.epoch)
		if h.joined == 0 { // nobody learnt the relay
			l.relays.take(-1, s.relayBudget(h.lane), s.now)
		}
	}
	if h.deserted() {
		s.dissolve(h)
	}
}
