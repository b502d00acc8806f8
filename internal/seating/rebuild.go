package seating

import (
	"cmp"
	"errors"
	"slices"
)

// rebuild works out the parts of a state that a snapshot leaves out, and refuses one that
// the rest of the package could not run. pooled has the reserve, by state.
func (s *State) rebuild(pooled *[MaybeBlocked + 1][]*relay) error {
	if s.now < s.set.Genesis || s.epoch != s.set.epochAt(s.now) {
		return errors.New("the epoch does not match the time")
	}
	for _, who := range s.identities.All() {
		if !who.inHome() {
			continue
		}
		h := s.homes.get(who.home)
		if h == nil {
			return errors.New("an identity has no home")
		}
		if h.identities++; who.status == active {
			s.addUsers(h, 1)
		}
	}
	return cmp.Or(s.rebuildLists(), s.rebuildHomes(), s.rebuildRelays(pooled))
}

func (s *State) rebuildLists() error {
	for _, w := range s.waiting {
		if w.home.queued {
			return errors.New("a home is queued twice")
		}
		w.home.queued = true
	}
	for lane, g := range s.lanes {
		for _, h := range g.open {
			if h.open || h.lane != lane || len(h.held) != 1 || h.last().absence != present {
				return errors.New("an open home is misplaced, or lacks its one live relay")
			}
			h.open = true
		}
	}
	return nil
}

func (s *State) rebuildHomes() error {
	for _, h := range s.homes.values {
		misnamed, empty := h.id == 0 || h.id.Serial() > s.homesMade, h.identities == 0 && !h.restored
		if misnamed || (empty && !h.open) {
			return errors.New("a home is misnamed, or closed and empty")
		}
		if h.deniedAt == justDenied {
			s.undated = append(s.undated, h)
		}
		for _, r := range h.held {
			if slices.Contains(r.homes, h) {
				return errors.New("a home holds a relay twice")
			}
			r.addHome(h)
		}
		for i, st := range h.seats {
			if st.relay != nil && (!slices.Contains(h.held, st.relay) || h.seatOf(st.relay) != i || st.term > h.term) {
				return errors.New("a seat is wrongly given")
			}
		}
	}
	return nil
}

func (s *State) rebuildRelays(pooled *[MaybeBlocked + 1][]*relay) error {
	for _, r := range s.relays.values {
		s.index(r)
	}
	for st, relays := range pooled {
		for _, r := range relays {
			if r.state != Gone || r.absence != present || len(r.homes) > 0 {
				return errors.New("a relay is misplaced in the reserve")
			}
			s.setState(r, RelayState(st))
		}
	}
	for _, r := range s.relays.values {
		if r.state == Gone {
			s.updateState(r)
		}
	}
	s.Changed() // a snapshot brings no news
	return nil
}
