package seating

import (
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/wire"
)

// maxArmings is how many keys one voucher can be armed for, one after another. It bounds the work that a puzzle buys.
const maxArmings = 8

// An arming records that a voucher has been verified, and that one identity may spend it on a move.
// It reserves nothing, and no rule of placement looks at it.
type arming struct {
	from shortKey
	Terms
	sign  sign // of the voucher's key
	times uint8
}

// armingSize is what one takes in a snapshot.
const armingSize = 46

// Terms are the effort and epoch of an armed voucher, and when its key agreed, in Unix seconds.
type Terms struct{ Effort, Epoch, Agreed uint32 }

// MayArm reports whether a voucher can be armed anew. Effort is in multiples of the least allowed.
func (s *State) MayArm(voucher Key, effort int, terms Terms) bool {
	if s.rules < Revision4Rules || s.Spent(voucher) {
		return false
	}
	last := s.armed.Get(shorten(voucher))
	if last.times == 0 {
		return s.armed.Len() < s.set.room(ladder.Rung(effort))
	}
	return last.times < maxArmings && terms.Agreed > last.Agreed
}

// Arm lets an identity, in place of any other, spend a voucher on a move.
// The caller has verified the voucher and that its key agrees, and has asked MayArm.
func (s *State) Arm(voucher, from Key, terms Terms) {
	if !s.armed.Has(shorten(voucher)) {
		s.armed.Add(shorten(voucher), arming{})
	}
	a := s.armed.Edit(shorten(voucher))
	*a = arming{shorten(from), terms, s.signOf(voucher), a.times + 1}
}

// ArmedFor reports whether the voucher whose key begins so is armed for an identity, and unspent.
// It returns a key that seating cannot tell from the voucher's.
func (s *State) ArmedFor(voucher [16]byte, from Key) (key Key, terms Terms, ok bool) {
	a := s.armed.Get(voucher)
	copy(key[:], voucher[:])
	if a.sign == negative {
		key[len(key)-1] = 0x80
	}
	return key, a.Terms, a.times > 0 && a.from == shorten(from) && !s.Spent(key)
}

// Armed returns the number of vouchers that are.
func (s *State) Armed() int { return s.armed.Len() }

// disarm forgets the arming of a voucher that has been spent.
func (s *State) disarm(voucher Key) {
	if s.armed.Has(shorten(voucher)) {
		s.armed.Remove(shorten(voucher))
	}
}

// sweepArmed forgets the vouchers that must have expired.
func (s *State) sweepArmed() {
	for i := s.armed.Len() - 1; i >= 0; i-- {
		key, a := s.armed.At(i)
		if s.Age(uint64(a.Epoch)) >= s.set.Spent {
			s.armed.Remove(key)
		}
	}
}

func (c coder) arming(key *shortKey, a *arming) {
	c.Fixed(key[:])
	c.Fixed(a.from[:])
	c.U32(&a.Effort)
	c.U32(&a.Epoch)
	c.U32(&a.Agreed)
	wire.Enum(c.Codec, &a.sign, negative)
	wire.Enum(c.Codec, &a.times, maxArmings)
	if a.times == 0 {
		c.Fail("a voucher is listed that was never armed")
	}
}
