package state

import (
	"slices"

	"example.com/hopscotch/internal/proto/record"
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
	for key, is := range silent {
		if !is {
			continue
		}
		if _, listed := s.network.Roster().Portal(key); !listed {
			s.seating.Dismiss(key)
		}
	}
	for _, p := range s.network.Roster().Portals {
		if !silent[p.Key] {
			s.seating.Heard(p.Key)
		}
	}
}
