package control

import (
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// MaxCalls bounds the calls, or the receipts, in one message.
const MaxCalls = 2048

// Collect is a portal's request to a gateway, and must be [Signed]. Without receipts it
// waits for calls to its operator, and is answered by [Calls]. With any it is answered at once, by none.
type Collect struct {
	Gateway  record.Key // as the roster lists it, so that another cannot replay the request there
	After    uint64     // the Last of the previous answer
	Receipts []NumberedReceipt
}

func (*Collect) Kind() message.Kind { return message.KindCollect }

func (m *Collect) Code(c *wire.Codec) {
	m.Gateway.Code(c)
	c.U64(&m.After)
	wire.List(c, &m.Receipts, MaxCalls)
}

// Calls are those that wait at a gateway, up to some number.
type Calls struct {
	Last    uint64
	Waiting []NumberedCall
}

func (m *Calls) Code(c *wire.Codec) {
	c.U64(&m.Last)
	wire.List(c, &m.Waiting, MaxCalls)
	for i := 0; i < len(m.Waiting) && c.More(); i++ {
		c.Bytes(&m.Waiting[i].Call.Pass, message.MaxShownPass)
	}
}

// A NumberedCall has the number that its gateway gave it.
type NumberedCall struct {
	Number uint64
	Call   message.Call
}

func (m *NumberedCall) Code(c *wire.Codec) {
	c.U64(&m.Number)
	m.Call.CodeHead(c)
}

// A NumberedReceipt answers the call that has its number.
type NumberedReceipt struct {
	Number  uint64
	Receipt message.Receipt
}

func (m *NumberedReceipt) Code(c *wire.Codec) {
	c.U64(&m.Number)
	m.Receipt.Code(c)
}
