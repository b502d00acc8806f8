package uplink

import (
	"context"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/wire"
)

// Punch comes from the portal: a Ring, answered by a message.Receipt.
const Punch Purpose = 18

// A Ring brings a call to a relay behind NAT.
type Ring struct {
	Sealed message.SealedCall
	Port   uint16 // from which the relay's beacons come
	Own    bool   // the portal itself is the caller
}

func (r *Ring) Code(c *wire.Codec) {
	c.Fixed(r.Sealed[:])
	c.U16(&r.Port)
	c.Bool(&r.Own)
}

// Ring sends one, and returns the relay's answer.
func (u *Uplink) Ring(ctx context.Context, ring *Ring) (receipt message.Receipt, err error) {
	stream, err := u.open(ctx, []byte{byte(Punch)})
	if err != nil {
		return receipt, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	if err = Send(stream, ring); err == nil {
		err = Receive(stream, &receipt, MaxHello) // Call would let a relay send far more.
	}
	return receipt, err
}
