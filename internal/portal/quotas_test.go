package portal_test

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/tunnel"
)

func (w *world) wantNotInService(r *testRelay) {
	w.Helper()
	err := w.echo(r.Contact, 10)
	if !errors.Is(err, tunnel.ErrNotInService) {
		w.Errorf("a relay without users gave %v", err)
	}
}

func (w *world) awaitService(r *testRelay) {
	w.Helper()
	w.await("service", 20*time.Second, func() bool { return w.echo(r.Contact, 10) == nil })
}

func TestATokenIsNoProxy(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.enrol(w.newRelay(1))[0]
		w.wantNotInService(r)
		w.stopCouncil()
		time.Sleep(20 * time.Second)
		w.wantNotInService(r)
	})
}

func TestARelayIsInServiceOnceItCanBeFound(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		if err := w.echo(r.Contact, 10); err != nil {
			w.Error(err)
		}
	})
}

func TestServiceFollowsARelayToASibling(t *testing.T) {
	for name, before := range map[string]func(*world){"with the council": func(*world) {}, "without": (*world).stopCouncil} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				r := w.serve(w.newRelay(1), 7)
				before(w)
				w.portals[0].crash()
				w.awaitService(r)
			})
		})
	}
}

func TestASybilCannotFillItsRelay(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.newRelay(1)
		r.Caps = relay.Caps{Clients: 8}
		w.serve(r, 7)
		route := tunnel.RouteTo(r.Contact, operator.Signer().Key())
		for n := byte(1); ; n++ { // Each of its connections has an address of its own.
			conn, err := tunnel.Dial(context.Background(), w.dialer(netip.AddrFrom4([4]byte{6, 0, n, 1})), route, nil)
			if errors.Is(err, tunnel.ErrRelayFull) {
				break
			} else if err != nil || n > 8 {
				w.Fatalf("connection %d: %v", n, err)
			}
			defer conn.Close()
		}
		if err := w.echo(r.Contact, 10); err != nil {
			w.Error(err)
		}
	})
}
