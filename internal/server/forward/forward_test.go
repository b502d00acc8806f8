package forward_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/server/forward"
	"example.com/hopscotch/internal/varnia/standin"
)

func TestDeliver(t *testing.T) {
	o := standin.NewOverlay(t, 1, time.Hour, time.Minute)
	// The epoch that is asked for tells the server how to behave.
	const prompt, silent, oversized = 0, 1, 2
	o.StartCouncil(func(ctx context.Context, _ netip.AddrPort, req *message.RawRequest) message.Reply {
		var q control.AskDirectory
		switch req.Decode(&q); q.Epoch {
		case silent:
			<-ctx.Done()
		case oversized:
			return message.Reply{Body: make([]byte, message.MaxSealedRequestReply)}
		}
		return message.Answer(nil)
	})
	member := o.Client.Council()[0]
	o.Eventually("the member", func() bool { return o.Client.Ping(t.Context(), member.Addr) == nil })
	f := forward.New(o.Network, o.Table, o.Client.Pool, 1)
	statuses := map[uint32]message.Delivery{prompt: message.Answered, silent: message.Late, oversized: message.Unreachable}

	for name, test := range map[string]struct {
		batch message.Batch
		asks  []uint32
	}{
		"enough answers":      {message.Batch{Want: 2}, []uint32{prompt, silent, prompt}},
		"the deadline":        {message.Batch{Want: 1, Deadline: 50 * time.Millisecond}, []uint32{silent}},
		"all have an outcome": {message.Batch{Want: 1, Linger: time.Hour}, []uint32{prompt, oversized, prompt}},
	} {
		for _, ask := range test.asks {
			sealedRequest, _, _ := message.Seal(o.Network.ID(), member.Box, &control.AskDirectory{Epoch: ask})
			test.batch.SealedRequests = append(test.batch.SealedRequests, message.Addressed{To: member.Key, SealedRequest: sealedRequest})
		}
		start := time.Now()
		for i, got := range f.Deliver(t.Context(), &test.batch).Outcomes {
			if want := statuses[test.asks[i]]; got.Delivery != want {
				t.Errorf("%s: sealed request %d has delivery status %d, want %d", name, i, got.Delivery, want)
			}
		}
		if time.Since(start) >= message.MaxDeadline {
			t.Errorf("%s: it waited for the longest deadline", name)
		}
	}
}
