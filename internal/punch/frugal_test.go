package punch

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/punch/punchtest"
	"example.com/hopscotch/internal/testbed/memnet"
)

// A flightCounter counts the datagrams that are larger than an opener.
type flightCounter struct {
	net.PacketConn
	flights chan struct{}
}

func (c flightCounter) WriteTo(p []byte, to net.Addr) (int, error) {
	if len(p) > MaxOpener {
		c.flights <- struct{}{}
	}
	return c.PacketConn.WriteTo(p, to)
}

func TestAFrugalDialSendsItsFlightOnce(t *testing.T) {
	const callTakes = 1500 * time.Millisecond
	for name, c := range map[string]struct {
		port                     uint16
		losesCall, losesReceipts bool
		within                   time.Duration
	}{
		"the router keeps its port":            {port: 5000, within: 2 * time.Second},
		"the router has moved its port":        {port: 5001, within: 2 * time.Second},
		"the receipt is lost":                  {port: 5000, losesReceipts: true, within: 2 * time.Second},
		"the call is lost, and was not needed": {port: 5000, losesCall: true, within: holeWait + time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			network, d, flights := memnet.New(50*time.Millisecond), newTestDoor(), make(chan struct{}, 2*maxHeld)
			ip := d.self.Addr.Addr()
			d.socket, _ = network.Host(ip.String()).ListenUDPFunc(netip.AddrPortFrom(ip, c.port).String())
			defer d.socket.Close()
			if !c.losesCall {
				d.socket = punchtest.Behind(d.socket)
			}
			d.socket.SetReadDeadline(time.Now().Add(c.within))
			conn, err := Caller{
				Frugal: true,
				Open: func() (net.PacketConn, error) {
					socket, err := network.Host(caller.Addr().String()).OpenUDP()
					return flightCounter{punchtest.Behind(socket), flights}, err
				},
				Locate: func(_ context.Context, socket net.PacketConn, _ netip.Addr) (netip.AddrPort, error) {
					return addrOf(socket.LocalAddr()), nil
				},
				Send: func(ctx context.Context, call *Call) (none message.Receipt, _ error) {
					if !host.Sleep(ctx, callTakes) || c.losesCall {
						return none, nil
					}
					if r, err := d.Open(ctx, &call.Sealed, Tag{}, netip.Addr{}, c.port); !c.losesReceipts {
						return r, err
					}
					return none, nil
				},
			}.Through(carrier.Dialer{Now: time.Now}, d.self, time.Now()).Sockets.DialUDP(t.Context(), "")
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			flight := make([]byte, 1200)
			conn.Write(flight)
			for n := 0; n < len(flight) && err == nil; {
				n, _, err = d.socket.ReadFrom(flight)
			}
			if time.Sleep(holeWait); err != nil || len(flights) != 1 {
				t.Errorf("%s: it sent its flight %d times: %v", name, len(flights), err)
			}
		})
	}
}

// Bug 5562. The line's meter takes the wait for a socket's first datagram as a round trip.
func TestALateOpenerIsNotTakenForAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, d := memnet.New(50*time.Millisecond), newTestDoor()
		d.socket, _ = network.Host(d.self.Addr.Addr().String()).ListenUDPFunc(d.self.Addr.String())
		defer d.socket.Close()
		heard := false
		conn, err := Caller{
			Frugal: true, Open: network.Host(caller.Addr().String()).OpenUDP, Heard: func() { heard = true },
			Locate: func(_ context.Context, socket net.PacketConn, _ netip.Addr) (netip.AddrPort, error) {
				return addrOf(socket.LocalAddr()), nil
			},
			Send: func(ctx context.Context, call *Call) (message.Receipt, error) {
				time.Sleep(holeWait)
				return d.Open(ctx, &call.Sealed, Tag{}, netip.Addr{}, d.self.Addr.Port())
			},
		}.Through(carrier.Dialer{Now: time.Now}, d.self, time.Now()).Sockets.DialUDP(t.Context(), "")
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		time.Sleep(time.Second)
		d.socket.WriteTo(make([]byte, 1200), conn.LocalAddr())
		if n, err := conn.Read(make([]byte, 1500)); n != 1200 || !heard {
			t.Errorf("it read %d bytes: %v", n, err)
		}
	})
}
