package state

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
)

// Window is how far the time in a signed request may be from the council's. It
// bounds how long a member can hold one back and replay it.
const Window = 2 * time.Minute

// Home returns the home with that ID, given the state's secret.
func Home(secret record.Seed, id uint64) record.Home {
	return record.Home{ID: id, Secret: secret.Derive("home", binary.BigEndian.AppendUint64(nil, id))}
}

// HomeOf returns an identity's home.
func (s *State) HomeOf(identity record.Key) (record.Home, bool) {
	id, ok := s.seating.HomeOf(identity)
	if !ok {
		return record.Home{}, false
	}
	return Home(s.secret, uint64(id)), true
}

// Region returns where a home is in an epoch, if that has a directory.
func (s *State) Region(home record.Home, epoch uint32) (record.Region, bool) {
	beacon, ok := s.Beacon(epoch)
	return keyspace.NewRegionSecret(home.Secret, beacon).Region(), ok
}

// applyHomeRequest records a check-in, or else redeems the voucher.
func (s *State) applyHomeRequest(c *message.HomeRequest) Outcome {
	p, epoch := s.network.Params(), s.Epoch()
	if uint64(c.Epoch)+1 < uint64(epoch) {
		return Outcome{Refused: true}
	}
	if _, ok := s.seating.CheckIn(c.Identity); ok {
		return Outcome{}
	}
	v := c.Voucher
	if v == nil || v.Expired(p, epoch) || s.MayBeSpent(v) || s.seating.Spent(v.Key) {
		return Outcome{Refused: true}
	}
	if c.From != nil && !c.Invited() && s.hasHome(*c.From) && !s.MaySpendOffer(v.Key) {
		return Outcome{Retry: time.Second}
	}
	redemption := seating.Redemption{Identity: c.Identity, Effort: int(max(1, v.Effort/p.ClientEffort))}
	if _, gift := c.Gift(); gift || c.Invited() {
		redemption.Given = new(seating.Key(v.Key))
	}
	if c.From != nil && !c.Invited() {
		redemption.From, redemption.Unchecked = *c.From, c.Complaint == nil
		for _, relay := range c.Full() {
			redemption.Full = append(redemption.Full, relay)
		}
	}
	for _, carrier := range c.Avoid {
		redemption.Avoid = append(redemption.Avoid, seating.Carrier(carrier))
	}
	if id, hint := s.seating.Redeem(redemption); id == 0 {
		return Outcome{Retry: max(hint, time.Second)}
	}
	return Outcome{}
}

// MayBeSpent reports whether the state could have forgotten that v was redeemed.
func (s *State) MayBeSpent(v *record.Voucher) bool {
	outlived := uint64(s.Epoch()) >= uint64(v.Epoch)+s.seating.Settings().Spent-1
	return outlived || !v.In(s.network.Roster())
}

// applyComplaint gives the complainant's home a successor if it needs one. It spends the
// offered voucher only if the home then has no live relay that the client has not tried, and members consent.
// The state applies this rule itself, so that no member can use a complaint about a dead
// relay to move the client away from a working successor.
//
// The outcome is Refused if the client gets neither a relay nor a home.
func (s *State) applyComplaint(c *message.HomeRequest, keepOffer bool) Outcome {
	if s.now.Sub(c.Complaint.Time).Abs() > Window {
		return Outcome{Retry: time.Second}
	}
	id, ok := s.seating.HomeOf(c.Complainant())
	if !ok {
		return Outcome{Refused: true}
	}
	served := s.seating.Refill(id)
	if c.Voucher == nil || c.From == nil {
		return Outcome{Refused: !served}
	}
	untried := func(r seating.RelayStatus) bool {
		return r.State != seating.Gone && !slices.Contains(c.Complaint.Tried, r.Key)
	}
	if keepOffer || slices.ContainsFunc(s.seating.Seated(id), untried) {
		return Outcome{}
	}
	if !s.MaySpendOffer(c.Voucher.Key) {
		return Outcome{Retry: time.Second}
	}
	return s.applyHomeRequest(c)
}
