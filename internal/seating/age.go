package seating

import "slices"

// After a reboot the council cannot tell an outage from clocks that are fast, and its time never goes back.
// So whatever people could lose by that is aged by the epochs that it has seen.

// A gap is a run of epochs that the council did not see, up to but not including until.
type gap struct{ from, until uint64 }

// Age returns the number of epochs that the council has seen begin since one began. Any age from Settings.Spent up may be overstated.
func (s *State) Age(epoch uint64) uint64 {
	age := s.epoch - min(epoch, s.epoch)
	for _, g := range s.gaps {
		age -= g.until - min(max(g.from, epoch+1), g.until)
	}
	return age
}

// goneFor returns how many milliseconds ago r last went, less the epochs that the council did not see.
func (s *State) goneFor(r *relay) int64 {
	went := s.set.epochAt(max(r.goneAt, s.set.Genesis))
	unseen := s.epoch - min(went, s.epoch) - s.Age(went)
	return s.now - r.goneAt - int64(unseen)*s.set.Epoch.Milliseconds()
}

// noteGap records that the present epoch has followed an earlier one than the last.
func (s *State) noteGap(from uint64) {
	if s.rules < Revision4Rules {
		return
	}
	s.gaps = append(s.gaps, gap{from, s.epoch})
	recent := slices.IndexFunc(s.gaps, func(g gap) bool { return s.Age(g.from-1) <= s.set.Spent })
	s.gaps = s.gaps[max(recent, 0):]
}

// excuse keeps epochs that the council did not see from counting as anyone's absence.
func (s *State) excuse(epochs uint64) {
	for i := range s.identities.Len() {
		s.identities.EditAt(i).seen += uint32(epochs)
	}
	if s.rules >= Revision4Rules { // Relays keep their true dates, by which their grants run out: see goneFor.
		return
	}
	away := int64(epochs) * s.set.Epoch.Milliseconds()
	for _, r := range s.relays.values {
		if r.absence != present {
			r.goneAt += away
			r.seatedAt += away // so that it has served no longer: see chooseServing
		}
	}
}
