package state

import (
	"encoding/binary"
	"time"

	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/seating"
)

// Window is how far the time in a signed request may be from the council's. It
// bounds how long a member can hold one back and replay it.
const Window = 2 * time.Minute

// Home returns the home with that ID, in a council that has the secret.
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
	return keyspace.NewPass(home.Secret, beacon).Region(), ok
}

// Rank returns a number from 0 to 1 that is the same at every member, and that
// nobody else can foresee.
func (s *State) Rank(identity record.Key, at time.Time) float64 {
	sum := s.secret.Derive("rank", identity[:], binary.BigEndian.AppendUint64(nil, uint64(at.UnixMilli())))
	return float64(binary.BigEndian.Uint32(sum[:])) / (1 << 32)
}

func (s *State) applyClaim(c *message.Claim) Outcome {
	p, epoch := s.network.Params(), s.epoch()
	if uint64(c.Epoch)+1 < uint64(epoch) {
		return Outcome{Refused: true}
	}
	if _, ok := s.seating.HomeOf(c.Identity); ok {
		return Outcome{}
	}
	v := c.Voucher
	if v == nil || v.Expired(p, epoch) || s.mayBeSpent(v) {
		return Outcome{Refused: true}
	}
	redemption := seating.Redemption{Identity: c.Identity, Effort: int(max(1, v.Effort/p.ClientEffort))}
	if c.From != nil {
		redemption.From = *c.From
	}
	for _, carrier := range c.Avoid {
		redemption.Avoid = append(redemption.Avoid, seating.Carrier(carrier))
	}
	if id, hint := s.seating.Redeem(redemption); id == 0 {
		return Outcome{Retry: max(hint, time.Second)}
	}
	return Outcome{}
}

// mayBeSpent reports whether the state could have forgotten that v was redeemed.
func (s *State) mayBeSpent(v *record.Voucher) bool {
	outlived := uint64(s.epoch()) >= uint64(v.Epoch)+s.seating.Settings().Forget-1
	return outlived || v.Epoch < s.FirstVoucherEpoch()
}

// applyCheck refuses if the home cannot be given a relay now.
func (s *State) applyCheck(c *message.Check) Outcome {
	if s.now.Sub(c.Time).Abs() > Window {
		return Outcome{Retry: time.Second}
	}
	id, ok := s.seating.HomeOf(c.Identity)
	return Outcome{Refused: !ok || !s.seating.Refill(id)}
}
