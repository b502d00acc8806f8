package tunnel_test

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

// deafened passes nothing from the client while deaf is set.
type deafened struct {
	net.Conn
	deaf *atomic.Bool
}

func (d deafened) Read(p []byte) (int, error) {
	for {
		if n, err := d.Conn.Read(p); err != nil || !d.deaf.Load() {
			return n, err
		}
	}
}

// The second Hello can only resume. If the first never arrived the portal rejects it,
// and the streams break, though the client still has every byte that it wrote.
func TestStreamsSurviveALostFirstHello(t *testing.T) {
	for name, helloArrives := range map[string]bool{"control: the relay is blocked after the hello": true, "it is blocked before": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			deaf := new(atomic.Bool)
			first, _ := w.relay(w.server, func(c net.Conn) net.Conn { return deafened{c, deaf} })
			second, _ := w.relay(w.server, nil)
			conn := w.dial(first)
			deaf.Store(!helloArrives)
			c := tunnel.Over(conn)
			defer c.Close()
			time.Sleep(100 * time.Millisecond)
			deaf.Store(true)
			stream := must(c.Open(w.ctx, w.echo))
			w.awaitState(c, tunnel.Late)
			if c.Use(w.dial(second), false); !echoes(stream, random(10)) {
				t.Errorf("the stream broke: %v", c.Status().Err)
			}
		})
	}
}

// The relay that is blocked and the next one lead to different portals.
func TestStreamsSurviveALostFirstHelloAndAChangeOfPortal(t *testing.T) {
	m := newMesh(t, 3)
	deaf := new(atomic.Bool)
	first, _ := m.relayWith(tunnel.RelayConfig{Forward: func(_ context.Context, c net.Conn) {
		m.portals[0].Serve(deafened{c, deaf}, origin("relay", "client"))
	}})
	first.Operator = m.routes[0].Operator
	conn := m.dial(first)
	deaf.Store(true)
	c := tunnel.Over(conn)
	defer c.Close()
	old, stream := c.Present(), must(c.Open(m.ctx, m.echo))
	if m.move(c, 1); !echoes(stream, random(10)) {
		t.Fatal("the stream broke")
	}
	// It is like any session that has been handed over.
	if more := m.fill(m.routes[0]); len(more) != 3 {
		t.Errorf("its first relay had room for %d more sessions of 4", len(more))
	}
	if _, err := io.ReadAll(must(old.Open(m.ctx, tunnel.PortalTarget+string([]byte{2, 31: 0})))); !errors.Is(err, tunnel.ErrNotAllowed) {
		t.Errorf("a handover within a handover got %v", err)
	}
}
