package tunnel

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"example.com/hopscotch/internal/limit/admission"
	"example.com/hopscotch/internal/limit/quota"
)

func (w *world) limited(cfg ServerConfig) *Server {
	cfg.Key, cfg.Dial, cfg.Admit = w.operator, dialTCP, new(admission.Gate).AdmitOwner
	s := must(NewServer(cfg))
	w.t.Cleanup(s.Close)
	return s
}

// routeFor returns a way to server on which every carrier has the same origin.
func (w *world) routeFor(server *Server, from Origin) Route {
	route, _ := w.relayWith(RelayConfig{Forward: func(_ context.Context, c net.Conn) { server.Serve(c, from) }})
	return route
}

func origin(relay, client string) Origin {
	return Origin{Relay: quota.Owner{relay}, Client: quota.Owner{client}}
}

// fill opens sessions until the portal says that it is full.
func (w *world) fill(route Route) (sessions []*Client) {
	for {
		c, err := Dial(w.ctx, dialer, route, nil)
		if full, ok := errors.AsType[*FullError](err); ok {
			if full != ErrPortalFull || full.RetryAfter <= 0 {
				w.t.Errorf("the answer was %+v", *full)
			}
			return sessions
		}
		s := Over(must(c, err))
		w.t.Cleanup(func() { s.Close() })
		w.checkEcho(s, 1)
		sessions = append(sessions, s)
	}
}

func TestSessionsAreSharedAmongRelaysAndThenClients(t *testing.T) {
	w := newWorld(t)
	server := w.limited(ServerConfig{MaxSessions: 8})
	hostile := w.fill(w.routeFor(server, origin("hostile", "anyone")))
	sybil := w.fill(w.routeFor(server, origin("honest", "sybil")))
	neighbour := w.fill(w.routeFor(server, origin("honest", "neighbour")))
	if len(hostile) != 8 || len(sybil) != 4 || len(neighbour) != 2 {
		t.Fatalf("they opened %d, %d and %d", len(hostile), len(sybil), len(neighbour))
	}
	for _, s := range append(hostile[4:], sybil[2:]...) {
		if err := w.awaitState(s, Down).Err; err != ErrPortalFull {
			t.Errorf("a session that gave way was told: %v", err)
		}
	}
	for _, s := range append(append(hostile[:4], sybil[:2]...), neighbour...) {
		w.checkEcho(s, 1)
	}
}

func TestWhoeverHoldsTheSocketsGivesWay(t *testing.T) {
	w := newWorld(t)
	server := w.limited(ServerConfig{MaxSockets: 8})
	sybil := w.session(w.routeFor(server, origin("relay", "sybil")))
	for range 8 {
		must(sybil.Open(w.ctx, w.echo))
	}
	if _, err := io.ReadAll(must(sybil.Open(w.ctx, w.echo))); !errors.Is(err, ErrNoRoom) {
		t.Errorf("a ninth stream got %v", err)
	}
	w.checkEcho(w.session(w.routeFor(server, origin("relay", "neighbour"))), 10)
	w.awaitState(sybil, Down)
}

func TestAResumedSessionIsChargedToItsNewRelay(t *testing.T) {
	w := newWorld(t)
	server := w.limited(ServerConfig{MaxSessions: 2})
	first, second := w.routeFor(server, origin("first", "client")), w.routeFor(server, origin("second", "client"))
	moved := w.fill(first)[0]
	must(moved.Open(w.ctx, w.echo))
	moved.Use(w.dial(second), false)
	w.checkEcho(moved, 1)
	if w.refusal(second) == nil {
		t.Error("the second relay had room beyond its half")
	}
}

func TestARelayOutOfServiceCarriesOnlyHandshakes(t *testing.T) {
	w := newWorld(t)
	route := w.routeFor(w.server, Origin{NotInService: true})
	if full := w.refusal(route); full != ErrNotInService {
		t.Errorf("the answer was %v", full)
	}
	// A client that ignores the answer can neither open a session nor bring one.
	s := w.session(w.routeFor(w.server, Origin{}))
	w.checkEcho(s, 10)
	if _, err := w.heedless(route, hello{version, s.present.id, 1, s.Status().Delivered}); err == nil {
		t.Error("a session was resumed")
	}
	if _, err := w.heedless(route, hello{Version: version}); err == nil || w.server.Sessions() != 1 {
		t.Errorf("%d sessions, error %v", w.server.Sessions(), err)
	}
}
