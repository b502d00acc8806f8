package connect_test

import (
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

// turnedAway starts a client of home 1, and waits until it says that it is refused.
func (w *world) turnedAway() *connect.Client {
	w.outOfService.Store(1)
	s, ctx := w.open(new(disk), 0), w.context()
	go s.Connect(ctx)
	for !strings.Contains(s.Status().Reason, "not in service") {
		if time.Sleep(time.Millisecond); ctx.Err() != nil {
			w.t.Fatalf("its status is %+v", s.Status())
		}
	}
	return s
}

func TestBeingTurnedAwayCostsNoVoucher(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		s := w.turnedAway()
		time.Sleep(6 * time.Second) // twice what it gives a relay that is silent
		w.outOfService.Store(0)
		w.dial(s)
		w.wantHomes(1)
	})
}

// A newcomer's voucher could buy the same home again.
func TestAClientTurnedAwayForEverNamesTheHomeThatItLeaves(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.unservedFor(nearlyDoubted)
		w.with(func() {
			w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
				var r message.HomeRequest
				if req.Kind == message.KindHome && req.Decode(&r) == nil && w.homes[r.Identity] == 2 && r.From == nil {
					t.Error("it came as a newcomer")
				}
				return reply
			}
		})
		w.outOfService.Store(1)
		w.dial(w.open(d, 0))
		w.wantHomes(2)
	})
}
