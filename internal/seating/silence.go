package seating

import (
	"maps"

	"example.com/hopscotch/internal/proto/timing"
)

// A client's doubt runs on through a portal's brief return, which says nothing of the relay. So must the council's wait.

// A trouble is a run of a portal's silences, by State.awake. It ends once the portal has been heard
// for timing.Minute without a break, in which it will have judged every relay that was asked about.
type trouble struct{ began, lastSilent int64 }

// backAfter is how long a portal must be heard to end a silence, though not its trouble. Its people are served by then, and their doubt begins again.
const backAfter = 3 * timing.Settle

// endSilences forgets the silences that are over.
func (s *State) endSilences() {
	maps.DeleteFunc(s.troubles, func(portal Key, t trouble) bool {
		return s.awake-t.lastSilent >= timing.Minute.Milliseconds() || s.lost(portal)
	})
	maps.DeleteFunc(s.silentSince, func(portal Key, since int64) bool {
		t, troubled := s.troubles[portal]
		back := s.rules >= Revision4Rules && s.awake-t.lastSilent >= backAfter.Milliseconds()
		return !s.silent[portal] && (!troubled || back || since == dismissed) || s.lost(portal)
	})
}

// dateSilences accounts for a step of State.awake. Time in which a portal is heard is taken off its
// silence, so short silences at a portal that mostly works never add up to a long one.
func (s *State) dateSilences(step int64) {
	for portal := range s.heard {
		switch since, dated := s.silentSince[portal]; {
		case s.silent[portal] && !dated:
			s.silentSince[portal] = s.awake
		case !s.silent[portal] && dated:
			s.silentSince[portal] = min(since+2*step, s.awake)
		}
		if s.silent[portal] && !s.earlier() {
			t, troubled := s.troubles[portal]
			if t.lastSilent = s.awake; !troubled {
				t.began = s.awake
			}
			s.troubles[portal] = t
		}
	}
}

// RefillInDoubt follows Refill, for a home in which someone is about to pay because their doubt has run out. If its portal has
// been in trouble for timing.SilenceBound, that counts as one silence, however much of the time it was heard.
func (s *State) RefillInDoubt(id HomeID) {
	h := s.homes.get(id)
	if h == nil || !h.served() {
		return
	}
	portal := h.last().Portal
	if t, troubled := s.troubles[portal]; !troubled || s.awake-t.began < timing.SilenceBound.Milliseconds() {
		return
	}
	defer s.SetSilent(s.silent)
	silent := map[Key]bool{}
	maps.Copy(silent, s.silent)
	silent[portal] = true
	s.SetSilent(silent)
	s.replaceUnheard(h)
}

// MayBeSought reports whether a relay in service has a portal that has been silent for timing.SearchAfter, and could be
// dialled by another. One behind NAT answers only through its own portal, so to miss it would show nothing.
func (s *State) MayBeSought(key Key) bool {
	r := s.relays.get(key)
	return !s.earlier() && r != nil && r.state == Serving && openPorts.has(r) && s.silentFor(r.Portal, timing.SearchAfter)
}

// Missed is GiveUp, by a sibling that has searched in vain for a relay that MayBeSought.
func (s *State) Missed(key Key) {
	if s.MayBeSought(key) {
		s.lose(s.relays.get(key), givenUp, true)
	}
}

// failedToFailOver reports whether r's portal has been silent for timing.SilenceBound, while
// its operator has another that holds live relays and has had no silence lately.
func (s *State) failedToFailOver(r *relay) bool {
	if s.rules < Revision4Rules || !s.longSilent(r.Portal) {
		return false
	}
	for sibling := range r.operator.liveAt {
		if _, troubled := s.troubles[sibling]; !troubled && !s.silent[sibling] {
			return true
		}
	}
	return false
}
