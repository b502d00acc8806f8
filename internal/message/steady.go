package message

import (
	"time"

	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// MaxSteady bounds the relays in one Steady.
const MaxSteady = 4096

// Steady is a portal's word on the relays that it is watching because clients have
// complained of them. It is Signed for one member, changes no state, and has an empty answer.
type Steady struct{ Relays []SteadyRelay }

func (*Steady) Kind() Kind           { return KindSteady }
func (s *Steady) Code(c *wire.Codec) { wire.List(c, &s.Relays, MaxSteady) }

// A SteadyRelay was last heard at Heard, and has answered every ping in good time since
// Since. Both are in the network's time. Since is the later for a relay that has just attached.
type SteadyRelay struct {
	Relay        record.Key
	Since, Heard time.Time
}

func (s *SteadyRelay) Code(c *wire.Codec) {
	s.Relay.Code(c)
	c.Time(&s.Since)
	c.Time(&s.Heard)
}
