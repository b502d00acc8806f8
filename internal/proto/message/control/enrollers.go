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
	d := &Enroller{Portal: portal.Key(), Addr: addr, Time: now}
	d.Signature = portal.Sign(d.statement(network))
	return d
}

// Verify reports whether d.Portal signed d.
func (d *Enroller) Verify(network record.Hash) bool {
	return d.Portal.Verify(d.statement(network), d.Signature)
}

func (d *Enroller) statement(network record.Hash) []byte {
	return record.Statement(network, "enroller", wire.Func(d.body))
}

func (d *Enroller) body(c *wire.Codec) {
	d.Portal.Code(c)
	record.CodeAddr(c, &d.Addr)
	c.Time(&d.Time)
}

func (*Enroller) Kind() message.Kind { return message.KindEnroller }

func (d *Enroller) Code(c *wire.Codec) {
	d.body(c)
	d.Signature.Code(c)
}

// Enrollers has the latest Enroller that a member has had from each listed portal.
type Enrollers []Enroller

func (d *Enrollers) Code(c *wire.Codec) { wire.List(c, (*[]Enroller)(d), record.MaxPortals) }
