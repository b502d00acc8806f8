package gatewayhttp

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// freezing sends nothing once it has carried 16 KB.
type freezing struct {
	net.Conn
	carried *line.Progress
}

func (c freezing) Write(p []byte) (int, error) {
	if received, sent := c.carried.Bytes(); received+sent+int64(len(p)) > 16_000 {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAConnectionToAFrontIsLeftBeforeItFreezes(t *testing.T) {
	for name, c := range map[string]struct {
		told          bool
		callers, lost int32
	}{"once the client is told": {true, 5, 0}, "once one has frozen": {false, 1, 1}} {
		t.Run(name, func(t *testing.T) {
			fakeclock.Run(t, func(t *testing.T) {
				l, e := newCensoredLine(t, "", "a.abroad"), new(Experience)
				e.SetFreezes(c.told)
				client := NewCensored(l.fronts[0], func(ctx context.Context, addr string) (net.Conn, error) {
					carried := new(line.Progress)
					conn, err := carried.Dialer(l.dial)(ctx, addr)
					return freezing{conn, carried}, err
				}, e)
				defer client.Close()
				var lost atomic.Int32
				var callers sync.WaitGroup
				for range c.callers {
					callers.Go(func() {
						for range 10 {
							if _, err := client.Post(t.Context(), make([]byte, 3000), 0); err != nil {
								lost.Add(1)
							}
						}
					})
				}
				if callers.Wait(); lost.Load() > c.lost {
					t.Errorf("%d requests were lost", lost.Load())
				}
			})
		})
	}
}

type closeCounted struct {
	net.Conn
	closed func()
}

func (c closeCounted) Close() error {
	c.closed()
	return c.Conn.Close()
}

func TestAConnectionThatHasBeenLeftIsClosed(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		var open atomic.Int32
		l := newCensoredLine(t, "", "a.abroad")
		client := New(l.fronts[0], func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := l.dial(ctx, addr)
			open.Add(1)
			return closeCounted{conn, sync.OnceFunc(func() { open.Add(-1) })}, err
		})
		defer client.Close()
		client.SetFreezes(true)
		for range 10 {
			if _, err := client.Post(t.Context(), make([]byte, 3000), 0); err != nil {
				t.Fatal(err)
			}
		}
		if time.Sleep(time.Second); open.Load() > 1 {
			t.Errorf("%d connections are open", open.Load())
		}
	})
}
