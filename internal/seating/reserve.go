package seating

import (
	"cmp"
	"math"
	"slices"

	"example.com/hopscotch/internal/proto/ladder"
)

// searchDepth bounds each search for a suitable relay.
const searchDepth = 1024

// smallHome is VouchersPerHome on the top rung. The censor may be following these people, and
// only a small home has a fair chance of holding none whom it follows.
const smallHome = 16

// updateState brings r's state, and with it the pools and the counts, up to date.
func (s *State) updateState(r *relay) {
	st := InReserve
	switch {
	case r.absence != present:
		st = Gone
	case len(r.homes) > 0 && !r.prepared():
		st = Serving
	case r.maybeBlocked:
		st = MaybeBlocked
	case r.exposed:
		st = Exposed
	case s.now < r.provenAt:
		st = OnProbation
	}
	if st != r.state {
		s.setState(r, st)
	}
}

func (s *State) setState(r *relay, st RelayState) {
	if r.state <= MaybeBlocked {
		r.operator.pools[r.state].take(r)
	}
	if st <= MaybeBlocked {
		r.operator.pools[st].put(r)
	}
	s.tally[r.state]--
	s.tally[st]++
	s.countCarrier(r, -1)
	r.state = st
	s.countCarrier(r, 1)
	s.markChanged(r)
}

// A pool is one operator's relays of one state in the reserve, by wide prefix.
type pool struct{ widePrefixes orderedMap[Key, []*relay] }

func (p *pool) size() int { return len(p.widePrefixes.values) }

func (p *pool) put(r *relay) {
	if list := p.widePrefixes.find(r.WidePrefix); list != nil {
		*list = append(*list, r)
	} else {
		p.widePrefixes.add(r.WidePrefix, []*relay{r})
	}
}

func (p *pool) take(r *relay) {
	list := p.widePrefixes.find(r.WidePrefix)
	if *list = without(*list, r); len(*list) == 0 {
		p.widePrefixes.remove(r.WidePrefix)
	}
}

// pooled lists the relays of a state in the reserve. Putting them into empty
// pools in this order gives the same pools again.
func (s *State) pooled(st RelayState) (all []*relay) {
	for _, o := range s.operators {
		for _, list := range o.pools[st].widePrefixes.values {
			all = append(all, list...)
		}
	}
	return all
}

// reserveHas reports whether any usable relay in the reserve fits.
func (s *State) reserveHas(fits func(*relay) bool) bool {
	for _, o := range s.operators {
		for st := range MaybeBlocked {
			if slices.ContainsFunc(o.pools[st].widePrefixes.values, func(list []*relay) bool { return slices.ContainsFunc(list, fits) }) {
				return true
			}
		}
	}
	return false
}

// drawAny picks a relay on one of the carriers that can carry the users, from the
// best pool that has one and is no worse than worst. It may return nil.
//
// If near is not nil, its portal comes first, and then its operator. Otherwise every
// operator that has such a relay has the same chance, since it can invent any number.
func (s *State) drawAny(users int, near *relay, on carriers, worst RelayState) *relay {
	if s.AllSilent() { // everyone is then asking, and each search would be in vain
		return nil
	}
	fits := func(r *relay) bool { return on.has(r) && r.carries(users) && s.seats(r) }
	for from := range worst + 1 {
		if s.byCarrier[from].on(on) == 0 {
			continue
		}
		var candidates []*relay
		for _, o := range s.operators {
			if r := s.drawFrom(&o.pools[from], fits, near); r != nil && near != nil && o == near.operator {
				return r
			} else if r != nil {
				candidates = append(candidates, r)
			}
		}
		if len(candidates) > 0 {
			return candidates[s.draw(len(candidates))]
		}
	}
	return nil
}

// AllSilent reports whether every portal that has relays is silent.
func (s *State) AllSilent() bool {
	for portal := range s.heard {
		if !s.silent[portal] {
			return false
		}
	}
	return len(s.heard) > 0
}

// drawFrom draws a wide prefix, and then a relay in it, so that having many relays in one
// gains nothing. Within near's operator it prefers near's portal. Strained ones come after the rest, and prepared ones last. It may return nil.
func (s *State) drawFrom(p *pool, fits func(*relay) bool, near *relay) (found *relay) {
	// Neighbours in a pool are often unfit together, so the search takes long strides.
	// A prime above maxPerOperator visits each wide prefix once.
	const stride = 1_000_003
	var prepared *relay
	start, first := s.draw(max(1, p.size())), s.draw(math.MaxInt32)
	for i := range min(p.size(), searchDepth) {
		list := p.widePrefixes.values[(start+i*stride)%p.size()]
		for j := range list {
			switch r := list[(first%len(list)+j)%len(list)]; {
			case !fits(r):
				continue
			case r.prepared():
				prepared = r
			case s.strained[r.Portal]:
				found = cmp.Or(found, r)
			case near == nil || r.operator != near.operator || r.Portal == near.Portal || s.strained[near.Portal]:
				return r
			case found == nil || s.strained[found.Portal]:
				found = r
			}
		}
	}
	return cmp.Or(found, prepared)
}

// usable counts the live relays, except those that are MaybeBlocked.
func (s *State) usable() int { return s.unseated() + s.tally[Serving] }

// unseated counts the usable relays in the reserve.
func (s *State) unseated() int { return s.tally[InReserve] + s.tally[OnProbation] + s.tally[Exposed] }

// fairLoad is the number of users on each relay that would leave the reserve at
// its proper size.
func (s *State) fairLoad() int {
	serving := max(1, s.usable()*(Whole-s.set.Reserve)/Whole)
	return max(s.set.MinHome, (s.users+serving-1)/serving)
}

// loadOn is the number of users to put on a relay of one carrier. It is the fair load
// while that carrier's reserve is comfortable, and grows without limit as it runs out.
func (s *State) loadOn(c Carrier) int {
	n := &s.byCarrier
	reserve, comfortable := s.stock(n[InReserve][c]+n[Exposed][c], n[OnProbation][c], n[Serving][c])
	return s.fairLoad() * comfortable / reserve
}

// stock returns the reserve, which is at least one, and the size at which it would be comfortable, which is no less.
//
// When relays come and go quickly, more are on probation than was expected. Those count too, or homes would
// grow although relays abound. But no more count than are proven, since they may never be.
func (s *State) stock(proven, onProbation, serving int) (reserve, comfortable int) {
	comfortable = s.set.comfortable(proven + onProbation + serving)
	reserve = max(1, proven+min(proven, max(0, onProbation-comfortable/4)))
	return reserve, max(reserve, comfortable)
}

// VouchersPerHome returns the number of vouchers that now pay for a new home in a lane. It is the
// fair load while the reserve is comfortable, and otherwise the greater of two curves.
//
// The "early" curve rises evenly to nine times the fair load as the reserve empties, so that a
// flood of newcomers crowds its own homes first. Above the first rung it stops at three times,
// since people who were blocked add no load. The "late" one grows as the inverse square
// of the reserve, so that the last relays are kept for successors.
//
// Anyone can ask for IPv4, so a reserve on IPv6 must not make the last relays on IPv4 cheap.
func (s *State) VouchersPerHome(lane int) int {
	rung, on := rungOfLane(lane), s.carriersOf(lane)
	return max(s.vouchersPerHomeOn(rung, on), s.vouchersPerHomeOn(rung, on&onIPv4))
}

func (s *State) vouchersPerHomeOn(rung int, on carriers) int {
	fair := s.fairLoad()
	reserve, comfortable := s.stock(s.counted(on, InReserve, Exposed), s.counted(on, OnProbation), s.counted(on, Serving))
	early := fair + 8*fair*(comfortable-reserve)/comfortable
	if rung > ladder.Newcomers {
		early = min(early, 3*fair)
	}
	late := fair * comfortable / reserve * comfortable / reserve / 3
	if rung == ladder.Top && late <= fair {
		return smallHome
	}
	return min(max(early, late), s.set.Identities)
}
