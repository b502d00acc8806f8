package portal_test

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/uplink"
)

func (w *world) newNeighbour(host byte) *testRelay {
	return w.newRelayAt(netip.AddrPortFrom(netip.AddrFrom4([4]byte{9, 1, 1, host}), 443))
}

// fillPrefix enrols as many neighbours as the council takes.
func (w *world) fillPrefix() (relays []*testRelay) {
	for i := range byte(perPrefix) {
		relays = append(relays, w.newNeighbour(i+1))
	}
	return w.enrol(relays...)
}

func (r *testRelay) toldOfCrowding() bool {
	s, _ := r.now()
	return strings.Contains(s.Reason, "enough relays")
}

func TestTurnedAwayRelayGetsTheNextPlace(t *testing.T) {
	inWorld(t, func(w *world) {
		w.portals[1].crash()
		first, extra := w.fillPrefix()[0], w.newNeighbour(100)
		extra.start()
		w.await("the reason", 5*time.Second, extra.toldOfCrowding)
		first.stop(nil)
		w.await("the place", time.Minute, extra.is(relay.Reserve))
	})
}

func TestEnrollerSaysNothingOfAFullPrefix(t *testing.T) {
	inWorld(t, func(w *world) {
		w.portals[1].crash()
		w.fillPrefix()
		for _, claimed := range []*testRelay{w.newNeighbour(100), w.newRelay(2)} {
			conn, err := uplink.Dial(w.Context(), claimed.Host, w.enroller(0), claimed.Signer, time.Now())
			if err != nil {
				w.Fatal(err)
			}
			var d uplink.Decision
			err = uplink.Exchange(w.Context(), conn, claimed.Application(operator.Signer().Key(), nil), &d)
			if conn.Close(); err != nil || d.Outcome != uplink.Solve || d.Reason != "" {
				w.Errorf("asked about %v: %+v, %v", claimed.Contact.Addr, d, err)
			}
		}
	})
}

func TestTurnedAwayRelaysCannotFillThePortal(t *testing.T) {
	inWorld(t, func(w *world) {
		w.portals[1].crash()
		w.portals[0].crash()
		w.portals[0].MaxRelays = perPrefix + 2
		w.portals[0].start()
		w.fillPrefix()
		for host := range byte(2) {
			extra := w.newNeighbour(100 + host)
			extra.start()
			w.await("the reason", 5*time.Second, extra.toldOfCrowding)
		}
		w.enrol(w.newRelay(2))
		time.Sleep(time.Minute)
		w.nobodyGone()
	})
}

// A deaf connection takes the caller's first flight, and then hangs up.
type deaf struct {
	net.Conn
	answered chan struct{}
}

func (d *deaf) Write(p []byte) (int, error) {
	select {
	case d.answered <- struct{}{}:
	default:
	}
	return d.Conn.Write(p)
}

func (d *deaf) Read(p []byte) (int, error) {
	n, err := d.Conn.Read(p)
	if len(d.answered) > 0 {
		return 0, net.ErrClosed
	}
	return n, err
}

func TestAHandshakeAloneDoesNotEnrol(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.newRelay(1)
		r.Hooks.Client = func(c net.Conn) net.Conn { return &deaf{c, make(chan struct{}, 1)} }
		r.start()
		time.Sleep(time.Minute)
		if len(w.council.reported(control.Attached)) > 0 {
			w.Error("it was enrolled")
		}
	})
}

func TestAListenerThatIsAlwaysFullLeavesTheReserve(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.enrol(w.newRelay(1))[0]
		r.crash()
		addr := r.Contact.Addr
		w.process(addr.Addr(), func(ctx context.Context) error {
			full := tunnel.RelayConfig{Admit: func(string) bool { return false }}
			ln, err := r.Identity.Listen(r.Host.Sockets(), addr.String(), time.Now)
			if err != nil {
				return err
			}
			return tunnel.ServeRelay(ctx, ln, full)
		}).start()
		w.await("the report", time.Minute, func() bool { return w.council.state(r.key).gone })
	})
}

func TestTwoPortalsGiveAnAddressOneTag(t *testing.T) {
	inWorld(t, func(w *world) {
		w.portals[1].crash()
		first := w.enrol(w.newNeighbour(1))[0]
		a := w.council.state(first.key)
		w.portals[0].crash()
		w.portals[1].start()
		second := w.newRelayAt(netip.AddrPortFrom(first.Contact.Addr.Addr(), 8443))
		second.Link.Enrollers = []string{enrollerOf(1)}
		second.start()
		w.await("the reserve", time.Minute, second.is(relay.Reserve))
		b := w.council.state(second.key)
		if a.portal == b.portal || a.Tags.Address != b.Tags.Address || a.Tags.Address == (record.Hash{}) {
			w.Errorf("the address has the tags %v and %v", a.Tags.Address, b.Tags.Address)
		}
	})
}

// Whoever can have a port forwarded from an address, as anyone can from a CDN's or
// a tunnel service's, must not be able to enrol there.
func TestARelayEnrolsOnlyAtItsOwnAddress(t *testing.T) {
	for _, c := range []struct {
		name, from, at string
		admitted       bool
	}{
		{"its own", "9.1.1.1", "9.1.1.1", true},
		{"a neighbour's", "9.1.1.2", "9.1.1.1", false},
		{"a private one", "9.1.1.1", "10.1.1.1", false},
		{"the same IPv6 host", "2a00:1:1:1::beef", "2a00:1:1:1::1", true},
		{"another IPv6 host", "2a00:1:1:2::1", "2a00:1:1:1::1", false},
		{"IPv4, named over IPv6", "2a00:1:1:1::1", "9.1.1.1", false},
		{"named over 6to4", "2002:909:909::1", "9.1.1.1", false},
		{"named from the portal's own network", "10.1.1.1", "9.1.1.1", true},
	} {
		t.Run(c.name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				at := netip.AddrPortFrom(netip.MustParseAddr(c.at), 443)
				if p, ingress := w.portals[0], "[2a00:8::1]:9000"; at.Addr().Is6() { // Only such an ingress can probe it.
					p.crash()
					p.Ingress, p.Host.ListenFunc = ingress, func(addr string) (net.Listener, error) { return w.listen(ipOf(addr), addr), nil }
					p.start()
				}
				r := w.newRelayAt(at)
				r.Advertise = at
				r.Host.DialFunc = w.host(netip.MustParseAddr(c.from)).DialFunc
				r.start()
				time.Sleep(10 * time.Second)
				s, _ := r.now()
				if refused := strings.Contains(s.Reason, "--bind"); (s.State == relay.Reserve) != c.admitted || refused == c.admitted {
					w.Errorf("it is %v: %s", s.State, s.Reason)
				}
			})
		})
	}
}

func TestAnEnrollerFollowsAnAmendedPrice(t *testing.T) {
	inWorld(t, func(w *world) {
		next := w.roster
		next.Version++
		next.Params.ClientEffort *= 2
		next.Signatures = w.council.Votes(next.Statement(w.council.ID()))
		if err := w.council.Extend(next); err != nil {
			w.Fatal(err)
		}
		time.Sleep(epoch)
		var d uplink.Decision
		r := w.newRelay(1)
		w.call(r, w.enroller(0), r.Application(operator.Signer().Key(), nil), &d, nil)
		if d.Outcome != uplink.Solve || d.Price.Effort != next.Params.ClientEffort {
			w.Errorf("outcome %d, with an effort of %d, where a voucher's is %d", d.Outcome, d.Price.Effort, next.Params.ClientEffort)
		}
		w.enrol(r)
	})
}
