package seating

import (
	"time"

	"example.com/hopscotch/internal/proto/ladder"
)

// Only Revision4Rules prepare homes, so this file is for replaying their blocks. It gained nothing: see journal 5281.
// A prepared home's relay registers while a crowd gives a fault its 5 s. Nobody can join one, and its relay still counts as in the reserve. It takes the place
// of a home that is about to be opened, at the same price, and only from the operator that was drawn for that. So no rule changes.

const (
	// preparedPerWidth bounds the prepared homes.
	preparedPerWidth = 8
	// preparedFor is how long one waits to be opened. Any longer, and the relays that outlast others would gather there.
	preparedFor = time.Minute
)

func (r *relay) prepared() bool { return len(r.homes) == 1 && r.homes[0].prepared }

// HomesFor returns about how many homes a crowd of movers would fill, beyond those that are open.
func (s *State) HomesFor(movers int) int {
	size := s.VouchersPerHome(ladder.Movers)
	return max(0, movers/(size+min(size, s.fairLoad()))-s.width(ladder.Movers)/2)
}

// Prepare has up to so many more relays register, for homes that a crowd is about to need.
func (s *State) Prepare(homes int) {
	if s.rules != Revision4Rules {
		return
	}
	defer s.SetStrained(s.strained)
	s.SetStrained(nil) // Strain counts as they are opened. If it counted now too, a flood that moved meanwhile would steer twice.
	on := s.carriersOf(ladder.Movers)
	for range min(homes, preparedPerWidth*s.width(ladder.Movers)-len(s.prepared)) {
		if r := s.drawAny(1, nil, on, InReserve); r != nil && !r.prepared() {
			h := s.emptyHome(ladder.Movers)
			h.prepared, s.prepared = true, append(s.prepared, h)
			s.addRelay(h, r)
		}
	}
}

// drawToOpen draws the relay of a new home, from a pool that is no worse than worst. It may return nil.
func (s *State) drawToOpen(on carriers, worst RelayState) *relay {
	drawn := s.drawAny(1, nil, on, worst)
	if drawn == nil || drawn.state != InReserve {
		return drawn
	}
	for _, h := range s.prepared {
		if r := h.last(); r.operator == drawn.operator && on.has(r) && !s.silent[r.Portal] && !s.strained[r.Portal] {
			return r
		}
	}
	return drawn
}

// homeToOpen returns r's prepared home, or else a new one on r. Nothing tells the two apart afterwards.
func (s *State) homeToOpen(lane int, r *relay) *home {
	if !r.prepared() {
		return s.newHome(lane, r)
	}
	h := r.homes[0]
	s.unprepare(h)
	h.lane, r.seatedAt = lane, s.now
	s.updateState(r)
	return h
}

func (s *State) unprepare(h *home) {
	if h.prepared {
		h.prepared, s.prepared = false, without(s.prepared, h)
	}
}

// endPrepared dissolves the homes that no crowd came for.
func (s *State) endPrepared() {
	for len(s.prepared) > 0 && !s.within(s.prepared[0].last().seatedAt, preparedFor) {
		s.dissolve(s.prepared[0])
	}
}
