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
	return cmp.Or(s.countIdentities(), s.rebuildLists(), s.rebuildHomes(), s.rebuildRelays(pooled))
}

func (s *State) countIdentities() error {
	s.users = 0
	for _, h := range s.homes.values {
		h.identities, h.users = 0, 0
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
	return nil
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
	for _, h := range s.prepared {
		if h.prepared || h.open || h.joined > 0 || h.restored || len(h.held) != 1 || h.last().absence != present {
			return errors.New("a prepared home is in use, or lacks its one live relay")
		}
		h.prepared = true
	}
	return nil
}

func (s *State) rebuildHomes() error {
	for _, h := range s.homes.values {
		misnamed, empty := h.id == 0 || h.id.Serial() > s.homesMade, h.identities == 0 && !h.restored && !h.open && !h.prepared
		if misnamed || empty && !s.earlier() {
			return errors.New("a home is misnamed, or closed and empty")
		}
		if empty { // The state that was saved counted someone in it.
			h.identities++
			s.addUsers(h, 1)
		}
		if h.deniedAt == justDenied {
			s.undated = append(s.undated, h)
		}
		for _, r := range h.held {
			if slices.Contains(r.homes, h) && !s.earlier() {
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
			if r.state != Gone || r.absence != present || len(r.homes) > 0 && !r.prepared() {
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
