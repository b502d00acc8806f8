package tunnel_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

func (w *world) admitting(admit func(context.Context, quota.Owner, bool) bool) *tunnelserver.Server {
	s := must(tunnelserver.New(tunnelserver.Config{Admit: admit, Key: w.operator}))
	w.t.Cleanup(s.Close)
	return s
}

// Anything else would be taken for a block, and cost the client a voucher.
func TestAnOverloadedPortalSaysSo(t *testing.T) {
	w := newWorld(t)
	server := w.admitting(func(context.Context, quota.Owner, bool) bool { return false })
	route, _ := w.relay(server, nil)
	if _, err := tunnel.Dial(w.ctx, dialer, route, nil); !errors.Is(err, tunnel.ErrRelayFull) {
		t.Errorf("got %v, want to be told that there is no room", err)
	}
}

// So would a long wait for a turn.
func TestAPortalWhoseQueueStandsStillSaysSo(t *testing.T) {
	w := newWorld(t)
	server := w.admitting(func(ctx context.Context, _ quota.Owner, _ bool) bool {
		<-ctx.Done()
		return false
	})
	route, _ := w.relay(server, nil)
	ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
	defer cancel()
	if _, err := tunnel.Dial(ctx, dialer, route, nil); !errors.Is(err, tunnel.ErrRelayFull) {
		t.Errorf("got %v, want to be told that there is no room", err)
	}
}

// queuedListener accepts streams whose first flight was one byte.
type queuedListener struct {
	net.Listener
	conns chan net.Conn
	done  <-chan struct{}
}

func (queuedListener) Close() error { return nil }

func (l queuedListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return &withFirstFlight{conn, io.MultiReader(bytes.NewReader([]byte{1}), conn)}, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

func TestARelaySparesAnOverloadedPortalForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ln := queuedListener{conns: make(chan net.Conn), done: t.Context().Done()}
		var forwarded atomic.Int32
		go tunnel.ServeRelay(t.Context(), ln, tunnel.RelayConfig{Forward: func(_ context.Context, conn net.Conn) {
			forwarded.Add(1)
			conn.Write([]byte{tunnel.NoRoom})
		}})
		for i, step := range []struct {
			after     time.Duration
			forwarded int32
		}{{0, 1}, {tunnel.HoldOff / 2, 1}, {8 * tunnel.HoldOff, 2}} {
			time.Sleep(step.after)
			near, far := net.Pipe()
			ln.conns <- far
			answer, _ := io.ReadAll(near)
			if !bytes.Equal(answer, []byte{tunnel.NoRoom}) || forwarded.Load() != step.forwarded {
				t.Errorf("connection %d got %v, with %d forwarded", i, answer, forwarded.Load())
			}
		}
	})
}

type withFirstFlight struct {
	net.Conn
	in io.Reader
}

func (c *withFirstFlight) Read(p []byte) (int, error) { return c.in.Read(p) }
