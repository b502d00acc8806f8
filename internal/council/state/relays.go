package state

import (
	"errors"
	"time"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/seating"
)

var (
	errInService = errors.New("a relay in service is not replaced while it is alive")
	errUntagged  = errors.New("a new relay needs a tag for its address")
)

// A relay is what grants and reports need beyond what seating keeps.
type relay struct {
	Commitment record.Hash
	Locator    []byte     // which only its portal can open
	Portal     record.Key // the last that was given notices of it
	Reported   time.Time  // older reports are replays, or were overtaken
}

func (s *State) applyReport(signed *message.Signed) Outcome {
	var report message.Report
	portal, ok := s.network.Roster().Portal(signed.From)
	if !ok || signed.Request.Decode(&report) != nil {
		return Outcome{Refused: true}
	}
	if s.now.Sub(signed.Time).Abs() > Window {
		return Outcome{Retry: 500 * time.Millisecond}
	}
	s.seating.Heard(portal.Key)
	for _, event := range report.Events {
		if s.applyEvent(portal, signed.Time, event) != nil {
			// The portal will read where the relay really stands.
			s.effects.Changed = append(s.effects.Changed, Notice{portal.Key, event.Relay})
		}
	}
	return Outcome{}
}

func (s *State) applyEvent(portal record.Portal, at time.Time, e message.Event) (err error) {
	r := s.relays[e.Relay]
	switch {
	case r != nil && at.Before(r.Reported):
		return record.ErrExpired
	case e.Change == message.Gone:
		err = s.seating.Gone(e.Relay, portal.Key, e.Asked)
	case e.Change == message.Withdrawn:
		err = s.seating.Withdraw(e.Relay, portal.Key)
	case e.Change == message.Closed:
		// Otherwise a flood at its port would earn its home a successor.
		if status, _ := s.seating.Relay(e.Relay); status.Homes > 0 {
			return errInService
		}
		err = s.seating.Gone(e.Relay, portal.Key, false)
	case r == nil && e.Tags.Address == record.Hash{}:
		return errUntagged
	case r != nil && r.Commitment != e.Commitment:
		return record.ErrForged // a new address is a new relay
	case s.heldByAnother(e.Relay, portal.Key) && !e.Consents(s.network.ID(), portal.Key):
		return record.ErrForged // or a stolen portal could claim any relay, and report it gone
	default:
		err = s.seating.Enrol(seating.Relay{
			Key: e.Relay, Tags: seatingTags(e.Tags), Portal: portal.Key, Operator: portal.Operator,
			Carrier: seating.Carrier(e.Carrier), MaxUsers: int(min(e.MaxClients, 1<<30)),
		})
	}
	if err != nil {
		return err
	}
	if r == nil {
		r = &relay{Commitment: e.Commitment, Portal: portal.Key}
		s.relays[e.Relay] = r
	}
	r.Reported = at
	if len(e.Locator) > 0 {
		r.Locator = e.Locator
	}
	return nil
}

func seatingTags(t message.Tags) seating.Tags {
	return seating.Tags{Address: t.Address, Prefix: t.Prefix, Network: t.Network}
}

func (s *State) heldByAnother(key, portal record.Key) bool {
	r, known := s.seating.Relay(key)
	return known && r.Portal != portal
}

// Locator returns a relay's last locator.
func (s *State) Locator(key record.Key) []byte {
	if r := s.relays[key]; r != nil {
		return r.Locator
	}
	return nil
}

// noteChanges turns what seating has done into notices.
func (s *State) noteChanges() {
	for _, key := range s.seating.Changed() {
		r := s.relays[key]
		if r == nil {
			continue
		}
		s.effects.Changed = append(s.effects.Changed, Notice{r.Portal, key})
		status, ok := s.seating.Relay(key)
		if !ok {
			delete(s.relays, key)
			continue
		}
		if status.Portal != r.Portal {
			r.Portal = status.Portal
			s.effects.Changed = append(s.effects.Changed, Notice{r.Portal, key})
		}
	}
}

// Seats returns a relay's grants, yet to be endorsed, in a run of epochs, as far as
// they have directories.
func (s *State) Seats(key record.Key, first, last uint32) (seats []message.Endorsed) {
	status, ok := s.seating.Relay(key)
	sharing := s.Key().Sharing()
	if !ok || sharing == nil {
		return nil
	}
	for epoch := max(first, s.epoch()); epoch <= min(last, s.epoch()+s.network.Params().Ahead); epoch++ {
		for _, seat := range s.seating.Seats(key, uint64(epoch)) {
			home := Home(s.secret, uint64(seat.Home))
			region, ok := s.Region(home, epoch)
			if !ok {
				continue
			}
			grant := record.Grant{
				Epoch: epoch, Region: region, Seat: uint8(seat.Number), Term: seat.Term,
				Relay: key, Commitment: s.relays[key].Commitment, Operator: status.Operator, Home: home.Name(), Council: sharing.Key(),
			}
			seats = append(seats, message.Endorsed{Grant: grant})
		}
	}
	return seats
}
