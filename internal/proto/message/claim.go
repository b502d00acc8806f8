package message

import (
	"time"

	"example.com/hopscotch/internal/proto/wire"
)

// A Claim asks a gateway for the reply to a request that it has parked. It is random, and good once.
type Claim [16]byte

func (*Claim) Kind() Kind           { return KindClaim }
func (m *Claim) Code(c *wire.Codec) { c.Fixed(m[:]) }

// maxParkedReply is more than Parked takes when it is encoded.
const maxParkedReply = 128

// Parked returns the reply of a gateway that goes on with a request, but needs its connection. To a client that cannot claim, it says "busy".
func Parked(claim Claim) Reply {
	reply := Later(time.Second, "parked")
	reply.Body = claim[:]
	return reply
}

// ClaimIn returns the claim in a gateway's encoded reply, if that is from Parked, or else nil.
func ClaimIn(encoded []byte) *Claim {
	var r Reply
	if len(encoded) > maxParkedReply || wire.Unmarshal(encoded, &r) != nil || r.Status != Retry || len(r.Body) != len(Claim{}) {
		return nil
	}
	return new(Claim(r.Body))
}
