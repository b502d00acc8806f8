package seating

// People leave a relay that is blocked, but also one that only looked so for a
// while. So an address is retired for a term, and then comes back as a known one,
// which is drawn only when no secret relay is left. If it was blocked after all,
// people pay vouchers to find that out again, so each term is longer than the last.

const (
	// Each term is termGrowth times as long as the last, up to maxGrowths times
	// over. That is five years, if the first term is a week.
	termGrowth = 4
	maxGrowths = 4

	// maxRetirements bounds the addresses remembered. It is about three years' worth,
	// at the fastest that the budgets allow in a network of 40,000 relays.
	maxRetirements = 1 << 21
)

// A retirement is the latest term for which an address was retired.
type retirement struct {
	until uint64 // the first epoch after it
	times uint8  // that the address has been retired, up to maxGrowths
}

// retirements remembers the addresses that were retired last, by tag.
type retirements struct {
	last  map[shortKey]retirement
	order []shortKey // by first retirement
}

func (t *retirements) remembers(address Key) bool {
	_, ok := t.last[shorten(address)]
	return ok
}

func (t *retirements) set(address shortKey, r retirement) {
	if t.last == nil {
		t.last = map[shortKey]retirement{}
	}
	if _, ok := t.last[address]; !ok {
		if len(t.order) == maxRetirements {
			delete(t.last, t.order[0])
			t.order = t.order[1:]
		}
		t.order = append(t.order, address)
	}
	t.last[address] = r
}

func (s *State) isRetired(r *relay) bool { return s.epoch < s.retired.last[shorten(r.Address)].until }

// retire begins a term for r's address. The departures that led to it are not
// held against the relay again.
func (s *State) retire(r *relay) {
	address := shorten(r.Address)
	times, term := s.retired.last[address].times, s.set.Retirement
	for range times {
		term *= termGrowth
	}
	s.retired.set(address, retirement{until: s.epoch + 1 + term, times: min(times+1, maxGrowths)})
	r.leavers = leavers{}
	s.restand(r)
}
