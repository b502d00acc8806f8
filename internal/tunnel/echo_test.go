package tunnel_test

import (
	"net"
	"sync/atomic"
	"testing"

	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// handshakeOnly hangs up when the client speaks after the portal has.
type handshakeOnly struct {
	net.Conn
	answered atomic.Bool
}

func (c *handshakeOnly) Write(p []byte) (int, error) {
	c.answered.Store(true)
	return c.Conn.Write(p)
}

func (c *handshakeOnly) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.answered.Load() {
		return 0, net.ErrClosed
	}
	return n, err
}

func TestEcho(t *testing.T) {
	w := newWorld(t)
	honest, _ := w.relay(w.server, nil)
	if err := tunnelserver.Probe(w.ctx, dialer, honest); err != nil || w.server.Sessions() > 0 {
		t.Errorf("through an honest relay: %v, and %d sessions", err, w.server.Sessions())
	}
	fake, _ := w.relay(w.server, func(c net.Conn) net.Conn { return &handshakeOnly{Conn: c} })
	if err := tunnelserver.Probe(w.ctx, dialer, fake); err == nil {
		t.Error("a relay that carries only a handshake passed")
	}
}
