package portal_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/tcp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/tunnel"
)

// reboot is a crash after which the saved time is of no use. The machine's boot ID cannot change.
func (r *testRelay) reboot() {
	if r.crash(); r.Dir != "" {
		os.Remove(filepath.Join(r.Dir, "data", "clock"))
	}
}

// recordClient has an honest client, which knows the time, reach a relay. It returns the client's first flight.
func (w *world) recordClient(r *testRelay) []byte {
	var sent bytes.Buffer
	dialer := w.dialer(clientIP)
	dialer.Span = func() timebound.Span { return timebound.Exactly(w.council.now()) }
	dialer.Sockets.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := w.dial(ctx, clientIP, addr)
		return tap{conn, &sent}, err
	}
	ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
	defer cancel()
	conn, err := tunnel.RouteTo(r.Contact, operator.Signer().Key()).DialRelay(ctx, dialer, nil)
	if err != nil {
		w.Fatal("the flight was not answered the first time: ", err)
	}
	conn.Close()
	return sent.Bytes()
}

// A relay's clock is behind its portal's by the time that the portal's message took. So it dates its own
// start that much too early, and admits flights that its last run answered. No clock here is wrong.
func TestARelayAnswersAFlightOnceAcrossAQuickRestart(t *testing.T) {
	for name, delay := range map[string]time.Duration{"control": 0, "a portal that is 300 ms away": 280 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				r := w.newRelay(1)
				r.Dir = w.TempDir()
				w.serve(r, 7)
				w.slow.Store(w.portals[0].ip, delay)
				flight := w.recordClient(r)
				r.crash()
				time.Sleep(100 * time.Millisecond)
				r.start()
				time.Sleep(time.Minute)
				w.ignores(r.Contact.Addr.String(), "a flight of its last run", flight)
			})
		})
	}
}

// A relay answers strangers once any portal has told it a time, though that may only be the portal's wall
// clock. Here the relay's own clock is right, and it is down for ten seconds.
func TestFlightsAreAnsweredOnceWhenAPortalStartsBehind(t *testing.T) {
	for name, behind := range map[string]time.Duration{"control": 0, "a portal that is a minute behind": time.Minute} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				p, r := w.portals[0], w.serve(w.newRelay(1), 7)
				toRelay, toIngress := w.recordClient(r), w.record(w.ingress(0))
				w.stopCouncil()
				r.crash()
				p.crash()
				w.portals[1].crash()
				time.Sleep(10 * time.Second)
				p.Dir = w.TempDir()
				p.Host.NowFunc = func() time.Time { return time.Now().Add(-behind) }
				p.start()
				r.start()
				time.Sleep(time.Minute)
				w.ignores(r.Contact.Addr.String(), "a flight of the relay's last run", toRelay)
				w.ignores(p.Ingress, "a flight of the ingress's last run", toIngress)
			})
		})
	}
}

// The council is down, and a portal and its relay both start without the time. The client knows no skew.
func TestARelayBelievesNoPortalsOwnClock(t *testing.T) {
	for name, behind := range map[string]time.Duration{"they agree": 0, "the relay's is behind": time.Hour} {
		t.Run(name, func(t *testing.T) {
			inWorldOf(t, 1, func(w *world) {
				p, r := w.portals[0], w.newRelay(1)
				r.Dir = w.TempDir()
				w.serve(r, 7)
				w.stopCouncil()
				r.reboot()
				p.crash()
				p.Dir = w.TempDir()
				r.Host.NowFunc = func() time.Time { return time.Now().Add(-behind) }
				p.start()
				r.start()
				time.Sleep(5 * time.Second)
				conn, err := w.dialTunnel(r.Contact)
				if err == nil {
					conn.Close()
				}
				if status, _ := r.now(); err == nil || !strings.Contains(status.Reason, "cannot confirm the time") {
					w.Errorf("a client got %v, and the relay says: %s", err, status.Reason)
				}
				for _, m := range w.members {
					m.start()
				}
				w.await("it to serve", 20*time.Second, r.is(relay.Serving))
				w.await("a client to get through", 20*time.Second, func() bool { return w.echo(r.Contact, 100) == nil })
			})
		})
	}
}

// The relay attached over a slow line, so it cannot tell how far its clock is behind. The client's is a little ahead.
func TestAFlightDatedAheadIsAnsweredOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		r, portal := w.newRelay(1), w.portals[0].ip
		r.Dir = w.TempDir()
		w.serve(r, 7)
		r.crash()
		w.slow.Store(portal, 400*time.Millisecond)
		r.start()
		time.Sleep(5 * time.Second)
		w.slow.Delete(portal)
		time.Sleep(5 * time.Second)

		var sent bytes.Buffer
		flight := carrier.Flight{Route: tunnel.RouteTo(r.Contact, operator.Signer().Key()).Route, Timestamp: time.Now().Add(time.Second)}
		conn, err := tcp.Carrier{}.Dial(w.Context(), carrier.Sockets{DialTCP: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := w.dial(ctx, clientIP, addr)
			return tap{conn, &sent}, err
		}}, flight)
		if err != nil {
			w.Fatal("the flight was not answered the first time: ", err)
		}
		conn.Close()
		r.crash()
		r.start()
		time.Sleep(time.Minute)
		w.ignores(r.Contact.Addr.String(), "a flight of its last run", sent.Bytes())
	})
}

// rebootBehind records a client's flight. Then, with no council, a portal and its relay boot with clocks that are equally behind, as on one machine.
func rebootBehind(w *world, disk func(horizon string)) (*testRelay, []byte) {
	p, r := w.portals[0], w.newRelay(1)
	r.Dir = w.TempDir()
	flight := w.recordClient(w.serve(r, 7))
	w.stopCouncil()
	r.reboot()
	p.crash()
	p.Dir = w.TempDir()
	disk(filepath.Join(r.Dir, "data", "horizon"))
	p.Host.NowFunc = func() time.Time { return time.Now().Add(-30 * time.Second) }
	r.Host.NowFunc = p.Host.NowFunc
	p.start()
	r.start()
	time.Sleep(time.Minute)
	return r, flight
}

func TestFlightsAreAnsweredOnceWhenBothClocksAreBehind(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		r, flight := rebootBehind(w, func(string) {})
		w.ignores(r.Contact.Addr.String(), "a flight of its last run", flight)
		for _, m := range w.members {
			m.start()
		}
		w.await("a client to get through", 40*time.Second, func() bool { return w.echo(r.Contact, 100) == nil })
	})
}

// Bug 54. The snapshot is of a release that kept a horizon: a time after every flight that it had answered.
func TestARelayFromASnapshotAnswersNoFlightTwice(t *testing.T) {
	tier.Slow(t)
	inWorldOf(t, 1, func(w *world) {
		r, flight := rebootBehind(w, func(horizon string) {
			host.WriteStamped(horizon, []byte(time.Now().Add(-time.Hour).Format(time.RFC3339Nano)))
		})
		w.ignores(r.Contact.Addr.String(), "a flight that the last process answered", flight)
	})
}

func TestARelayWithNoDiskAnswersNoFlightTwice(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		r, flight := rebootBehind(w, func(horizon string) { os.RemoveAll(filepath.Dir(horizon)) })
		w.ignores(r.Contact.Addr.String(), "a flight that the last process answered", flight)
		for _, m := range w.members {
			m.start()
		}
		w.await("a client to get through", time.Minute, func() bool { return w.echo(r.Contact, 100) == nil })
	})
}
