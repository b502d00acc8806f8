package control

import (
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// MaxRevoked is more than a member takes from one operator's relays, and fits in a reply.
const MaxRevoked = 3 << 17

// AskRevoked is one member's request, Signed for another, for all the revocations of an operator's
// private links. The answer is Revoked, and is empty if its Sum would be Have.
type AskRevoked struct {
	Operator record.Key
	Have     record.Hash
}

func (*AskRevoked) Kind() message.Kind { return message.KindRevoked }

func (q *AskRevoked) Code(c *wire.Codec) {
	q.Operator.Code(c)
	q.Have.Code(c)
}

// Revoked is a list of revocations.
type Revoked []record.Hash

func (r *Revoked) Code(c *wire.Codec) { wire.List(c, (*[]record.Hash)(r), MaxRevoked) }

// Sum stands for the list.
func (r Revoked) Sum() record.Hash { return record.Sum("revoked", wire.Marshal(&r)) }
