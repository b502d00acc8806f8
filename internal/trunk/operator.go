package trunk

import (
	"crypto/cipher"
	"net/netip"

	"golang.org/x/crypto/chacha20poly1305"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// An Operator holds the secret that sibling portals share.
type Operator struct {
	seed    record.Seed
	tickets cipher.AEAD
}

// NewOperator returns the operator whose key is seed.Signer().
func NewOperator(seed record.Seed) *Operator {
	key := seed.Derive("tickets")
	tickets, err := chacha20poly1305.NewX(key[:])
	if err != nil {
		panic(err) // only for a key of the wrong size
	}
	return &Operator{seed, tickets}
}

// Ticket seals a relay's contact. To a portal, a ticket proves that some
// sibling's desk admitted that relay at that address; to anyone else it says
// nothing. It is the same every time, so members that keep it agree on it.
func (o *Operator) Ticket(relay record.Key, contact record.Contact) []byte {
	plain := wire.Marshal(&contact)
	unique := o.seed.Derive("ticket nonce", relay[:], plain)
	nonce := unique[:o.tickets.NonceSize():o.tickets.NonceSize()]
	return o.tickets.Seal(nonce, nonce, plain, relay[:])
}

// Open returns the contact in a ticket, if it was issued to that relay.
func (o *Operator) Open(relay record.Key, ticket []byte) (contact record.Contact, ok bool) {
	size := o.tickets.NonceSize()
	if len(ticket) < size {
		return contact, false
	}
	plain, err := o.tickets.Open(nil, ticket[:size], ticket[size:], relay[:])
	return contact, err == nil && wire.Unmarshal(plain, &contact) == nil
}

// Tag lets seating ban an address that it never learns.
func (o *Operator) Tag(p record.Params, addr netip.AddrPort) record.Hash {
	if !p.SharedHosts {
		addr = netip.AddrPortFrom(addr.Addr(), 0)
	}
	return record.Hash(o.seed.Derive("tag", encodeAddr(addr)))
}

// Puzzle returns the seed that a relay must solve for on one day, counted from 1970.
func (o *Operator) Puzzle(relay record.Key, addr netip.AddrPort, day uint64) record.Hash {
	when := wire.Marshal(wire.Func(func(c *wire.Codec) { c.U64(&day) }))
	return record.Hash(o.seed.Derive("desk puzzle", relay[:], encodeAddr(addr), when))
}

// Attached returns the event that enrols a relay with the council.
func (o *Operator) Attached(p record.Params, relay record.Key, contact record.Contact, maxClients uint32) message.Event {
	return message.Event{
		Change:     message.Attached,
		Relay:      relay,
		Commitment: contact.Commitment(),
		Tag:        o.Tag(p, contact.Addr),
		MaxClients: maxClients,
		Ticket:     o.Ticket(relay, contact),
	}
}

func encodeAddr(addr netip.AddrPort) []byte {
	return wire.Marshal(wire.Func(func(c *wire.Codec) { record.CodeAddr(c, &addr) }))
}
