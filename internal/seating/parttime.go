package seating

import "slices"

// A part-time relay may never finish its probation, so it is given a shift instead: it succeeds
// a relay that has gone, in a home that can spare one more successor. Both are charged to the home as usual.

// onShift reports whether r was seated for a shift, and has never been up for long enough to be proven.
func (s *State) onShift(r *relay) bool { return r.shift && s.now < r.provenAt }

// partTimer draws a part-time relay to succeed last in h. It may return nil.
func (s *State) partTimer(h *home, last *relay) *relay {
	const seatsNeeded = 3 // for it, for its successor, and one to spare
	free := count(h.seats[:], func(st seat) bool { return st.relay == nil })
	if h.users == 0 || h.left > 0 || free < seatsNeeded || h.refills.owed(s.set.Refills, s.now) > 0 {
		return nil
	}
	ready := s.now + (s.set.Probation - s.set.Probation/12).Milliseconds() // It must have been up for half an hour.
	r := s.drawFrom(&last.operator.pools[OnProbation], func(r *relay) bool {
		return r.PartTime && r.Carrier == last.Carrier && r.provenAt <= ready && r.carries(h.users) && s.seats(r) && s.hasTurn(r)
	}, last)
	if r != nil {
		r.shift = true
	}
	return r
}

// hasTurn reports whether no relay of r's wide prefix has been seated for Settings.Absence. A wide prefix
// that keeps proven relays in reserve is drawn more often than that, so fakes gain no seats by claiming shifts.
func (s *State) hasTurn(r *relay) bool {
	since := s.now - int64(s.set.Absence)*s.set.Epoch.Milliseconds()
	return !slices.ContainsFunc(r.operator.widePrefixes[r.WidePrefix], func(other *relay) bool { return other.exposed && other.seatedAt > since })
}
