package message

import (
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/wire"
)

// AskCouncilKeys asks a member for the CouncilKeys. It does not say who asks.
type AskCouncilKeys struct{}

func (*AskCouncilKeys) Kind() Kind       { return KindCouncilKeys }
func (*AskCouncilKeys) Code(*wire.Codec) {}

// CouncilKeys are those to which contacts are sealed. They differ while the council is changing its keys.
type CouncilKeys struct{ Present, Newest bls.Key }

func (k *CouncilKeys) Code(c *wire.Codec) {
	k.Present.Code(c)
	k.Newest.Code(c)
}

// AskHomeKey asks for an identity's Decision under one of the CouncilKeys. Nothing goes into the ledger.
type AskHomeKey struct {
	Council bls.Key
	CheckIn HomeRequest
}

func (*AskHomeKey) Kind() Kind { return KindHomeKey }

func (q *AskHomeKey) Code(c *wire.Codec) {
	q.Council.Code(c)
	if q.CheckIn.Code(c); q.CheckIn.Voucher != nil {
		c.Fail("a check-in has no voucher")
	}
}
