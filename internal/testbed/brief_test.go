package testbed_test

import (
	"context"
	"sync/atomic"
	"testing"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// To the client, it is the same whether a gateway spoils the whole answers, or the members that were to give them are hostile.
func TestMostAnswersToAMoveAreBriefAndWholeOnesThatAreSpoiltCostOneRound(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, spoils := range []bool{false, true} {
		var rounds, brief atomic.Int64
		wrap := func(honest gateway.Answerer) gateway.Answerer {
			return func(ctx context.Context, req *message.RawRequest) message.Reply {
				var b message.Batch
				reply, d := honest(ctx, req), new(message.Delivered)
				if req.Kind != message.KindBatch || req.Decode(&b) != nil || ticket.KindOf(b.SealedRequest(0)) != message.KindShortMove || reply.Decode(d) != nil {
					return reply
				}
				rounds.Add(1)
				some := int64(0)
				for i, o := range d.Outcomes {
					if _, payload := message.SplitReply(d.Reply(i)); o.Delivery == message.Answered && len(payload) == 0 {
						some++
					}
				}
				brief.Add(some)
				for _, payload := range d.SharedPayloads {
					if spoils && some > 0 && len(payload) > 0 {
						payload[0]++
					}
				}
				return message.Answer(d)
			}
		}
		testbed.Run(t, testbed.Plan{Members: 7, Gateway: func(_ int, cfg *gateway.Config) { cfg.Wrap = wrap }}, func(w *testbed.World) {
			p := w.People[0]
			awaitArmed(w, p)
			w.Block(p.Relay())
			w.Await("the move is saved", armingTime, func() bool { return p.Paid() > 0 })
			p.AwaitRelay(armingTime)
			if want := map[bool]int64{false: 1, true: 2}[spoils]; rounds.Load() != want || brief.Load() < 2 || brief.Load() > 4 {
				t.Errorf("the move took %d rounds, want %d, with %d brief answers", rounds.Load(), want, brief.Load())
			}
		})
	}
}
