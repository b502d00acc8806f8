package tunnel_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/tunnel"
)

// A garbledSocket's datagrams still arrive, but bring the stream no further, as with repeats or parts of a packet.
type garbledSocket struct {
	net.Conn
	garbled *atomic.Bool
}

func (s garbledSocket) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if s.garbled.Load() {
		clear(p[:n])
	}
	return n, err
}

// At a relay's cap such datagrams take long enough to make an answer late.
func TestBugDatagramsThatArriveCountAsSilence(t *testing.T) {
	w := newWorld(t)
	w.kind = kinds.UDP
	route, _ := w.relay(w.server, nil)
	d, garbled := dialer, new(atomic.Bool)
	d.Sockets.DialUDP = func(ctx context.Context, addr string) (net.Conn, error) {
		socket, err := dialer.Sockets.DialUDP(ctx, addr)
		return garbledSocket{socket, garbled}, err
	}
	conn := must(tunnel.Dial(w.ctx, d, route, nil))
	garbled.Store(true)
	since := time.Now()
	client := tunnel.Over(conn)
	defer client.Close()
	must(client.Open(w.ctx, w.echo)).Write(random(4 << 10))
	w.eventually("the relay is heard", func() bool { return conn.Heard().After(since) })
}
