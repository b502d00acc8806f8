package discover

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"example.com/hopscotch/internal/proto/message"
)

// A countingTunnel is up, and leads nowhere.
type countingTunnel struct {
	openTunnel
	dials atomic.Int32
}

func (t *countingTunnel) Dial(context.Context, string) (net.Conn, error) {
	t.dials.Add(1)
	return nil, net.ErrClosed
}

func TestACallNeverGoesThroughTheRelayThatItIsFor(t *testing.T) {
	t.Parallel()
	w, tunnel := newWorld(t, 4, 7), new(countingTunnel)
	w.connectedBy(t, tunnel)
	w.client.Call(t.Context(), new(message.Call), func(message.Receipt) bool { return false }, 1)
	if n := tunnel.dials.Load(); n > 0 {
		t.Errorf("it tried the tunnel %d times", n)
	}
}
