// Package sharedkey keeps a BLS key shared among the council, so that a threshold of members
// can sign with it and fewer cannot. The key is made, and handed on when the members change, by
// a ceremony: drand/kyber's Pedersen distributed key generation. The ledger is the ceremony's
// broadcast channel. The state keeps its transcript, so a member can recompute its share from
// its seed at any time, even after losing its disk.
//
// It trusts that under a third of the members are hostile, and the caller to have checked
// who sent a packet. It has no network, disk or clock.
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

// Public returns the public key before and after the last ceremony, or nil until both are
// known. They differ only in a forged state.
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

// Duty returns the packet that a member should send now, or nil.
func (k *Key) Duty(id uint16, seed record.Seed) *Packet {
	if k.next != nil && k.next.Result == nil && k.next.awaits(id, k.next.Phase) {
		return k.next.speak(id, seed, k.Share(seed))
	}
	return nil
}

// AwaitsResponse reports whether the ceremony under way is waiting for a holder to check its share.
func (k *Key) AwaitsResponse(id uint16) bool {
	return k.next != nil && k.next.holds(id) && k.next.awaits(id, respond)
}

// AwaitsDealer reports whether the ceremony under way lacks a sitting member's deal or justification.
func (k *Key) AwaitsDealer(id uint16) bool { return k.next != nil && k.next.awaitsDealer(id) }

// Add takes a packet from a member of the current roster, or the response of a member of the next.
func (k *Key) Add(current *record.Roster, from uint16, p Packet) {
	p.from = from
	if k.next != nil && k.next.Result == nil && p.Session == k.next.Session {
		k.next.add(current, p)
	}
}

// Advance starts and steps ceremonies: one that deals the key to the current roster, and one for the
// next roster, which may be nil. The name must be unique to this key. The next
// roster comes first, since it may be there to remove a member that the other ceremony is waiting for.
// A key that has not been made is then left for that roster to make.
func (k *Key) Advance(name record.Hash, current, upcoming *record.Roster, now time.Time) {
	if k.next != nil && k.next.Result != nil && k.next.heldBy(current) {
		k.held, k.next = k.next, nil
	}
	wanted := current
	if upcoming != nil {
		wanted = upcoming
	}
	if k.held.serves(wanted) || k.held == nil && upcoming != nil {
		k.next = nil
		return
	}
	if k.SharedWith(wanted) {
		return
	}
	relevant := k.next != nil && k.next.heldBy(wanted) && slices.Equal(k.next.Old, k.Sharing())
	if !relevant || !k.next.advance(current, wanted, now) {
		k.next = begin(name, k.held, wanted, now)
	}
}
