package discover

import (
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/recipient"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

// serveReplicas answers that the region is empty, but for the first node, which is mute.
func (w *world) serveReplicas(batch *message.Batch) *message.Delivered {
	outcomes := make([]message.Outcome, len(batch.SealedRequests))
	for i, sealedRequest := range batch.SealedRequests {
		for node := 1; node < record.Replicas; node++ {
			if seed := recordtest.NodeSeed(node); seed.Signer().Key() == sealedRequest.To {
				_, replyKey, _ := recipient.Open(w.ID(), seed.Box(), batch.SealedRequest(i))
				reply := message.Answer(new(message.Found))
				reply.Time = time.Now()
				outcomes[i] = message.Outcome{Delivery: message.Answered, Reply: replyKey.Seal(reply)}
			}
		}
		if outcomes[i].Delivery != message.Answered {
			w.askedOfMute.Add(1)
		}
	}
	return recipient.Gather(batch, outcomes)
}

// Trying every gateway would mean waiting for any that is mute, which takes ten round trips in each round.
func TestOnceAMajorityHasAnsweredASilentReplicaIsNotTheGatewaysFault(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 4)
	w.client.clock.Set(time.Now())
	if result, err := w.client.Lookup(t.Context(), &wallet.Identity{Home: recordtest.Home(home)}, nil); !result.Majority {
		t.Fatalf("no majority answered: %v", err)
	}
	if asked := w.askedOfMute.Load(); asked > maxRounds {
		t.Errorf("in three rounds it was asked %d times", asked)
	}
}
