package relay

import (
	"net/netip"

	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/trunk"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/carrier/kinds"
	"example.com/hopscotch/internal/wire"
)

// An Identity is a relay at one address. All of it derives from the seed and
// the address, so a relay that loses its disk is the same relay, and one that
// moves is a new one that nobody can link to the old.
type Identity struct {
	Signer  record.Signer
	Contact record.Contact
	door    *tunnel.RelayKey
}

// NewIdentity returns the identity of the relay that has seed and is reached at addr.
func NewIdentity(seed record.Seed, addr netip.AddrPort) Identity {
	addr = netip.AddrPortFrom(addr.Addr().Unmap().WithZone(""), addr.Port())
	here := seed.Derive("relay at", wire.Marshal(wire.Func(func(c *wire.Codec) { record.CodeAddr(c, &addr) })))
	door := tunnel.NewRelayKey(here.Derive("door"))
	return Identity{
		Signer:  here.Signer(),
		Contact: record.Contact{Addr: addr, Salt: here.Derive("salt"), Secret: door.Secret, Pin: door.Pin, Carrier: uint8(kinds.TCP)},
		door:    door,
	}
}

// ListenerKey returns what the relay accepts carriers with.
func (id Identity) ListenerKey() *tunnel.RelayKey { return id.door }

// Application returns what the relay sends to an operator's desks. The ticket may be nil.
func (id Identity) Application(operator record.Key, ticket []byte) *trunk.Application {
	claim := trunk.Claim(operator, id.Signer.Key(), id.Contact)
	return &trunk.Application{Contact: &id.Contact, Signature: id.door.Sign(claim), Ticket: ticket}
}
