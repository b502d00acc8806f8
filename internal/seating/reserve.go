package seating

// searchDepth bounds each search for a suitable relay.
const searchDepth = 1024

// restand brings r's standing, and with it the pools and the tally, up to date.
func (s *State) restand(r *relay) {
	var st Standing
	switch {
	case r.absence != present:
		st = Gone
	case s.retired.has[shorten(r.Tag)]:
		st = Retired
	case len(r.homes) > 0:
		st = Serving
	case r.exposed:
		st = Spare
	case s.now < r.provenAt:
		st = OnProbation
	default:
		st = InReserve
	}
	if st == r.standing {
		return
	}
	if r.standing <= Spare {
		pool := s.pools[r.standing]
		last := pool[len(pool)-1]
		pool[r.slot], last.slot = last, r.slot
		s.pools[r.standing] = pool[:len(pool)-1]
	}
	if st <= Spare {
		r.slot = len(s.pools[st])
		s.pools[st] = append(s.pools[st], r)
	}
	s.tally[r.standing]--
	s.tally[st]++
	r.standing = st
	s.touch(r)
}

// drawRelay picks a relay at random from one pool of the reserve: one that can
// carry the users, and if possible one on the given portal. It may return nil.
func (s *State) drawRelay(from Standing, users int, portal *Key) *relay {
	pool := s.pools[from]
	if len(pool) == 0 {
		return nil
	}
	var found *relay
	start := s.draw(len(pool), Key{})
	for i := range min(len(pool), searchDepth) {
		r := pool[(start+i)%len(pool)]
		if !r.carries(users) || s.silent[r.Portal] || s.retired.has[shorten(r.Tag)] {
			continue
		}
		if portal == nil || r.Portal == *portal {
			return r
		}
		if found == nil {
			found = r
		}
	}
	return found
}

// drawAny is drawRelay over the whole reserve, best pool first.
func (s *State) drawAny(users int, portal *Key) *relay {
	for pool := range Spare + 1 {
		if r := s.drawRelay(pool, users, portal); r != nil {
			return r
		}
	}
	return nil
}

// usable counts the live relays that are not retired.
func (s *State) usable() int { return s.unseated() + s.tally[Serving] }

func (s *State) unseated() int { return s.tally[InReserve] + s.tally[OnProbation] + s.tally[Spare] }

// fairLoad is the number of users on each relay that would leave the reserve at
// its proper size.
func (s *State) fairLoad() int {
	serving := max(1, s.usable()*(Whole-s.set.Reserve)/Whole)
	return max(s.set.MinHome, (s.users+serving-1)/serving)
}

// scarcity runs from 0, while the reserve is comfortable, to Whole at its floor.
func (s *State) scarcity() int {
	proven := s.tally[InReserve] * Whole / max(1, s.usable())
	top := s.set.comfortable()
	return min(Whole, max(0, top-proven)*Whole/(top-s.set.Floor))
}

// targetLoad is the number of users to put on a relay: the fair load, and up to
// three times that as scarcity grows.
func (s *State) targetLoad(scarcity int) int {
	fair := s.fairLoad()
	return min(fair+2*fair*scarcity/Whole, max(s.set.MaxHome, 2*fair))
}

// overload is the number of users on a relay that is worse than going below the
// reserve's floor.
func (s *State) overload() int { return 4 * s.fairLoad() }
