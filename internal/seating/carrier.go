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
}

// countOn counts the relays of the carriers in set whose standing is from first to last.
func (s *State) countOn(set carriers, first, last Standing) (n int) {
	for st := first; st <= last; st++ {
		if set == anyCarrier {
			n += s.tally[st]
			continue
		}
		for c, count := range s.byCarrier[st] {
			if set&only(Carrier(c)) != 0 {
				n += count
			}
		}
	}
	return n
}

// allowing returns the carriers that remain when as many are avoided, from the
// start of the list, as may be.
func (s *State) allowing(avoid []Carrier) carriers {
	set := anyCarrier
	for _, c := range avoid {
		rest := set &^ only(c)
		if s.countOn(rest, InReserve, Serving)*narrowest >= s.usable() {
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

// widest is the most homes that a cohort of some width may be given in all.
func widest(width int) int { return width + 1 + width/narrowest }

// widen adds a home to an open cohort that has no clean one of t's carriers, as a
// narrow cohort may by chance. It adds only a few, so that a rung's credit cannot
// be spent on one carrier.
func (s *State) widen(rung int, t *terms) {
	g := &s.rungs[rung]
	if slices.ContainsFunc(g.open, t.clean) || len(g.open) >= widest(s.width(rung)) || !s.mayDraw(rung) {
		return
	}
	if r := s.drawAny(1, nil, t.carriers); r != nil {
		g.open = append(g.open, s.openHome(rung, r))
	}
}
