package discover

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// A stallingTunnel still seems to be up after its portal has stopped.
type stallingTunnel struct {
	openTunnel
	dial    line.Dialer
	stalled atomic.Bool
}

func (t *stallingTunnel) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := t.dial(ctx, addr)
	return stallingConn{conn, &t.stalled}, err
}

type stallingConn struct {
	net.Conn
	stalled *atomic.Bool
}

func (c stallingConn) Write(b []byte) (int, error) {
	if c.stalled.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func TestALongRoundWaitsNoLongerInAStalledTunnel(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w, id := newWorldInMemory(t, 4, 2), &wallet.Identity{Home: recordtest.Home(home)}
		tunnel := &stallingTunnel{dial: w.client.Line().Dial}
		w.client.gateways.tunnel = tunnel
		w.client.clock.Set(time.Now())
		w.client.Lookup(t.Context(), id, nil)
		w.client.farReplicas.Store(true)
		tunnel.stalled.Store(true)
		began := time.Now()
		if r, err := w.client.Lookup(t.Context(), id, nil); !r.Majority || time.Since(began) > 15*time.Second {
			t.Errorf("it took %v: %v", time.Since(began), err)
		}
		t.Log(time.Since(began))
	})
}
