package control

import (
	"net/netip"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// An Enroller is a portal's signed statement of where other portals can reach it. A portal
// sends it to each member, and the answer is Enrollers. Only portals in the roster are answered.
type Enroller struct {
	Portal    record.Key
	Addr      netip.AddrPort
	Time      time.Time
	Signature record.Signature
}

// SignEnroller returns a portal's Enroller.
func SignEnroller(network record.Hash, portal record.Signer, addr netip.AddrPort, now time.Time) *Enroller {
	e := &Enroller{Portal: portal.Key(), Addr: addr, Time: now}
	e.Signature = portal.Sign(e.statement(network))
	return e
}

// Verify reports whether e.Portal signed e.
func (e *Enroller) Verify(network record.Hash) bool {
	return e.Portal.Verify(e.statement(network), e.Signature)
}

func (e *Enroller) statement(network record.Hash) []byte {
	return record.Statement(network, "enroller", wire.Func(e.body))
}

func (e *Enroller) body(c *wire.Codec) {
	e.Portal.Code(c)
	record.CodeAddr(c, &e.Addr)
	c.Time(&e.Time)
}

func (*Enroller) Kind() message.Kind { return message.KindEnroller }

func (e *Enroller) Code(c *wire.Codec) {
	e.body(c)
	e.Signature.Code(c)
}

// Enrollers has the latest Enroller that a member has had from each listed portal.
type Enrollers []Enroller

func (e *Enrollers) Code(c *wire.Codec) { wire.List(c, (*[]Enroller)(e), record.MaxPortals) }
