package seating

// A relay that dies keeps its seat until its grants run out, which takes days. So only fullSeats of a home's seats are
// granted that far ahead at once. A relay in another is granted epoch by epoch, and its seat is free two epochs after it
// has gone. Its grants are lengthened as soon as an earlier relay's run out. Until then they do not outlast a long outage of the council.
const (
	fullSeats  = 3
	shortAhead = 1
)

// seatAhead is the number of epochs ahead for which r is seated in h. Nor must a shift use up a seat for days.
func (s *State) seatAhead(h *home, r *relay) uint64 {
	full := count(h.seats[:], func(st seat) bool { return st.relay != r && st.until > s.epoch+shortAhead })
	if s.onShift(r) || s.rules >= Revision4Rules && full >= fullSeats && !s.looksKnockedOut(h) {
		return shortAhead
	}
	return s.set.Ahead
}

// looksKnockedOut reports whether two of h's relays have gone and come back, other than after a shift. The dead do not, so a
// censor may be knocking them out to be shown their successors. Seats that were soon free would speed that up.
func (s *State) looksKnockedOut(h *home) bool {
	returned := func(r *relay) bool { return !r.shift && r.provenAt-s.set.Probation.Milliseconds() > r.seatedAt }
	return count(h.held, returned) > 1
}

// outranFullGrants reports whether h looks knocked out, and would have no seat had its short ones been granted in full from the start.
func (s *State) outranFullGrants(h *home) bool {
	lately := func(at int64) bool { return at >= s.set.Genesis && s.set.epochAt(at)+s.set.Ahead >= s.epoch }
	seated := count(h.held, func(r *relay) bool { return !r.shift && lately(r.seatedAt) })
	served := count(h.held, func(r *relay) bool { return !r.shift && (r.absence == present || lately(r.goneAt)) })
	return s.rules >= Revision4Rules && served >= K && seated >= K-1 && s.looksKnockedOut(h)
}
