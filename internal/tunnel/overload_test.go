package tunnel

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
)

// Anything else would be taken for a block, and cost the client a voucher.
func TestAnOverloadedPortalSaysSo(t *testing.T) {
	w := newWorld(t)
	w.server.cfg.Admit = func(context.Context, quota.Owner, bool) bool { return false }
	route, _ := w.relay(w.server, nil)
	if _, err := Dial(w.ctx, dialer, route, nil); !errors.Is(err, ErrRelayFull) {
		t.Errorf("got %v, want to be told that there is no room", err)
	}
}

// So would a long wait for a turn.
func TestAPortalWhoseQueueStandsStillSaysSo(t *testing.T) {
	w := newWorld(t)
	w.server.cfg.Admit = func(ctx context.Context, _ quota.Owner, _ bool) bool {
		<-ctx.Done()
		return false
	}
	route, _ := w.relay(w.server, nil)
	ctx, cancel := context.WithTimeout(w.ctx, helloTimeout/2)
	defer cancel()
	if _, err := Dial(ctx, dialer, route, nil); !errors.Is(err, ErrRelayFull) {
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
		return &relayed{Conn: conn, in: io.MultiReader(bytes.NewReader([]byte{1}), conn), busyUntil: new(atomic.Pointer[time.Time])}, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

func TestARelaySparesAnOverloadedPortalForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ln := queuedListener{conns: make(chan net.Conn), done: t.Context().Done()}
		var forwarded atomic.Int32
		go ServeRelay(t.Context(), ln, RelayConfig{Forward: func(_ context.Context, carrier net.Conn) {
			forwarded.Add(1)
			sayNoRoom(carrier)
		}})
		for i, step := range []struct {
			after     time.Duration
			forwarded int32
		}{{0, 1}, {holdOff / 2, 1}, {8 * holdOff, 2}} {
			time.Sleep(step.after)
			near, far := net.Pipe()
			ln.conns <- far
			answer, _ := io.ReadAll(near)
			if !bytes.Equal(answer, []byte{noRoom}) || forwarded.Load() != step.forwarded {
				t.Errorf("carrier %d got %v, with %d forwarded", i, answer, forwarded.Load())
			}
		}
	})
}
