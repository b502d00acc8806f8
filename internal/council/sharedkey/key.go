// Package sharedkey keeps a BLS key shared among the council, at its full threshold.
// The key is made, and handed on when the members change, by drand/kyber's Pedersen
// ceremony. The ledger is that ceremony's broadcast channel, and the state keeps its
// transcript, from which a member's seed gives its share at any later time.
//
// It trusts that under a third of the members are hostile, and the caller to say
// truly who sent a packet. It has no network, disk or clock.
package sharedkey

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A Key is a part of the council's state. The zero Key has yet to be made.
// Only Add, Advance and Abandon change it.
type Key struct {
	held *ceremony // finished; its holders sign
	next *ceremony // under way, or finished and waiting for its roster
}

func (k *Key) Code(c *wire.Codec) {
	wire.Option(c, &k.held)
	wire.Option(c, &k.next)
}

// Sharing returns the public side of the key, or nil until it is made. Its Key never changes.
func (k *Key) Sharing() bls.Sharing {
	if k.held == nil {
		return nil
	}
	return k.held.Result
}

// Public returns the key as it was dealt and as it came out, or nil until both are known.
// They are equal, unless the state is forged so that a late response would change the key.
func (k *Key) Public() bls.Sharing {
	if k.held == nil || k.held.Old == nil || k.held.Result == nil {
		return nil
	}
	return bls.Sharing{k.held.Old.Key(), k.held.Result.Key()}
}

// Abandon drops the ceremony under way. A forged one could make dealers give their shares away.
func (k *Key) Abandon() { k.next = nil }

// Share returns the share of the member with that seed, or nil if it has none.
func (k *Key) Share(seed record.Seed) *blssign.Share {
	if k.held == nil {
		return nil
	}
	return k.held.share(seed)
}

// SharedWith reports whether the key has been dealt to a roster's members.
func (k *Key) SharedWith(r *record.Roster) bool {
	return k.held.serves(r) || k.next.serves(r) && k.next.Result != nil
}

// CanPassTo reports whether a roster keeps enough of the key's holders to deal it again.
func (k *Key) CanPassTo(r *record.Roster) bool {
	stays := 0
	for _, m := range r.Members {
		if k.held != nil && k.held.holds(m.ID) {
			stays++
		}
	}
	return stays >= len(k.Sharing())
}

// Duty returns what a member has yet to say, or nil.
func (k *Key) Duty(id uint16, seed record.Seed) *Packet {
	if k.held != nil && k.held.awaits(id, k.held.Phase) {
		return k.held.speak(id, seed, nil)
	}
	if k.next != nil && k.next.Result == nil && k.next.awaits(id, k.next.Phase) {
		return k.next.speak(id, seed, k.Share(seed))
	}
	return nil
}

// Add takes a packet from a member of the sitting roster.
func (k *Key) Add(sitting *record.Roster, from uint16, p Packet) {
	p.from = from
	if k.held != nil && p.Session == k.held.Session {
		k.held.add(sitting, p)
	} else if k.next != nil && k.next.Result == nil && p.Session == k.next.Session {
		k.next.add(sitting, p)
	}
}

// Advance moves towards a key that the sitting roster holds, and then towards one
// that the coming roster will. Coming may be nil. No two keys may have one name.
func (k *Key) Advance(name record.Hash, sitting, coming *record.Roster, now time.Time) {
	if k.next != nil && k.next.Result != nil && k.next.heldBy(sitting) {
		k.held, k.next = k.next, nil
	}
	wanted := sitting
	if k.held.serves(sitting) && coming != nil {
		wanted = coming
	}
	if k.SharedWith(wanted) {
		return
	}
	current := k.next != nil && k.next.heldBy(wanted) && slices.Equal(k.next.Old, k.Sharing())
	if !current || !k.next.advance(sitting, now) {
		k.next = begin(name, k.held, wanted, now)
	}
}
