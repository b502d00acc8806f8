package state

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/moves"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/pass"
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
	return s.Home(uint64(id)), true
}

// Home returns the home with that ID.
func (s *State) Home(id uint64) record.Home { return Home(s.secret, id) }

// Region returns where a home is in an epoch, if that has a directory.
func (s *State) Region(home record.Home, epoch uint32) (record.Region, bool) {
	beacon, ok := s.Beacon(epoch)
	return keyspace.NewRegionSecret(home.Secret, beacon).Region(), ok
}

// applyHomeRequest records a check-in, or else redeems the voucher.
func (s *State) applyHomeRequest(c *message.HomeRequest) Outcome {
	if uint64(c.Epoch)+1 < uint64(s.Epoch()) {
		return Outcome{Refused: true}
	}
	if _, ok := s.seating.CheckIn(c.Identity); ok {
		return Outcome{}
	}
	v := c.Voucher
	if v == nil || s.Expired(v) || s.MayBeSpent(v) || s.SpentForAnother(c) {
		return Outcome{Refused: true}
	}
	if c.Move != nil && s.MayLackKey(c.Revision, c.Move.Reason) {
		return Outcome{Retry: time.Second}
	}
	effort := s.effortOf(v.Effort)
	if c.Claim {
		s.seating.Claim(v.Key, c.Identity, effort)
		return Outcome{}
	}
	redemption := seating.Redemption{Identity: c.Identity, Effort: effort}
	if v.Key != c.Identity {
		redemption.Given = new(seating.Key(v.Key))
	}
	if c.Move != nil {
		redemption.From = *c.From
	}
	_, retry := s.redeem(redemption, c.Move, c.Avoid)
	return Outcome{Retry: retry}
}

// effortOf returns a voucher's effort in multiples of the least allowed.
func (s *State) effortOf(effort uint32) int {
	return int(max(1, effort/s.network.Params().ClientEffort))
}

// redeem spends a good voucher, on a move from r.From unless that is nil. It returns the home, or else when to try again.
func (s *State) redeem(r seating.Redemption, move *message.Move, avoid []uint8) (seating.HomeID, time.Duration) {
	if move != nil {
		if moves.Decide(s.seating, r.From, *move, s.now) != moves.Spend {
			return 0, time.Second
		}
		r.Blame = moves.Blame(move.Reason)
	}
	for _, carrier := range avoid {
		r.Avoid = append(r.Avoid, seating.Carrier(carrier))
	}
	id, hint := s.seating.Redeem(r)
	if id == 0 {
		return 0, max(hint, time.Second)
	}
	return id, 0
}

// applyPassRequest settles whether a key or its negative is the identity. Any other is refused, as an earlier program refuses all.
func (s *State) applyPassRequest(q *pass.Request) Outcome {
	if !s.seating.NeedsSign(q.Identity) {
		return Outcome{Refused: true}
	}
	s.seating.CheckIn(q.Identity)
	return Outcome{}
}

// SpentForAnother reports whether a request's voucher is spent or claimed, and not for its identity.
func (s *State) SpentForAnother(q *message.HomeRequest) bool {
	return !s.hasHome(q.Identity) && s.seating.Spent(q.Voucher.Key) && !s.seating.Claimed(q.Voucher.Key, q.Identity)
}

// Expired reports whether v can no longer be redeemed. Epochs that the council did not see do not count.
func (s *State) Expired(v *record.Voucher) bool {
	return s.seating.Age(uint64(v.Epoch)) >= uint64(s.network.Params().VoucherLife)
}

// MayBeSpent reports whether the state could have forgotten that v was redeemed.
func (s *State) MayBeSpent(v *record.Voucher) bool {
	outlived := s.seating.Age(uint64(v.Epoch)) >= s.seating.Settings().Spent-1
	return outlived || !v.In(s.network.Roster())
}

// applyWanted gives successors to the homes that may have them. One member's word will do: it
// only hastens what the portal's report has earned, and anyone in the home could have asked.
func (s *State) applyWanted(homes []seating.HomeID) {
	slices.Sort(homes)
	for _, id := range slices.Compact(homes) {
		s.seating.Refill(id)
	}
}
