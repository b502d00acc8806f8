package uplink

import (
	"context"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/wire"
)

// Punch comes from the portal: a Ring, answered by a Rung.
const Punch Purpose = 18

// A Ring brings a call to a relay behind NAT.
type Ring struct {
	Sealed message.SealedCall
	Port   uint16  // from which the relay's beacons come
	Own    bool    // the portal itself is the caller
	Tag    [8]byte // a punch.Tag
}

func (r *Ring) Code(c *wire.Codec) {
	c.Fixed(r.Sealed[:])
	c.U16(&r.Port)
	c.Bool(&r.Own)
	if c.More() {
		c.Fixed(r.Tag[:])
	}
}

// Rung is the relay's answer.
type Rung struct {
	Receipt message.Receipt
	Blind   bool // the caller hears no STUN server, and may have the receipt only if the portal does
	Crowded bool // there is no hole to spare for that tag, and so no receipt
}

func (r *Rung) Code(c *wire.Codec) {
	r.Receipt.Code(c)
	c.Bool(&r.Blind)
	if c.More() {
		c.Bool(&r.Crowded)
	}
}

// Ring sends a Ring, and returns the relay's answer.
func (u *Uplink) Ring(ctx context.Context, ring *Ring) (rung Rung, err error) {
	stream, err := u.open(ctx, []byte{byte(Punch)})
	if err != nil {
		return rung, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	if err = Send(stream, ring); err == nil {
		err = Receive(stream, &rung, MaxHello) // Call would let a relay send far more.
	}
	return rung, err
}
