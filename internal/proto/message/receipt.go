package message

import (
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A HomeReceipt is a lone member's word that an identity has a home, and can read the address of its relay. Such a council
// may have only one disk: see journal 5480.
type HomeReceipt struct {
	Identity  record.Key
	Home      uint64
	Lane      uint8
	Relay     record.Key
	Epoch     uint32
	Signature record.Signature
}

func (r *HomeReceipt) body(c *wire.Codec) {
	r.Identity.Code(c)
	c.U64(&r.Home)
	c.U8(&r.Lane)
	r.Relay.Code(c)
	c.U32(&r.Epoch)
}

func (r *HomeReceipt) Code(c *wire.Codec) {
	r.body(c)
	r.Signature.Code(c)
}

// Statement is what the member signs.
func (r *HomeReceipt) Statement(network record.Hash) []byte {
	return record.Statement(network, "receipt", wire.Func(r.body))
}

// A Readmission asks a council that has lost an identity to take it in again. The answer is empty, or else Unknown.
type Readmission struct {
	Receipt   HomeReceipt
	Signature record.Signature // the identity's
}

func (*Readmission) Kind() Kind { return KindReadmit }

func (m *Readmission) Code(c *wire.Codec) {
	m.Receipt.Code(c)
	m.Signature.Code(c)
}

// Statement is what the identity signs.
func (m *Readmission) Statement(network record.Hash) []byte {
	return record.Statement(network, "readmission", &m.Receipt)
}

// Verify checks both signatures. It fails unless the council has one member, since one of several may be hostile.
func (m *Readmission) Verify(n *record.Network) error {
	members, r := n.Roster().Members, &m.Receipt
	if len(members) != 1 || !members[0].Key.Verify(r.Statement(n.ID()), r.Signature) || !r.Identity.Verify(m.Statement(n.ID()), m.Signature) {
		return record.ErrForged
	}
	return nil
}
