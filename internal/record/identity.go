package record

import (
	"encoding/binary"

	"example.com/hopscotch/internal/wire"
)

// A Voucher says that a puzzle was solved for a key. Redeemed, the key becomes an identity.
type Voucher struct {
	Key    Key
	Epoch  uint32 // whose beacon was the challenge
	Effort uint32
	Era    uint32 // a restore makes the vouchers and puzzles of earlier eras void

	Signatures []Vote
}

func (v *Voucher) body(c *wire.Codec) {
	v.Key.Code(c)
	c.U32(&v.Epoch)
	c.U32(&v.Effort)
	c.U32(&v.Era)
}

func (v *Voucher) Code(c *wire.Codec) {
	v.body(c)
	wire.List(c, &v.Signatures, MaxMembers)
}

// Statement is what each member signs once it has checked the puzzle.
func (v *Voucher) Statement(network Hash) []byte {
	return Statement(network, "voucher", wire.Func(v.body))
}

// Puzzle returns the seed of the puzzle that pays for v. The beacon is that of v.Epoch.
func (v *Voucher) Puzzle(network, beacon Hash) []byte {
	seed := Sum("voucher puzzle", network[:], beacon[:], wire.Marshal(wire.Func(v.body)))
	return seed[:]
}

// Expired reports whether v can no longer be redeemed in an epoch.
func (v *Voucher) Expired(p Params, epoch uint32) bool {
	return uint64(epoch) >= uint64(v.Epoch)+uint64(p.VoucherLife)
}

// Verify checks that v can be redeemed in an epoch.
func (v *Voucher) Verify(n *Network, epoch uint32) error {
	if v.Expired(n.Params(), epoch) {
		return ErrExpired
	}
	if !n.Certified(v.Epoch, v.Statement(n.id), v.Signatures) {
		return ErrForged
	}
	return nil
}

// A Home is a group of users who share a relay. Its secret names its region in each epoch.
type Home struct {
	ID     uint64
	Secret Seed
}

func (h *Home) Code(c *wire.Codec) {
	c.U64(&h.ID)
	h.Secret.Code(c)
}

// Statement is what members sign to certify that an identity lives in h.
func (h *Home) Statement(network Hash, identity Key) []byte {
	return Statement(network, "home", wire.Func(func(c *wire.Codec) {
		identity.Code(c)
		h.Code(c)
	}))
}

// HomeKey returns the key that the council member with seed s keeps for one
// home, and gives to that home's identities. Relays seal to its Box.
func (s Seed) HomeKey(network Hash, home uint64) Seed {
	return s.Derive("home key", network[:], binary.BigEndian.AppendUint64(nil, home))
}

// A HomeKey is one council member's key for a home.
type HomeKey struct {
	Member uint16
	Seed   Seed
}

func (k *HomeKey) Code(c *wire.Codec) {
	c.U16(&k.Member)
	k.Seed.Code(c)
}
