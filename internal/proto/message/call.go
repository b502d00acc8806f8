package message

import (
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A Call asks a relay behind NAT to let its sender in. Package punch makes and opens them.
// A gateway shows it to the operator's portals, and answers with a [Receipt] if one of them brings that.
type Call struct {
	Operator record.Key
	Bucket   uint8    // narrows a portal's search for the relay, and is too short to name one
	Proof    [16]byte // that the sender has the relay's secret
	Sealed   SealedCall
	Pass     []byte // empty unless the call has been refused without: see pass.ShownIn
}

// MaxShownPass fits one that every member has signed.
const MaxShownPass = 1280

func (*Call) Kind() Kind { return KindCall }

func (m *Call) Code(c *wire.Codec) {
	if m.CodeHead(c); len(m.Pass) > 0 || c.Reading() && c.More() {
		c.Bytes(&m.Pass, MaxShownPass)
	}
}

// CodeHead codes all but the pass.
func (m *Call) CodeHead(c *wire.Codec) {
	m.Operator.Code(c)
	c.U8(&m.Bucket)
	c.Fixed(m.Proof[:])
	c.Fixed(m.Sealed[:])
}

// A SealedCall holds an ID, a timestamp and the caller's address, which only the relay can read.
type SealedCall [record.EncapsulationSize + 8 + 8 + 18 + 16]byte

// A Receipt is a relay's word that it has opened a hole for one call, or a portal's that there is none to spare.
type Receipt struct {
	Port  uint16 // on the outside of its NAT; masked, so that only the caller can read it
	Proof [16]byte
}

func (m *Receipt) Code(c *wire.Codec) {
	c.U16(&m.Port)
	c.Fixed(m.Proof[:])
}
