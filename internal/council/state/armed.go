package state

import (
	"math"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/moves"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
)

// A client arms a spare voucher in calm, which has its votes checked. In a wave it spends that with a
// short move, which has one signature. The proposer of a block gathers those into bundles.

// IsArmed reports whether an identity can spend a voucher with a short move.
func (s *State) IsArmed(spare, from record.Key) bool {
	_, terms, ok := s.seating.ArmedFor([16]byte(spare[:]), from)
	return ok && s.inDate(terms.Epoch)
}

// MayArm reports whether an arming would take effect, if it passes Verify.
func (s *State) MayArm(a *message.Arming) bool {
	v := &a.Voucher
	return !s.Expired(v) && !s.MayBeSpent(v) && s.seating.MayArm(v.Key, s.effortOf(v.Effort), termsOf(a))
}

func termsOf(a *message.Arming) seating.Terms {
	return seating.Terms{Effort: a.Voucher.Effort, Epoch: a.Voucher.Epoch, Agreed: uint32(min(a.Time.Unix(), math.MaxUint32))}
}

func (s *State) applyArming(a *message.Arming) Outcome {
	switch {
	case s.IsArmed(a.Voucher.Key, a.From):
	case s.MayArm(a):
		s.seating.Arm(a.Voucher.Key, a.From, termsOf(a))
	default:
		return Outcome{Refused: true}
	}
	return Outcome{}
}

// inDate reports whether a voucher of an epoch can still be redeemed. No armed one is of a void era: see seating.State.Restored.
func (s *State) inDate(epoch uint32) bool {
	v := s.network.Roster().Voucher(record.Key{}, epoch, 0)
	return !s.Expired(&v) && !s.MayBeSpent(&v)
}

// spendable returns the redemption that a short move asks for, unless it can pay for none.
func (s *State) spendable(m *message.ShortMove) (r seating.Redemption, ok bool) {
	spare, terms, armed := s.seating.ArmedFor(m.Spare, m.From)
	tooOld := uint32(m.Revision) < s.network.Params().MinRevision || s.MayLackKey(uint32(m.Revision), m.Reason)
	if !armed || !s.inDate(terms.Epoch) || tooOld {
		return r, false
	}
	return seating.Redemption{Identity: spare, Effort: s.effortOf(terms.Effort), From: m.From}, true
}

// Judge returns the verdict that a short move would get at some time, unless its home is first given a successor.
// It reports false if the move can pay for nothing.
func (s *State) Judge(m *message.ShortMove, now time.Time) (_ moves.Verdict, pays bool) {
	_, pays = s.spendable(m)
	home := moves.Of(s.seating, m.From)
	return moves.Judge(home, m.Move(home.Relay), now), pays
}

// A MoveOutcome says how a short move went.
type MoveOutcome struct {
	*message.ShortMove
	Home  seating.HomeID // that it bought, or zero
	Retry time.Duration
}

// expectedTogether is how many moves' rows are fetched from memory at once. More would push the first out again.
const expectedTogether = 64

func (s *State) applyBundle(bundle []message.ShortMove, effects *Effects) {
	s.seating.InCrowd(func() {
		for some := range slices.Chunk(bundle, expectedTogether) {
			var from, spares [expectedTogether][16]byte
			for i := range some {
				from[i], spares[i] = [16]byte(some[i].From[:]), some[i].Spare
			}
			s.seating.Expect(from[:len(some)], spares[:len(some)])
			for i := range some {
				s.applyMove(&some[i], effects)
			}
		}
	})
}

func (s *State) applyMove(m *message.ShortMove, effects *Effects) {
	outcome := MoveOutcome{ShortMove: m}
	r, ok := s.spendable(m)
	if ok {
		outcome.Home, outcome.Retry = s.redeem(r, new(m.Move(moves.Of(s.seating, m.From).Relay)), m.Avoid)
	}
	if outcome.Home != 0 {
		effects.Homed = append(effects.Homed, r.Identity)
	}
	effects.Moves = append(effects.Moves, outcome)
}
