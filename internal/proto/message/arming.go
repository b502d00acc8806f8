package message

import (
	"math"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// An Arming lets the identity From spend a voucher on a ShortMove. The ledger checks the voucher's votes
// when it is armed, in calm, so that the move needs only one signature. It spends and reserves nothing.
type Arming struct {
	Voucher   record.Voucher   // whose key will be the new identity
	From      record.Key       // which need not be an identity yet, so that spares can be armed in a chain
	Time      time.Time        // the network's. An arming for another key replaces this one only if it is from a later second
	Signature record.Signature // by the voucher's key
}

// NewArming returns a signed one. Spare has the voucher's key.
func NewArming(network record.Hash, spare record.Signer, voucher record.Voucher, from record.Key, now time.Time) *Arming {
	a := &Arming{Voucher: voucher, From: from, Time: now}
	a.Signature = spare.Sign(a.statement(network))
	return a
}

func (a *Arming) Code(c *wire.Codec) {
	a.body(c)
	a.Signature.Code(c)
}

func (a *Arming) body(c *wire.Codec) {
	a.Voucher.Code(c)
	a.From.Code(c)
	c.Time(&a.Time)
}

func (a *Arming) statement(network record.Hash) []byte {
	return record.Statement(network, "arming", wire.Func(a.body))
}

// VerifyWith checks the arming's own signature. It does not verify the voucher.
func (a *Arming) VerifyWith(verify record.Verifier, network record.Hash) error {
	if !verify(a.Voucher.Key, a.statement(network), a.Signature) {
		return record.ErrForged
	}
	return nil
}

// A ShortMove spends a voucher that is armed for From, as a HomeRequest with a Move would. Only From signs,
// so someone who is given the voucher can move nobody. Its length limits the ledger's rate, so it abridges two keys.
type ShortMove struct {
	From      record.Key
	Spare     [16]byte // the first half of the voucher's key, which is all that the ledger keeps of one
	Revision  uint16   // the client's
	Time      time.Time
	Relay     [8]byte // how the key of the relay that is left begins
	Reason    Reason
	Avoid     []uint8 // as in a HomeRequest
	Signature record.Signature
}

// NewShortMove returns a signed one.
func NewShortMove(network record.Hash, from record.Signer, spare record.Key, move Move, avoid []uint8) *ShortMove {
	m := &ShortMove{
		From: from.Key(), Spare: [16]byte(spare[:]), Revision: min(record.Revision, math.MaxUint16),
		Time: time.UnixMilli(move.Time.UnixMilli()), Relay: [8]byte(move.Relay[:]), Reason: move.Reason, Avoid: avoid,
	}
	m.Signature = from.Sign(m.statement(network))
	return m
}

func (*ShortMove) Kind() Kind { return KindShortMove }

func (m *ShortMove) Code(c *wire.Codec) {
	m.body(c)
	m.Signature.Code(c)
}

func (m *ShortMove) body(c *wire.Codec) {
	m.From.Code(c)
	c.Fixed(m.Spare[:])
	c.U16(&m.Revision)
	c.Time(&m.Time)
	c.Fixed(m.Relay[:])
	wire.Enum(c, &m.Reason, ForDoubt)
	c.Bytes(&m.Avoid, MaxAvoid)
}

func (m *ShortMove) statement(network record.Hash) []byte {
	return record.Statement(network, "short move", wire.Func(m.body))
}

// VerifyWith checks the signature.
func (m *ShortMove) VerifyWith(verify record.Verifier, network record.Hash) error {
	if !verify(m.From, m.statement(network), m.Signature) {
		return record.ErrForged
	}
	return nil
}

// Spends reports whether m is paid for with the voucher that has this key.
func (m *ShortMove) Spends(spare record.Key) bool { return m.Spare == [16]byte(spare[:]) }

// Equal reports whether the two have the same encoding.
func (m *ShortMove) Equal(o *ShortMove) bool {
	signed := m.From == o.From && m.Spare == o.Spare && m.Signature == o.Signature
	said := m.Revision == o.Revision && m.Time.Equal(o.Time) && m.Relay == o.Relay && m.Reason == o.Reason
	return signed && said && slices.Equal(m.Avoid, o.Avoid)
}

// Move returns what m says to a home that has this relay in service.
func (m *ShortMove) Move(serving record.Key) Move {
	move := Move{Time: m.Time, Relay: serving, Reason: m.Reason}
	if m.Relay != [8]byte(serving[:]) {
		move.Relay = record.Key{}
	}
	return move
}
