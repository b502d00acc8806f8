package connect_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestNetworkChangedEndsAPuzzlesWaitForAGateway(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		var online atomic.Bool
		s, err := connect.New(connect.Config{Network: w.council.Network, Store: new(disk), Host: &host.Host{
			DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
				if !online.Load() {
					return nil, errors.New("network is unreachable")
				}
				return w.host.Dial(ctx, addr)
			},
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		go s.Connect(t.Context())
		var waiting connect.Status
		for ; waiting.Phase != machine.Waiting || time.Until(waiting.RetryAt) < 7*time.Second; waiting = s.Status() {
			time.Sleep(10 * time.Millisecond)
		}
		online.Store(true)
		s.NetworkChanged()
		w.eventually("it stops waiting", func() bool { return s.Status().RetryAt != waiting.RetryAt })
		if !time.Now().Before(waiting.RetryAt) {
			t.Error("it waited to the end")
		}
		w.dial(s)
	})
}

func TestTheStatusSaysHowLongTheNextPuzzleWouldTake(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		const hash = 500 * time.Millisecond
		w, d := newWorld(t), new(disk)
		s := w.openConfig(connect.Config{Network: w.council.Network, Pace: func(ctx context.Context) error {
			host.Sleep(ctx, hash)
			return nil
		}}, d, 0)
		if got := s.Status().PuzzleNext; got != 0 {
			t.Errorf("before any puzzle it expects %v", got)
		}
		w.dial(s)
		s.Close()
		want := hash * puzzle.Searches * time.Duration(w.council.Params().ClientEffort)
		if got := w.open(d, 0).Status().PuzzleNext; got < want*3/4 || got > want*5/4 {
			t.Errorf("after a restart it expects %v, and a puzzle takes %v", got, want)
		}
	})
}
