package seating

// A censor keeps the addresses that it has learnt. So one that a home has been shown is remembered for
// as long as that home's identities could be, though its relay is forgotten within a week of going.

const (
	// maxKnown is three months' turnover of the largest network, twice over.
	maxKnown = 1 << 22
	// knownSize is what one takes in a snapshot.
	knownSize = 20
)

// noteKnown is for a relay that is being forgotten.
func (s *State) noteKnown(r *relay) {
	if s.rules < Revision5Rules || !r.exposed {
		return
	}
	if at := s.known.Edit(shorten(r.Address)); at != nil {
		*at = uint32(s.epochsSeen)
	} else if s.known.Len() < maxKnown {
		s.known.Add(shorten(r.Address), uint32(s.epochsSeen))
	}
}

// isKnown reports whether some identity has been entitled to an address. A new key does not make it unknown.
func (s *State) isKnown(address Key) bool {
	return s.exposedAt(address) > 0 || s.known.Has(shorten(address))
}

func (s *State) sweepKnown() {
	for i := s.known.Len() - 1; i >= 0; i-- {
		if address, at := s.known.At(i); s.epochsSeen-uint64(at) > s.set.Forget {
			s.known.Remove(address)
		}
	}
}

func (c coder) known(address *shortKey, at *uint32) {
	c.Fixed(address[:])
	c.U32(at)
}
