package state

import (
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
)

// ReceiptFor returns an identity's receipt, unsigned. It is nil unless the council has one member, and a relay serves the identity.
func (s *State) ReceiptFor(identity record.Key) *message.HomeReceipt {
	c, ok := s.seating.ReceiptFor(identity)
	if !ok || len(s.network.Roster().Members) != 1 {
		return nil
	}
	return &message.HomeReceipt{Identity: identity, Home: uint64(c.Home), Lane: uint8(c.Lane), Relay: c.Relay, Epoch: uint32(c.Epoch)}
}

// MayReadmit reports whether a receipt, if it is genuine, would give its identity a home again.
func (s *State) MayReadmit(r *message.HomeReceipt) bool {
	return s.seating.MayReadmit(seatingReceipt(r))
}

// AwaitsRelay reports whether it might, if only its relay were there.
func (s *State) AwaitsRelay(r *message.HomeReceipt) bool {
	return s.seating.AwaitsRelay(seatingReceipt(r))
}

func (s *State) applyReceipt(r *message.HomeReceipt, effects *Effects) Outcome {
	if !s.seating.Readmit(seatingReceipt(r)) {
		return Outcome{Refused: true}
	}
	effects.Homed = append(effects.Homed, r.Identity)
	return Outcome{}
}

func seatingReceipt(r *message.HomeReceipt) seating.Receipt {
	return seating.Receipt{Identity: r.Identity, Home: seating.HomeID(r.Home), Lane: int(r.Lane), Relay: r.Relay, Epoch: uint64(r.Epoch)}
}
