package connect_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

func (w *world) runner() *discover.Client {
	h := w.host
	c := discover.New(discover.Config{Host: h, Clock: h.NewClock(), Network: w.council.Network})
	w.t.Cleanup(c.Close)
	return c
}

// An ended context is one that has ended without anyone having been woken yet.
type ended struct{ context.Context }

func (ended) Err() error { return context.Canceled }

func TestAnInterruptedPollIsNoSuccess(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		w.with(func() {
			w.member = func(uint16, *message.RawRequest, message.Reply) message.Reply { return message.Later(time.Second, "") }
		})
		if w.runner().Vouch(ended{w.context()}, &record.Voucher{Effort: 1}, nil) == nil {
			t.Fatal("a voucher with no signatures passed for a good one")
		}
	})
}

func TestAGatewayCannotSendAClientAway(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		r := w.runner()
		if _, err := r.Shard(w.context(), worldEpoch, home(1).Secret); err != nil {
			t.Fatal(err)
		}
		w.with(func() {
			w.gateway = func(int, []byte) []byte {
				busy := slices.Repeat([]message.Outcome{{Delivery: message.Busy, RetryAfter: time.Hour}}, record.Replicas)
				return wire.Marshal(new(message.Answer(&message.Delivered{Outcomes: busy})))
			}
		})
		_, looking := r.Lookup(w.context(), &wallet.Identity{Home: home(1)}, nil)
		for _, err := range []error{looking, r.Vouch(w.context(), new(record.Voucher), nil)} {
			if retry, ok := errors.AsType[*discover.RetryError](err); !ok || retry.After > 5*time.Second {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestRestartingPortalsAreNoBlock(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		s := w.open(new(disk), 0)
		for range 5 {
			w.dial(s)
			w.startPortal()
			for ctx := w.context(); w.portal.Load().Sessions() == 0 && ctx.Err() == nil; {
				time.Sleep(time.Millisecond)
			}
		}
		w.dial(s)
		w.wantHomes(1)
	})
}

func TestAPuzzleWhoseChallengeWentStaleIsGivenUp(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		var stale record.Key // of the first puzzle, which took too long
		w.with(func() {
			w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
				var q message.Vouch
				if req.Kind != message.KindVouch || req.Decode(&q) != nil {
					return reply
				}
				if stale = cmp.Or(stale, q.Voucher.Key); q.Voucher.Key == stale {
					return message.Decline(message.WrongEpoch, "")
				}
				return reply
			}
		})
		w.dial(w.open(new(disk), 0))
	})
}
