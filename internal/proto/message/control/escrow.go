package control

import (
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// An Escrow is a relay's token, which its portal leaves with the members in case both should die. Opening it
// takes the council's signature of EscrowName, and reading the token takes the operator's key.
type Escrow struct {
	Relay  record.Key
	Secret bls.Ciphertext
	Token  []byte // under the secret
}

// maxEscrowed is a token with a nonce and a tag.
const maxEscrowed = 24 + message.MaxToken + 16

func (e *Escrow) Code(c *wire.Codec) {
	wire.Enum(c, new(uint8), 0) // No registration begins so.
	e.Relay.Code(c)
	c.Fixed(e.Secret[:])
	c.Bytes(&e.Token, maxEscrowed)
}

// EscrowName is what the council signs with its shared key, to open one relay's Escrow.
func EscrowName(network record.Hash, relay record.Key) []byte {
	return record.Statement(network, "escrow key", &relay)
}

// Search asks for the means to dial a silent sibling's relay. The answer is a Lead.
type Search struct{ Relay record.Key }

func (*Search) Kind() message.Kind   { return message.KindSearch }
func (s *Search) Code(c *wire.Codec) { s.Relay.Code(c) }

// A Lead is a member's part of the signature of EscrowName, and the Escrow if it has that.
type Lead struct {
	Part   TagPart
	Escrow *Escrow
	Portal record.Key // the relay's
}

func (l *Lead) Code(c *wire.Codec) {
	l.Part.Code(c)
	wire.Option(c, &l.Escrow)
	if !c.Reading() || c.More() { // A member of revision 4 does not say.
		l.Portal.Code(c)
	}
}
