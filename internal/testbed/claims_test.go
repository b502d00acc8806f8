package testbed_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// The council carries the move out, and then the gateway has no reply for the claim. That is what a
// client sees if the gateway has restarted, or if its front has stolen the claim or played it twice.
func TestAMoveWhoseClaimsAreLostIsPaidForOnce(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var loses, moved atomic.Bool
	wrap := func(_ int, cfg *gateway.Config) {
		cfg.Wrap = func(honest gateway.Answerer) gateway.Answerer {
			return func(ctx context.Context, req *message.RawRequest) message.Reply {
				var b message.Batch
				if !loses.Load() || req.Kind != message.KindBatch || req.Decode(&b) != nil {
					return honest(ctx, req)
				}
				reply := honest(ctx, req)
				if ticket.KindOf(b.SealedRequest(0)) == message.KindShortMove {
					moved.Store(true)
				}
				if moved.Load() {
					return message.Parked(message.Claim{1})
				}
				return reply
			}
		}
	}
	testbed.Run(t, testbed.Plan{Gateway: wrap}, func(w *testbed.World) {
		p := w.People[0]
		p.AwaitRelay(time.Minute)
		awaitArmed(w, p)
		paid := p.Paid()
		loses.Store(true)
		w.Block(p.Relay())
		w.Await("the council has had a move", time.Minute, moved.Load)
		time.Sleep(45 * time.Second)
		loses.Store(false)
		p.AwaitRelay(time.Minute)
		time.Sleep(time.Minute)
		if p.Paid() != paid+1 {
			t.Errorf("%s paid %d times", p, p.Paid()-paid)
		}
	})
}
