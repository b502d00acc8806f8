package record

import (
	"time"

	"example.com/hopscotch/internal/proto/wire"
)

// A Notice tells a region's replicas that the council has put a grant's relay in service, or taken it out. Grants are
// signed days ahead and cannot be recalled, so without the council nobody else could say that one is out of date.
// The grant's operator signs it. One that has only been decoded is unverified.
type Notice struct {
	Grant        Grant
	Endorsements []Vote
	Serving      bool
	Since        time.Time // of two for one seat and term, the later counts
	Signature    Signature
}

// noticeMark stands where a registration has its version, since the two travel in the same messages.
const noticeMark = 0xff

// IsNotice reports whether raw is meant for a Notice, and not a Registration.
func IsNotice(raw []byte) bool { return len(raw) > 0 && raw[0] == noticeMark }

func (n *Notice) body(c *wire.Codec) {
	mark := uint8(noticeMark)
	if c.U8(&mark); mark != noticeMark {
		c.Fail("not a notice")
	}
	n.Grant.Code(c)
	wire.List(c, &n.Endorsements, MaxMembers)
	c.Bool(&n.Serving)
	c.Time(&n.Since)
}

func (n *Notice) Code(c *wire.Codec) {
	n.body(c)
	n.Signature.Code(c)
}

// Sign signs n as its grant's operator, and returns its encoding.
func (n *Notice) Sign(network Hash, operator Signer) []byte {
	n.Signature = operator.Sign(Statement(network, "notice", wire.Func(n.body)))
	return wire.Marshal(n)
}

// Verify checks the operator's signature and the council's. A private relay is never replaced, and so has no notices.
func (n *Notice) Verify(network *Network) error {
	if n.Grant.Private() || !n.Grant.Operator.Verify(Statement(network.id, "notice", wire.Func(n.body)), n.Signature) {
		return ErrForged
	}
	return n.Grant.Verify(network, n.Endorsements)
}
