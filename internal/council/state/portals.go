package state

import (
	"bytes"
	"crypto/subtle"
	"slices"

	"example.com/hopscotch/internal/proto/message/control"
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

// StrainMark stands in MemberReport.Silent for a portal that is heard, and says that it is short of processors.
func StrainMark(portal record.Key) record.Key {
	return record.Key(record.Sum("a strained portal", portal[:]))
}

// HeedsStrain reports whether strained portals are put last, as they were only under revision 4's rules. Anyone can strain
// a portal, and could so steer people to its own relays at the others.
func (s *State) HeedsStrain() bool {
	return s.Follows(seating.Revision4Rules) && !s.Follows(seating.Revision5Rules)
}

// strainedPortals returns those that a majority of members find strained or do not hear, unless none finds them strained.
// Relays are drawn within an operator, so it is each operator's portals that must be few: see control.MayAvoid.
func (s *State) strainedPortals() map[seating.Key]bool {
	if !s.HeedsStrain() {
		return nil
	}
	roster := s.network.Roster()
	portals, strained := map[record.Key]int{}, map[record.Key][]record.Key{} // by operator
	for _, p := range roster.Portals {
		mark, marked, unheard := StrainMark(p.Key), 0, 0
		for _, m := range roster.Members {
			if listed := s.SilentTo(m.ID); slices.Contains(listed, mark) {
				marked++
			} else if slices.Contains(listed, p.Key) {
				unheard++
			}
		}
		if portals[p.Operator]++; marked > 0 && marked+unheard >= roster.Majority() {
			strained[p.Operator] = append(strained[p.Operator], p.Key)
		}
	}
	avoided := map[seating.Key]bool{}
	for operator, keys := range strained {
		if control.MayAvoid(len(keys), portals[operator]) {
			for _, key := range keys {
				avoided[key] = true
			}
		}
	}
	return avoided
}

// UnsavingMark is as StrainMark, for a portal that says that it cannot save.
func UnsavingMark(portal record.Key) record.Key {
	return record.Key(record.Sum("a portal that cannot save", portal[:]))
}

// unsavingPortals returns those that have told a majority of members so, unless no other portal is heard.
func (s *State) unsavingPortals(silent map[seating.Key]bool) map[seating.Key]bool {
	if !s.Follows(seating.Revision5Rules) {
		return nil
	}
	roster, unsaving, others := s.network.Roster(), map[seating.Key]bool{}, false
	for _, p := range roster.Portals {
		mark, marked := UnsavingMark(p.Key), 0
		for _, m := range roster.Members {
			if slices.Contains(s.SilentTo(m.ID), mark) {
				marked++
			}
		}
		if marked >= roster.Majority() {
			unsaving[p.Key] = true
		} else if !silent[p.Key] {
			others = true
		}
	}
	if !others {
		return nil
	}
	return unsaving
}

// gradePortals tells seating what the members say of the portals, and returns those that are silent.
func (s *State) gradePortals() map[seating.Key]bool {
	silent := s.silentPortals()
	s.seating.SetSilent(silent)
	s.seating.SetStrained(s.strainedPortals())
	s.seating.SetUnsaving(s.unsavingPortals(silent))
	return silent
}

// hearPortals tells seating which portals are up. One that stays silent loses its relays.
func (s *State) hearPortals() {
	silent := s.gradePortals()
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

// Searchers returns the portals that may now learn a relay's address, and give it up, because its own is
// silent. They are the two siblings that its own would have asked to be witnesses, among those that are heard.
func (s *State) Searchers(relay record.Key) (siblings []record.Key) {
	if !s.seating.MayBeSought(relay) {
		return nil
	}
	for _, p := range s.network.Roster().Portals {
		if r := s.relays[relay]; r != nil && p.Operator == r.Operator && !s.seating.Silent(p.Key) {
			siblings = append(siblings, p.Key)
		}
	}
	distance := func(portal record.Key) []byte {
		subtle.XORBytes(portal[:], portal[:], relay[:])
		return portal[:]
	}
	slices.SortFunc(siblings, func(a, b record.Key) int { return bytes.Compare(distance(a), distance(b)) })
	return siblings[:min(len(siblings), 2)]
}
