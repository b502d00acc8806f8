package seating

import (
	"slices"

	"example.com/hopscotch/internal/seating/table"
)

// Restored records that the state has been put back to a backup, and that what
// was decided after that backup, up to the epoch reached, is lost. Call it before time is advanced.
//
// In the lost history any home may have been given another relay, so none gets a successor
// before reclaimSeats, and its clients move if its relay goes. Any relay may have been shown to a home, so none
// counts as secret. A relay that had not yet used its seat may have been replaced unseen, so
// it loses the seat: the home would otherwise learn one relay too many.
//
// A seat whose grants ended before that epoch may have been given again, so it is lost too, before anything can renew it.
// One that is granted in full is left to the council's own time, so that a wrong date cannot cost every home its relay.
func (s *State) Restored(era uint32, reached uint64) {
	s.era, s.restoredAt = uint8(era), s.epochsSeen
	s.armed = table.Table[arming]{} // Every earlier voucher is void.
	if s.rules >= Revision4Rules {
		s.lostUntil = max(s.lostUntil, min(reached, s.epoch+s.set.Ahead))
	}
	for _, h := range slices.Clone(s.homes.values) {
		h.restored = true
		s.unprepare(h) // It may have been opened since.
		for i, st := range h.seats {
			if st.unused {
				h.held, st.relay.homes = without(h.held, st.relay), without(st.relay.homes, h)
			}
			if st.unused || st.until < s.lostUntil {
				h.seats[i] = seat{}
			}
		}
		if !s.earlier() {
			s.reseat(h)
		}
		s.closeHome(h)
	}
	for _, r := range s.relays.values {
		r.exposed = true
		s.updateState(r)
	}
}

// reclaimSeats makes a restored home an ordinary one, once every grant of the lost history has run out.
// The first change of epoch after a restore may be only the step from the backup's time to the present, and a liar may make several of it.
//
// It does so only while the backup's relay serves. One that has died was probably
// replaced in the lost history, and the home's people may know that successor.
func (s *State) reclaimSeats(h *home) {
	runOut := s.epochsSeen > s.restoredAt+1+s.set.Ahead && s.epoch > s.lostUntil+s.set.Ahead
	if !s.earlier() && runOut && h.served() && h.identities > 0 {
		h.restored = false
	}
}
