package seating

import "slices"

type home struct {
	id      HomeID
	lane    Lane
	open    bool  // in a cohort that is not sealed yet
	sealed  int64 // the epoch in which it was; negative for founders
	retired bool
	spoiled bool // counted against its lane's spoilage
	queued  bool // in State.waiting

	members int // identities that are remembered and have not left
	users   int // those of them that have checked in lately
	joined  int // identities ever
	leavers leavers

	held    []*relay // all its relays that may yet return; the last is, or was, in service
	refills bucket

	// The seats of this epoch and, once the handover has begun, of the next are
	// fixed: one that is taken stays so. Those of later epochs are a plan.
	current, next, later row
	term                 uint32 // rises with each seat given
}

// A row is the seats of one home in one epoch.
type row [K]seat

type seat struct {
	relay *relay
	term  uint32
}

// find returns the number of r's seat, or -1. A nil r finds a free seat.
func (w *row) find(r *relay) int {
	return slices.IndexFunc(w[:], func(st seat) bool { return st.relay == r })
}

// standsBy reports whether r has returned to find another relay in its place.
// Were it to register too, members could learn two working relays.
func (h *home) standsBy(r *relay) bool { return r.absence == present && r != h.held[len(h.held)-1] }

// reseat keeps one of h's live relays in service, if it has any, and gives that
// one a seat wherever it lacks one and one is free. It frees the others' planned seats.
func (s *State) reseat(h *home) {
	serving := s.appoint(h)
	for i, st := range h.later {
		if r := st.relay; r != nil && r != serving && r.pinned <= s.epoch {
			h.later[i] = seat{}
		}
	}
	if serving == nil {
		return
	}
	s.give(h, &h.current, serving)
	if s.handover {
		s.give(h, &h.next, serving)
	}
	s.give(h, &h.later, serving)
}

// appoint returns the relay in service. If that one is gone, one that stands by
// takes its place. Of those that can be seated now, it is the one that lasted
// longest: a relay that was silent from the start is one that members never saw.
func (s *State) appoint(h *home) (serving *relay) {
	rank := func(r *relay) int64 {
		if h.current.find(r) < 0 && h.current.find(nil) < 0 {
			return -1
		}
		return max(0, r.goneAt-r.seatedAt)
	}
	for i, r := range slices.Backward(h.held) {
		switch {
		case r.absence != present:
		case i == len(h.held)-1:
			return r
		case serving == nil || rank(r) >= rank(serving):
			serving = r
		}
	}
	if serving != nil {
		h.held = append(without(h.held, serving), serving)
		s.touch(serving)
	}
	return serving
}

func (s *State) give(h *home, w *row, r *relay) {
	if free := w.find(nil); free >= 0 && w.find(r) < 0 {
		h.term++
		w[free] = seat{r, h.term}
		s.touch(r)
	}
}

// seated reports whether r has any seat, fixed or planned.
func (s *State) seated(r *relay) bool {
	return slices.ContainsFunc(r.homes, func(h *home) bool {
		return h.current.find(r) >= 0 || h.next.find(r) >= 0 || h.later.find(r) >= 0
	})
}

// served reports whether the relay in service has one of h's seats in this epoch.
func (h *home) served() bool {
	return slices.ContainsFunc(h.current[:], func(st seat) bool {
		return st.relay != nil && st.relay.absence == present && !h.standsBy(st.relay)
	})
}

// hold makes r one of h's relays.
func (s *State) hold(h *home, r *relay) {
	if len(r.homes) == 0 {
		r.seatedAt, r.leavers = s.now, leavers{}
	}
	if h.joined > 0 {
		s.expose(r)
	}
	h.held, r.homes = append(h.held, r), append(r.homes, h)
	s.restand(r)
	s.reseat(h)
}

func (s *State) newHome(lane Lane, r *relay) *home {
	s.lastHome++
	h := &home{id: s.lastHome, lane: lane}
	s.homes.add(h.id, h)
	s.hold(h, r)
	return h
}

// dissolve ends a sealed home that has no members, and frees its relays.
func (s *State) dissolve(h *home) {
	for _, r := range h.held {
		r.homes = without(r.homes, h)
		s.restand(r)
		s.touch(r)
	}
	if h.queued {
		s.waiting = slices.DeleteFunc(s.waiting, func(w wait) bool { return w.home == h })
	}
	s.homes.remove(h.id)
}

// age is the number of epochs for which no identity has been able to join h.
func (s *State) age(h *home) int64 {
	if h.open {
		return 0
	}
	return int64(s.epoch) - h.sealed
}
