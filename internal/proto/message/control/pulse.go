package control

import (
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A portal that the council may not be hearing sends each gateway a Pulse at PulseEvery, which that remembers for PulseLife.
const PulseEvery, PulseLife = time.Second, 3500 * time.Millisecond

// A Pulse tells a gateway that the portal which signed it is running, and asks about some others. The answer is Pulses.
type Pulse struct{ Doubted Pulses }

func (*Pulse) Kind() message.Kind   { return message.KindPulse }
func (p *Pulse) Code(c *wire.Codec) { p.Doubted.Code(c) }

// Pulses lists portals. In an answer, they are those of the doubted from which a gateway has lately had one.
type Pulses []record.Key

func (p *Pulses) Code(c *wire.Codec) { wire.List(c, (*[]record.Key)(p), record.MaxPortals) }
