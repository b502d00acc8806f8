package seating

import "slices"

// A Carrier numbers the disguise by which clients reach a relay. A network may
// drop one whatever the address. Seating only tells them apart.
type Carrier uint8

// MaxCarrier is the highest number that a carrier can have.
const MaxCarrier Carrier = 63

// narrowest bounds what can be asked for: the carriers that a client leaves open
// must have one relay in this many. Otherwise a few puzzles would single out every
// relay of a rare carrier, which is too small to be a refuge in any case.
const narrowest = 8

// carriers is a set, with a bit for each.
type carriers uint64

const anyCarrier = ^carriers(0)

func only(c Carrier) carriers { return 1 << c }

func (set carriers) has(r *relay) bool { return set&only(r.Carrier) != 0 }

// countCarrier adds n to the tally of r's carrier and standing.
func (s *State) countCarrier(r *relay, n int) {
	if r.standing < Gone {
		s.byCarrier[r.standing][r.Carrier] += n
	}
	if r.standing <= Serving {
		r.operator.usable[r.Carrier] += n
	}
}

// A carrierTally counts relays, for each carrier.
type carrierTally [MaxCarrier + 1]int

// on sums the counts of the carriers in set.
func (t *carrierTally) on(set carriers) (n int) {
	for c, count := range t {
		if set&only(Carrier(c)) != 0 {
			n += count
		}
	}
	return n
}

// common reports whether the carriers have enough relays to be asked for, at most of
// the operators. One alone could invent those relays, and get everyone who asks.
func (s *State) common(set carriers) bool {
	operators, haveEnough := 0, 0
	for _, o := range s.operators {
		all, on := o.usable.on(anyCarrier), o.usable.on(set)
		if all > 0 {
			operators++
		}
		if on > 0 && on*narrowest >= all {
			haveEnough++
		}
	}
	return 2*haveEnough > operators
}

// carriersFor returns the carriers that suit someone who is leaving from, which may
// be nil: those that remain when as many are avoided, in order, as may be. But a
// relay that has gone is no evidence against its carrier, so its people keep that.
func (s *State) carriersFor(from *home, avoid []Carrier) carriers {
	if from != nil && !from.served() && s.common(from.carrier()) {
		return from.carrier()
	}
	set := anyCarrier
	for _, c := range avoid {
		if rest := set &^ only(c); s.common(rest) {
			set = rest
		}
	}
	return set
}

// filled reports whether a cohort has done its work, although homes of other
// carriers than t's still have room: it has taken as many people as it was meant
// to, or t's homes are overloaded. If it ended sooner, avoiding a carrier would be
// a cheap way to use up cohorts.
func (t *terms) filled(cohort []*home) bool {
	var joined, allowed, overloaded int
	for _, h := range cohort {
		joined += h.joined
		if t.carriers.has(h.held[0]) {
			allowed++
			if h.joined >= t.most {
				overloaded++
			}
		}
	}
	return joined >= t.size*len(cohort) || allowed > 0 && overloaded == allowed
}

// widest is the most homes that a cohort may have, once it has been widened.
func (set Settings) widest() int { return 2*set.Width + 2 }

// widen adds a home to an open cohort that has no clean one of t's carriers, as a
// narrow cohort may by chance. It adds only a few, so that a lane's
// budget cannot be spent on one carrier.
func (s *State) widen(id Lane, t *terms) {
	l, budget := &s.lanes[id], s.relayBudget(id)
	allowed := count(l.open, func(h *home) bool { return t.carriers.has(h.held[0]) })
	few := 1 + s.width()/narrowest
	hasRoom := allowed <= few || len(l.open) < s.width()+few
	if !hasRoom || len(l.open) >= s.set.widest() || slices.ContainsFunc(l.open, t.clean) || l.relays.left(budget, s.now) == 0 {
		return
	}
	if r := s.drawAny(1, nil, t.carriers); r != nil {
		l.relays.take(1, budget, s.now)
		h := s.newHome(id, r)
		h.open, l.open = true, append(l.open, h)
	}
}
