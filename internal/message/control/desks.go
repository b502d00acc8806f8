package control

import (
	"net/netip"
	"time"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// A Desk is a portal's signed word on where other portals can reach it. Sent
// Signed, it tells one member, and the answer is Desks. Only listed portals are answered.
type Desk struct {
	Portal    record.Key
	Addr      netip.AddrPort
	Time      time.Time
	Signature record.Signature
}

// SignDesk returns a portal's Desk.
func SignDesk(network record.Hash, portal record.Signer, addr netip.AddrPort, now time.Time) *Desk {
	d := &Desk{Portal: portal.Key(), Addr: addr, Time: now}
	d.Signature = portal.Sign(d.statement(network))
	return d
}

// Verify reports whether d.Portal signed d.
func (d *Desk) Verify(network record.Hash) bool {
	return d.Portal.Verify(d.statement(network), d.Signature)
}

func (d *Desk) statement(network record.Hash) []byte {
	return record.Statement(network, "desk", wire.Func(d.body))
}

func (d *Desk) body(c *wire.Codec) {
	d.Portal.Code(c)
	record.CodeAddr(c, &d.Addr)
	c.Time(&d.Time)
}

func (*Desk) Kind() message.Kind { return message.KindDesk }

func (d *Desk) Code(c *wire.Codec) {
	d.body(c)
	d.Signature.Code(c)
}

// Desks has the latest Desk that a member has had from each listed portal.
type Desks []Desk

func (d *Desks) Code(c *wire.Codec) { wire.List(c, (*[]Desk)(d), record.MaxPortals) }
