package state

import (
	"maps"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Only members hear a portal say that a relay answers, and any one of them can put a complaint in the
// ledger. So enough members to include an honest one must consent to the spending of an offer.
// Under the third, that is so of a move too.

const (
	// consentLife is long enough for a slow ledger to take the other members' reports, and then the complaint.
	consentLife = 30 * time.Second
	// maxConsents bounds one member's. An honest one gives one for each voucher, which takes a puzzle.
	maxConsents = 1 << 15
)

// A consent is when a member said that an offered voucher should be spent.
type consent struct{ at time.Time }

func (given *consent) Code(c *wire.Codec) { c.Time(&given.at) }

// Consented reports whether a member has lately said that a voucher should be spent.
func (s *State) Consented(id uint16, voucher record.Key) bool {
	m := s.members[id]
	return m != nil && m.consents[voucher] != nil && s.now.Sub(m.consents[voucher].at) < consentLife
}

// MaySpendOffer reports whether a voucher that is offered with a complaint, or for a move, has the consent that it needs.
func (s *State) MaySpendOffer(voucher record.Key) bool {
	roster, given := s.network.Roster(), 0
	for _, m := range roster.Members {
		if s.Consented(m.ID, voucher) {
			given++
		}
	}
	return given >= roster.HonestAmong() || roster.HonestAmong() == 1
}

func (s *State) applyConsents(m *member, vouchers []record.Key) {
	maps.DeleteFunc(m.consents, func(_ record.Key, given *consent) bool { return s.now.Sub(given.at) >= consentLife })
	if m.consents == nil {
		m.consents = map[record.Key]*consent{}
	}
	for _, voucher := range vouchers[:min(len(vouchers), maxConsents-len(m.consents))] {
		m.consents[voucher] = &consent{s.now}
	}
}

// codeConsents codes those of the members that have reported.
func (s *State) codeConsents(c *wire.Codec) {
	for _, listed := range s.network.Roster().Members {
		if m := s.members[listed.ID]; m != nil {
			if c.Reading() {
				m.consents = map[record.Key]*consent{}
			}
			codeMap(c, m.consents, compareBytes, func(k *record.Key) { k.Code(c) })
		}
	}
}
