package state

import (
	"slices"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// Portals is a list of portals' keys.
type Portals []record.Key

func (p *Portals) Code(c *wire.Codec) { wire.List(c, (*[]record.Key)(p), record.MaxPortals) }

// SilentTo returns the portals that a member last said it does not hear.
func (s *State) SilentTo(id uint16) Portals {
	if m := s.members[id]; m != nil {
		return m.Silent
	}
	return nil
}

// silentPortals returns those that a majority of members do not hear, or that have been removed.
func (s *State) silentPortals() map[seating.Key]bool {
	roster, silent := s.network.Roster(), map[seating.Key]bool{}
	for _, earlier := range s.network.Rosters(0) {
		for _, p := range earlier.Portals {
			silent[p.Key] = true
		}
	}
	for _, p := range roster.Portals {
		notHearing := 0
		for _, m := range roster.Members {
			if slices.Contains(s.SilentTo(m.ID), p.Key) {
				notHearing++
			}
		}
		silent[p.Key] = notHearing >= roster.Majority()
	}
	return silent
}

// hearPortals tells seating which portals are up. One that stays silent loses its relays.
func (s *State) hearPortals() {
	silent := s.silentPortals()
	s.seating.SetSilent(silent)
	operators, removed := map[record.Key]bool{}, map[record.Key]record.Portal{}
	for _, r := range s.network.Rosters(0) {
		for _, p := range r.Portals {
			removed[p.Key] = p
		}
	}
	for _, p := range s.network.Roster().Portals {
		delete(removed, p.Key)
		if operators[p.Operator] = true; !silent[p.Key] {
			s.seating.Heard(p.Key)
		}
	}
	for key, p := range removed {
		if operators[p.Operator] { // Its relays are sound, and on their way to a sibling.
			s.seating.Dismiss(key, timing.Failover)
		} else {
			s.seating.Dismiss(key, 0)
		}
	}
}
