package state

import (
	"maps"
	"slices"
	"sort"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
)

// A changeLog says which relays the latest blocks have changed, for each portal. It is not part of
// a snapshot: a portal that asks for more than it holds is told everything.
type changeLog struct {
	after   uint64 // the height at which it began
	last    uint64 // that of its latest change
	portals map[record.Key]*portalLog
}

type portalLog struct {
	after   uint64 // the height after which it has every change
	changes []change
	own     map[record.Key]bool // its relays, alive or not
}

type change struct {
	height uint64
	relay  record.Key
	grants bool // may have changed too
}

func (l *changeLog) of(portal record.Key) *portalLog {
	if l.portals == nil {
		l.portals = map[record.Key]*portalLog{}
	}
	if l.portals[portal] == nil {
		l.portals[portal] = &portalLog{own: map[record.Key]bool{}}
	}
	return l.portals[portal]
}

// tell logs a change for a portal. All the portals' logs together hold twice as many as an operator may have relays.
func (s *State) tell(portal, relay record.Key, grants bool) {
	log := s.log.of(portal)
	delete(log.own, relay)
	if s.seating.PortalOf(relay) == portal {
		log.own[relay] = true
	}
	s.log.last, log.changes = s.height, append(log.changes, change{s.height, relay, grants})
	if len(log.changes)*len(s.log.portals) > 2*control.MaxRelays {
		log.after, log.changes = log.changes[0].height, log.changes[1:]
	}
}

// noteChange tells a relay's portal, and the one that it was last logged at, if it has left that or been forgotten.
func (s *State) noteChange(key record.Key, r *relay, grants bool) {
	s.changed = append(s.changed, key)
	before := r.portal
	r.portal = s.seating.PortalOf(key)
	for _, portal := range slices.Compact([]record.Key{before, r.portal}) {
		if portal != (record.Key{}) {
			s.tell(portal, key, grants)
		}
	}
}

// noteReport follows a portal's event. One that is refused is logged too, so that the portal hears of it.
func (s *State) noteReport(portal record.Portal, key record.Key) {
	r := s.relays[key]
	if r != nil && r.Operator == portal.Operator { // or a portal could make another operator's relay look changed
		s.noteChange(key, r, true)
	}
	if r == nil || r.portal != portal.Key {
		s.tell(portal.Key, key, true)
	}
}

// logSeatingChanges logs the relays that seating has changed, and forgets those that it has forgotten.
func (s *State) logSeatingChanges() {
	reseated := s.seating.Reseated()
	for i, key := range s.seating.Changed() {
		if r := s.relays[key]; r != nil {
			s.noteChange(key, r, reseated[i])
		}
		if _, known := s.seating.Relay(key); !known {
			delete(s.relays, key)
		}
	}
}

// LastChange returns a height after which no relay has changed.
func (s *State) LastChange() uint64 { return max(s.log.after, s.log.last) }

// changesSince returns a portal's log after a height, unless that may be incomplete.
func (s *State) changesSince(portal record.Key, since uint64) (_ []change, whole bool) {
	var log portalLog
	if kept := s.log.portals[portal]; kept != nil {
		log = *kept
	}
	first := sort.Search(len(log.changes), func(i int) bool { return log.changes[i].height > since })
	return log.changes[first:], since != 0 && since >= max(s.log.after, log.after) && since <= s.height
}

// HasChanged reports whether a portal that has had every change up to a height lacks any.
func (s *State) HasChanged(portal record.Key, since uint64) bool {
	changes, whole := s.changesSince(portal, since)
	return !whole || len(changes) > 0
}

// Changed returns a portal's relays that have changed since a height, with any that have left it or that
// it has reported on. If it cannot tell, it returns all that are its own, alive or not.
func (s *State) Changed(portal record.Key, since uint64) (keys []record.Key, all bool) {
	return s.changedIn(portal, since, false)
}

// Regranted is Changed, without the relays whose grants are as they were. In a wave that is most, since their people leave them.
func (s *State) Regranted(portal record.Key, since uint64) (keys []record.Key, all bool) {
	return s.changedIn(portal, since, true)
}

func (s *State) changedIn(portal record.Key, since uint64, onlyGrants bool) (keys []record.Key, all bool) {
	changes, whole := s.changesSince(portal, since)
	if log := s.log.portals[portal]; !whole && log != nil {
		return slices.Collect(maps.Keys(log.own)), true
	}
	for _, c := range changes {
		if c.grants || !onlyGrants {
			keys = append(keys, c.relay)
		}
	}
	slices.SortFunc(keys, compareBytes)
	return slices.Compact(keys), !whole
}

// beginLog is for a state that has just been loaded.
func (s *State) beginLog() {
	s.log = changeLog{after: s.height}
	for key, r := range s.relays {
		r.portal = s.seating.PortalOf(key)
		s.log.of(r.portal).own[key] = true
	}
}

// Status returns what a portal may know of a relay.
func (s *State) Status(portal record.Portal, key record.Key) control.RelayStatus {
	status := control.RelayStatus{Relay: key}
	r, known := s.seating.Relay(key)
	if !known || r.Operator != portal.Operator {
		return status
	}
	switch {
	case r.Homes > 0:
		status.State = message.Serving
	case r.State != seating.OnProbation && r.State != seating.Gone:
		status.State = message.Reserve
	default:
		status.State = message.Probation
	}
	status.Gone, status.Here = r.State == seating.Gone, r.Portal == portal.Key
	if status.Here {
		status.Attachment, status.ContactBackup = s.relays[key].Attachment, s.relays[key].ContactBackup
		status.MaxClients, status.Needed = uint32(r.MaxUsers), s.seating.Needed(key)
		status.Left = r.Left
	}
	return status
}

// Grantable reports whether the council gives grants for an epoch.
func (s *State) Grantable(epoch uint32) bool {
	_, issued := s.Beacon(epoch)
	inRange := s.Epoch() <= epoch && epoch <= s.Epoch()+s.network.Params().Ahead
	return issued && inRange && s.KeyOf(epoch).Sharing() != nil
}

// Grants returns an epoch's grants, not yet endorsed, for those of the relays that are alive at a portal.
func (s *State) Grants(portal record.Key, relays []record.Key, epoch uint32) (grants []control.Endorsed) {
	if !s.Grantable(epoch) {
		return nil
	}
	for _, key := range relays {
		r, known := s.seating.Relay(key)
		if !known || r.Portal != portal || r.State == seating.Gone {
			continue
		}
		for _, seat := range s.seating.Seats(key, uint64(epoch)) {
			home := Home(s.secret, uint64(seat.Home))
			region, _ := s.Region(home, epoch)
			grants = append(grants, control.Endorsed{Grant: record.Grant{
				Epoch: epoch, Region: region, Seat: uint8(seat.Number), Term: seat.Term, Relay: key,
				Commitment: s.relays[key].Commitment, Operator: r.Operator, Home: home.Name(), Council: s.KeyOf(epoch).Sharing().Key(),
			}})
		}
	}
	return grants
}

// InService reports whether g's relay is alive and serves in the seat that g names,
// and whether no other relay has a seat in that home.
func (s *State) InService(g record.Grant) (serves, sole bool) {
	r, known := s.seating.Relay(g.Relay)
	if !known || r.State == seating.Gone || !s.Grantable(g.Epoch) {
		return false, false
	}
	for _, seat := range s.seating.Seats(g.Relay, uint64(g.Epoch)) {
		if region, _ := s.Region(Home(s.secret, uint64(seat.Home)), g.Epoch); region == g.Region {
			return seat.Number == int(g.Seat) && seat.Term == g.Term && s.relays[g.Relay].Commitment == g.Commitment, seat.Sole
		}
	}
	return false, false
}
