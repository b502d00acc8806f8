package seating

import (
	"os"
	"slices"
	"strconv"
)

// An experiment, for the model alone: each home has a standby at its relay's portal. That
// has a seat, whose grants the portal hands on only when it finds the home's relay gone.

func knob(name string) int { n, _ := strconv.Atoi(os.Getenv(name)); return n }

var (
	standbyAhead = uint64(knob("STANDBY_AHEAD")) // epochs for which a standby has grants; 0 for no standbys
	standbyKept  = knob("STANDBY_KEPT") > 0      // a standby stays one when it is given to another home
)

// keepStandby gives h a standby if it lacks one, and extends its seat.
func (s *State) keepStandby(h *home) {
	if standbyAhead == 0 || h.open || h.retired || len(h.held) == 0 {
		return
	}
	last := h.held[len(h.held)-1]
	if r := h.standby; r != nil && (r.absence != present || r.standing == Retired || s.mayBeKnockedOut(h) && last.absence == present || len(r.homes) > 0 && !standbyKept) {
		h.standby = nil
	}
	if h.standby == nil {
		i := h.freeSeat()
		lastFree := i < 0 || !slices.ContainsFunc(h.seats[i+1:], func(st seat) bool { return st.relay == nil })
		if lastFree || last.absence != present || s.mayBeKnockedOut(h) || h.refills.left(s.set.Refills, s.now) == 0 {
			return
		}
		r := s.drawAny(h.users, last, only(last.Carrier))
		if r == nil || r.Portal != last.Portal || h.seatOf(r) >= 0 {
			return
		}
		h.term++
		h.standby, h.seats[i] = r, seat{relay: r, term: h.term, unused: true, hidden: true}
		r.standsFor = append(r.standsFor, h)
	}
	if i := h.seatOf(h.standby); i >= 0 {
		h.seats[i].until = s.epoch + standbyAhead
	} else {
		h.standby = nil
	}
}

// replaceStandby finds other standbys for the homes that counted on r.
func (s *State) replaceStandby(r *relay) {
	for _, h := range slices.Clone(r.standsFor) {
		if h.standby == r && s.homes.get(h.id) != nil {
			s.keepStandby(h)
		}
	}
	r.standsFor = slices.DeleteFunc(r.standsFor, func(h *home) bool { return h.standby != r })
}

// Standbys returns the standbys that a relay's portal may release in an epoch, by home.
func (s *State) Standbys(key Key, epoch uint64) map[HomeID]Key {
	found := map[HomeID]Key{}
	if r := s.relays.get(key); r != nil {
		for _, h := range r.homes {
			if h.standby != nil && r == h.held[len(h.held)-1] && epoch <= h.seats[h.seatOf(h.standby)].until {
				found[h.id] = h.standby.Key
			}
		}
	}
	return found
}

// mayBeKnockedOut keeps the rule on doubtful refills, which the portal cannot apply.
func (s *State) mayBeKnockedOut(h *home) bool {
	return slices.ContainsFunc(h.held, func(r *relay) bool { return r.absence == silent && s.now-r.goneAt < s.set.Doubt.Milliseconds() || r.absence == present && r != h.held[len(h.held)-1] })
}
