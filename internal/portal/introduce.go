package portal

// Nothing in the roster proves a portal's operator, and a handshake shows only that the operator's key is somewhere
// behind an address, which may be a forwarder's. So an uplink between portals counts only after an introduction.

import (
	"context"
	"net"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
)

// An introduction is answered by the enrollers that the other portal knows, with its own last.
type introduction struct {
	control.Enroller
	to       record.Key       // the portal that it is meant for; zero if the sender does not say
	operator record.Signature // of the sender's ownership
}

func (i *introduction) Code(c *wire.Codec) {
	if i.Enroller.Code(c); c.More() {
		i.to.Code(c)
		i.operator.Code(c)
	}
}

// ownership is what an operator signs to say that a portal is its own.
func (p *portal) ownership(portal record.Key) []byte {
	return record.Statement(p.Network.ID(), "own portal", &portal)
}

// introduce tells a peer where this portal's enroller is, and learns those that it knows.
// It returns that of the portal which answered, or zero.
func (p *portal) introduce(ctx context.Context, t *uplink.Uplink, to record.Key) (answerer control.Enroller) {
	var enrollers control.Enrollers
	own := &introduction{*p.ownEnroller(), to, p.Operator.Signer().Sign(p.ownership(p.signer.Key()))}
	if t.Call(ctx, uplink.Introduce, own, &enrollers) != nil || len(enrollers) == 0 {
		return answerer
	}
	p.learnEnrollers(ctx, enrollers...)
	return enrollers[len(enrollers)-1]
}

// serveIntroduction makes t the uplink from a peer, unless that was led here from another portal's address.
func (p *portal) serveIntroduction(ctx context.Context, from *peer, t *uplink.Uplink, stream net.Conn) {
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	var i introduction
	if uplink.Receive(stream, &i, uplink.MaxHello) != nil || i.to != (record.Key{}) && i.to != p.signer.Key() {
		return
	}
	if p.operatorKey.Verify(p.ownership(from.key), i.operator) {
		from.sibling.Store(true)
	}
	if from.arriving.CompareAndSwap(t, nil) {
		replaceUplink(&from.from, t)
	}
	p.learnEnrollers(ctx, i.Enroller)
	uplink.Send(stream, new(append(p.peersEnrollers(), *p.ownEnroller())))
}
