// Package enrolment hides relays' addresses from the council. It makes the three things that
// stand in for an address: a token, which the relay keeps and any portal of the operator can
// decrypt; a contact backup, which the council keeps and only one portal can decrypt; and
// tags, by which the council counts the relays at an address or in a prefix.
//
// It trusts the portal's and the operator's secret keys.
package enrolment

import (
	"crypto/cipher"
	"net/netip"

	"golang.org/x/crypto/chacha20poly1305"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// An Operator holds the secret that sibling portals share. Nothing that the
// council keeps may open with it alone, or one stolen portal would open it all.
type Operator struct {
	seed record.Seed
	// A token proves to a portal that some sibling's enroller admitted a relay at an
	// address. Only that relay keeps it.
	Tokens *Sealer
}

// NewOperator returns the operator whose key is seed.Signer().
func NewOperator(seed record.Seed) *Operator {
	return &Operator{seed, newSealer(seed.Derive("tokens"))}
}

// ContactBackups returns what seals the contacts that one portal leaves with the
// council and on its disk, so that it can find its relays again.
func ContactBackups(portal record.Seed) *Sealer { return newSealer(portal.Derive("contact backups")) }

// GrantBackups returns what seals the grants that one portal leaves with their relays.
func GrantBackups(portal record.Seed) *Sealer { return newSealer(portal.Derive("grant backups")) }

// A Sealer seals relays' contacts or grants under a key.
type Sealer struct {
	seed record.Seed
	aead cipher.AEAD
}

func newSealer(seed record.Seed) *Sealer {
	key := seed.Derive("key")
	aead, err := chacha20poly1305.NewX(key[:])
	if err != nil {
		panic(err) // only for a key of the wrong size
	}
	return &Sealer{seed, aead}
}

// Seal seals a relay's contact, to the same bytes every time.
func (s *Sealer) Seal(relay record.Key, contact record.Contact) []byte {
	return s.SealBytes(relay, wire.Marshal(&contact))
}

// SealBytes is Seal for anything else.
func (s *Sealer) SealBytes(relay record.Key, plain []byte) []byte {
	unique := s.seed.Derive("nonce", relay[:], plain)
	nonce := unique[:s.aead.NonceSize():s.aead.NonceSize()]
	return s.aead.Seal(nonce, nonce, plain, relay[:])
}

// Open returns a contact, if it was sealed for that relay.
func (s *Sealer) Open(relay record.Key, sealed []byte) (contact record.Contact, ok bool) {
	plain, ok := s.OpenBytes(relay, sealed)
	return contact, ok && wire.Unmarshal(plain, &contact) == nil
}

// OpenBytes reverses SealBytes.
func (s *Sealer) OpenBytes(relay record.Key, sealed []byte) (plain []byte, ok bool) {
	size := s.aead.NonceSize()
	if len(sealed) < size {
		return nil, false
	}
	plain, err := s.aead.Open(nil, sealed[:size], sealed[size:], relay[:])
	return plain, err == nil
}

// Puzzle returns the seed that a relay must solve for on one day, counted from 1970.
func (o *Operator) Puzzle(relay record.Key, addr netip.AddrPort, day uint64) record.Hash {
	when := wire.Marshal(wire.Func(func(c *wire.Codec) { c.U64(&day) }))
	return record.Hash(o.seed.Derive("enroller puzzle", relay[:], encodeAddr(addr), when))
}

// Attached returns the event that enrols a relay with the council.
func (o *Operator) Attached(relay record.Key, contact record.Contact, tags control.Tags, maxClients uint32) control.Event {
	ip := contact.Addr.Addr().Unmap()
	return control.Event{
		Change:     control.Attached,
		Relay:      relay,
		Commitment: contact.Commitment(),
		Tags:       tags,
		Carrier:    reach.WayOf(contact.Carrier, contact.Addr.Port()),
		IPv6:       ip.Is6() && ip.IsGlobalUnicast() && !ip.IsPrivate(),
		MaxClients: maxClients,
	}
}

func encodeAddr(addr netip.AddrPort) []byte {
	return wire.Marshal(wire.Func(func(c *wire.Codec) { record.CodeAddr(c, &addr) }))
}
