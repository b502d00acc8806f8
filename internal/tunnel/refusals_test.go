package tunnel_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// A client pays to leave a relay for a refusal that the portal does not know of.
func (w *world) wantRecordedRefusal(server *tunnelserver.Server, relay string, c *tunnel.Client) {
	w.t.Helper()
	if err := w.awaitState(c, tunnel.Down).Err; err != tunnel.ErrPortalFull {
		w.t.Fatal(err)
	}
	if _, ok := server.TurnedAway(relay); !ok {
		w.t.Fatal("the client has been refused, and the portal does not know")
	}
}

func TestTheLoserOfTheLastSlotIsRecorded(t *testing.T) {
	w := newWorld(t)
	server := w.limited(tunnelserver.Config{MaxSessions: 1})
	route := w.routeFor(server, origin("relay", "client"))
	late := w.dial(route)
	w.checkEcho(w.session(route), 1)
	loser := tunnel.Over(late)
	defer loser.Close()
	w.wantRecordedRefusal(server, "relay", loser)
}

func TestTheEvictionOfAConnectedSessionIsRecorded(t *testing.T) {
	w := newWorld(t)
	for range 5 {
		server := w.limited(tunnelserver.Config{MaxSessions: 2})
		big := w.routeFor(server, origin("big", "client"))
		w.checkEcho(w.session(big), 1)
		newest := w.session(big)
		w.checkEcho(newest, 1)
		w.checkEcho(w.session(w.routeFor(server, origin("small", "client"))), 1)
		w.wantRecordedRefusal(server, "big", newest)
	}
}

func TestASessionAtAFullPortalNeedsNoNewPlace(t *testing.T) {
	w := newWorld(t)
	for _, busy := range []bool{true, false} {
		server := w.limited(tunnelserver.Config{MaxSessions: 1})
		route := w.routeFor(server, origin("relay", "client"))
		c := w.session(route)
		if busy {
			must(c.Open(w.ctx, w.echo))
		}
		w.checkEcho(c, 1)
		w.eventually("all is acknowledged", func() bool { return c.Present().Stream().Status().Unacked == 0 })
		conn, err := c.Dial(w.ctx, dialer, route, nil)
		if err != nil {
			t.Fatalf("with a stream open %v: %v", busy, err)
		}
		before := c.Present()
		c.Use(conn, false)
		if w.checkEcho(c, 1); c.Present() != before || w.refusal(route) != tunnel.ErrPortalFull {
			t.Errorf("with a stream open %v: it has another session, or a stranger was let in", busy)
		}
	}
}

func TestAbandonedSessionsGiveWayToAnyRelay(t *testing.T) {
	w := newWorld(t)
	server := w.limited(tunnelserver.Config{MaxSessions: 2})
	busyRoute := w.routeFor(server, origin("a", "client"))
	busy := w.session(busyRoute)
	stream := must(busy.Open(w.ctx, w.echo))
	w.checkEcho(busy, 1)
	busy.Disconnect()
	empty := w.session(w.routeFor(server, origin("b", "client")))
	w.eventually("two sessions", func() bool { return server.Sessions() == 2 })
	empty.Disconnect()

	route := w.routeFor(server, origin("c", "client"))
	w.eventually("room for a third relay's client", func() bool { return w.refusal(route) == nil })
	if n := len(w.fill(route)); n != 1 {
		t.Fatalf("it got %d places, and one session had nothing to lose", n)
	}
	busy.Use(must(busy.Dial(w.ctx, dialer, busyRoute, nil)), false)
	stream.Write([]byte{1})
	if _, err := io.ReadFull(stream, make([]byte, 1)); err != nil {
		t.Error("the other lost its stream:", err)
	}
}

func TestARelayReportsThoseWhomItsBrakeRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ln := queuedListener{conns: make(chan net.Conn), done: t.Context().Done()}
		var known atomic.Int32
		go tunnel.ServeRelay(t.Context(), ln, tunnel.RelayConfig{Refusing: func() { known.Add(1) }, Forward: func(_ context.Context, conn net.Conn) {
			known.Add(1)
			conn.Write([]byte{tunnel.NoRoom})
		}})
		for refused := range int32(3) {
			near, far := net.Pipe()
			ln.conns <- far
			if io.ReadAll(near); known.Load() != refused+1 {
				t.Fatalf("%d refusals are known, of %d", known.Load(), refused+1)
			}
		}
	})
}
