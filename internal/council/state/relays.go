package state

import (
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
)

var (
	errInService = errors.New("a relay in service is not replaced while it is alive")
	errUntagged  = errors.New("a new relay needs a tag for its address")
)

// A relay is what the state keeps of a relay, besides what seating does.
type relay struct {
	Commitment    record.Hash
	ContactBackup []byte // which only its portal can open
	Operator      record.Key
	Attachment    uint64    // see control.Event
	Reported      time.Time // older reports are replays, or were overtaken

	portal record.Key // as the changeLog last had it; not part of a snapshot
}

// applyEvents applies what a portal says of its relays.
func (s *State) applyEvents(signed *control.Signed) Outcome {
	var events control.Events
	portal, ok := s.network.Roster().Portal(signed.From)
	if !ok || signed.Request.Decode(&events) != nil {
		return Outcome{Refused: true}
	}
	if s.now.Sub(signed.Time).Abs() > Window {
		return Outcome{Retry: 500 * time.Millisecond}
	}
	s.seating.Heard(portal.Key)
	for _, event := range events {
		_ = s.applyEvent(portal, signed.Time, event)
		s.noteReport(portal, event.Relay)
	}
	return Outcome{}
}

// carrierOf returns the number by which seating knows a relay's carrier and family.
func (s *State) carrierOf(e control.Event) seating.Carrier {
	c := min(seating.Carrier(e.Carrier), seating.IPv6-1)
	if e.IPv6 {
		c += seating.IPv6
	}
	return c
}

func (s *State) applyEvent(portal record.Portal, at time.Time, e control.Event) (err error) {
	r := s.relays[e.Relay]
	status, known := s.seating.Relay(e.Relay)
	switch {
	case r != nil && at.Before(r.Reported):
		return record.ErrExpired
	case e.Change == control.GivenUp && slices.Contains(s.Searchers(e.Relay), portal.Key):
		s.seating.Missed(e.Relay)
	case e.Change == control.GivenUp:
		err = s.seating.GiveUp(e.Relay, portal.Key)
	case e.Change == control.Spent:
		err = s.seating.Spend(e.Relay, portal.Key)
	case e.Change == control.Gone && e.Refused && s.Follows(seating.Revision5Rules):
		err = s.seating.Stopped(e.Relay, portal.Key, e.Asked)
	case e.Change == control.Gone:
		err = s.seating.Gone(e.Relay, portal.Key, e.Asked)
	case e.Change == control.Withdrawn:
		err = s.seating.Withdraw(e.Relay, portal.Key)
	case e.Change == control.PortClosed:
		// Otherwise a flood at its port would earn its home a successor.
		if status.Homes > 0 {
			s.seating.Failing(e.Relay, portal.Key)
			return errInService
		}
		err = s.seating.Gone(e.Relay, portal.Key, false)
	case r == nil && e.Tags.Address == record.Hash{}:
		return errUntagged
	case r != nil && r.Commitment != e.Commitment:
		return record.ErrForged // a new address is a new relay
	case known && status.Portal != portal.Key && !e.Consents(s.network.ID(), portal.Key):
		return record.ErrForged // or a stolen portal could claim any relay, and report it gone
	default:
		err = s.seating.Enrol(seating.Relay{
			Key: e.Relay, Tags: seating.Tags{Address: e.Tags.Address, Prefix: e.Tags.Prefix, WidePrefix: e.Tags.WidePrefix},
			Portal: portal.Key, Operator: portal.Operator, Carrier: s.carrierOf(e), MaxUsers: int(min(e.MaxClients, control.MostClients)),
			PartTime: e.PartTime,
		})
	}
	if err != nil {
		return err
	}
	if r == nil {
		r = &relay{Commitment: e.Commitment, Operator: portal.Operator}
		s.relays[e.Relay] = r
	}
	r.Reported = at
	if e.Change == control.Attached {
		r.Attachment, r.ContactBackup = e.Attachment, e.ContactBackup
		if known && status.Portal != portal.Key && status.Homes > 0 {
			s.left = append(s.left, status.Portal)
		}
	}
	return nil
}
