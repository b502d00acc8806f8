package relay

import (
	"context"

	"example.com/hopscotch/internal/limit/admission"
	"example.com/hopscotch/internal/limit/quota"
)

// handshakeBurst is how many handshakes may begin together when downloads fill the processors.
const handshakeBurst = 4

// newHandshakeQueue returns a [carrier.ListenConfig.AwaitProcessor] that lets handshakes in progress end before more begin, and
// begins the newest first. A relay that began them all would finish none of a crowd's before their senders had given up and sent more.
func newHandshakeQueue() func(context.Context, quota.Owner) bool {
	gate := &admission.Gate{Burst: handshakeBurst}
	return func(ctx context.Context, owner quota.Owner) bool {
		return gate.Admit(ctx, admission.Priority{Known: true, Owner: owner})
	}
}
