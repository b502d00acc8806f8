package discover

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
)

// An openTunnel reaches every gateway, unless it refuses.
type openTunnel struct{ refuses atomic.Bool }

func (t *openTunnel) Up() bool { return true }

func (t *openTunnel) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if t.refuses.Load() {
		return nil, net.ErrClosed
	}
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

// connected gives the world a client that has a tunnel, and counts its direct dials.
func (w *world) connected(t *testing.T) (tunnel *openTunnel, direct *atomic.Int32) {
	tunnel, direct = new(openTunnel), new(atomic.Int32)
	h := &host.Host{DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
		direct.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}
	w.client = New(Config{Host: h, Clock: h.NewClock(), Tunnel: tunnel, Network: w.Network})
	t.Cleanup(w.client.Close)
	return tunnel, direct
}

func TestBugAConnectedClientShowsItsAddressWhileTheCouncilIsDown(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 7)
	w.tamper = func(_ int, outcomes []message.Outcome) { clear(outcomes) }
	_, direct := w.connected(t)
	guards := w.client.Guards()
	for range 3 {
		if w.client.askTime(t.Context()) {
			t.Fatal("the council answered")
		}
		if now := w.client.Guards(); !slices.Equal(now, guards) {
			t.Error("its next start will show its address to other gateways")
		}
	}
	if n := direct.Load(); n > 0 {
		t.Errorf("it dialled %d gateways directly", n)
	}
}

func TestATunnelThatReachesNoGatewayStopsNoRequest(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 7)
	tunnel, _ := w.connected(t)
	tunnel.refuses.Store(true)
	if _, err := w.client.Header(t.Context(), 0); err != nil {
		t.Error(err)
	}
}
