// Package moves is the council's whole part in deciding who pays for a new home. The client
// decides; the council only stops a move that its ledger shows to be needless or stale.
//
// It has no network, disk or clock, and goes by the seating alone. So every member
// reaches the same verdict in the ledger, and none is trusted.
package moves

import (
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/seating"
)

// A Home is how an identity's home stands in the ledger.
type Home struct {
	Prospect message.Prospect
	Relay    record.Key      // in service; zero if there is none
	Portal   record.Key      // that relay's
	Carrier  seating.Carrier // and likewise
}

var prospects = [...]message.Prospect{
	seating.Seated: message.Seated, seating.Due: message.Due, seating.NoneWillCome: message.NoneWillCome, seating.Outage: message.Outage,
}

// Of returns how an identity's home stands. None will come to one that is unknown.
func Of(s *seating.State, identity record.Key) Home {
	id, _ := s.HomeOf(identity)
	return OfHome(s, id)
}

// OfHome returns how a home stands.
func OfHome(s *seating.State, id seating.HomeID) Home {
	prospect, serving := s.Prospect(id)
	return Home{prospects[prospect], serving.Key, serving.Portal, serving.Carrier}
}

// A Verdict is what becomes of a move.
type Verdict uint8

const (
	Spend   Verdict = iota
	Stay            // a successor exists or is due, or no home would be better
	Expired         // the client may have changed its mind
)

// Judge returns the verdict on a move from h.
func Judge(h Home, m message.Move, now time.Time) Verdict {
	switch {
	case now.Sub(m.Time).Abs() > timing.MoveLife:
		return Expired
	case h.Prospect == message.NoneWillCome:
		return Spend
	case h.Prospect == message.Seated && h.Relay == m.Relay && m.Reason != message.ForVacancy:
		return Spend
	}
	return Stay
}

// Decide is Judge as the ledger does it: the home first gets a successor, if it may have one.
func Decide(s *seating.State, from record.Key, m message.Move, now time.Time) Verdict {
	if id, known := s.HomeOf(from); known && Judge(Home{}, m, now) != Expired {
		if s.Refill(id); m.Reason == message.ForDoubt && Of(s, from).Relay == m.Relay {
			s.RefillInDoubt(id)
		}
	}
	return Judge(Of(s, from), m, now)
}

// Blame returns what a move counts against. A relay that is full, or of no use to one client, has not been blocked.
func Blame(why message.Reason) seating.Blame {
	if why == message.ForRoom || why == message.ForUnusable {
		return seating.BlameRelay
	}
	return seating.BlameHome
}
