package wallet

import (
	"time"

	"example.com/hopscotch/internal/proto/wire"
)

// readRestOfFormat1 passes over the relay of the home before, which is no longer dialled.
func (p *Paths) readRestOfFormat1(c *wire.Codec) {
	wire.Option(c, new(*Relay))
	c.Time(new(time.Time))
	p.Failures.Code(c)
}
