package control

import (
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// AskCountersign asks a member for the agreed fronts. The answer is a record.Countersigned with its own vote, or empty if that is the one held.
type AskCountersign struct {
	Held  record.Hash
	Offer *record.Fronts // a proposal, to be decided first
}

func (*AskCountersign) Kind() message.Kind { return message.KindCountersign }

func (a *AskCountersign) Code(c *wire.Codec) {
	a.Held.Code(c)
	wire.Option(c, &a.Offer)
}
