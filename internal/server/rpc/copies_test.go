package rpc

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestCopiesOfARequestInProgressShareItsReply(t *testing.T) {
	network, box := recordtest.New(recordtest.Roster(1, time.Now())).Network, record.NewSeed().Box()
	const work = time.Second
	for name, test := range map[string]struct {
		request      message.Request
		sent, works  int
		apart        time.Duration
		firstHangsUp bool
	}{
		"as many as a client sends":      {request: new(message.Question), sent: 4, works: 1, apart: work / 10},
		"more than may wait":             {request: new(message.Question), sent: 9, works: 3, apart: work / 10},
		"once it has been answered":      {request: new(message.Question), sent: 2, works: 2, apart: 2 * work},
		"of a kind that is not shared":   {request: new(message.Ping), sent: 2, works: 2, apart: work / 10},
		"when the first sender hangs up": {request: new(message.Question), sent: 2, works: 2, apart: work / 10, firstHangsUp: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var works atomic.Int64
			handle := SealedRequests(network, box, time.Now, func(ctx context.Context, _ netip.AddrPort, _ *message.RawRequest) message.Reply {
				if works.Add(1); !host.Sleep(ctx, work) {
					return message.Later(time.Second, "cut short")
				}
				return message.Answer(nil)
			}, message.KindQuestion)
			sealed, key, _ := message.Seal(network.ID(), box.Key(), test.request)
			var senders sync.WaitGroup
			for i := range test.sent {
				senders.Go(func() {
					if i == 0 && test.firstHangsUp {
						ctx, cancel := context.WithTimeout(t.Context(), work/2)
						defer cancel()
						handle(ctx, netip.AddrPort{}, sealed)
						return
					}
					sent := time.Now()
					b, _ := handle(t.Context(), netip.AddrPort{}, sealed)
					if reply, err := key.Open(b); err != nil || reply.Status != message.OK || reply.Time.Before(sent) {
						t.Errorf("%s: copy %d, sent at %v, got %+v, %v", name, i, sent, reply, err)
					}
				})
				time.Sleep(test.apart)
			}
			if senders.Wait(); int(works.Load()) != test.works {
				t.Errorf("%s: the work was done %d times, not %d", name, works.Load(), test.works)
			}
		})
	}
}
