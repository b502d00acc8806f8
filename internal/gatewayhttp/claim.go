package gatewayhttp

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/wire"
)

// claimAfter is the longest pause before a claim, and so the most by which parking delays a reply.
const claimAfter = 400 * time.Millisecond

// Claiming sends a request to a gateway, which may take so long over it. If the gateway parks the
// request, it claims the reply until that comes. Once the time is up it returns what came last, which asks for a retry.
func Claiming(ctx context.Context, body []byte, work time.Duration, send func(body []byte, work time.Duration) ([]byte, error)) ([]byte, error) {
	reply, err := send(body, work)
	var end time.Time
	for claim := message.ClaimIn(reply); claim != nil; {
		if end.IsZero() {
			end = time.Now().Add(work) // The connection may have taken long, and the gateway's time began after that.
		}
		if time.Now().After(end) {
			break
		}
		if !host.Sleep(ctx, claimAfter-rand.N(claimAfter/2)) {
			return nil, ctx.Err()
		}
		reply, err = send(wire.Marshal(message.Encode(claim)), max(time.Until(end), 0))
		if !errors.As(err, new(*BusyError)) { // Otherwise the claim has not reached the parked request, and is still good.
			claim = message.ClaimIn(reply)
		}
	}
	return reply, err
}
