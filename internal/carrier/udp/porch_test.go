package udp

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/carriertest"
)

func TestDatagramsTooSmallForAFlightOpenNoFlow(t *testing.T) {
	key, sockets := carrier.NewKey([32]byte{6}), carriertest.SystemSockets()
	var small net.Conn
	var from atomic.Value
	var opened atomic.Int32
	ln, err := Carrier{}.Listen(carrier.ListenConfig{Sockets: sockets, Addr: "127.0.0.1:0", Key: key, Now: time.Now, Meter: func(peer net.Addr) carrier.Pay {
		if from.Load() == peer.String() {
			opened.Add(1)
		}
		return func(context.Context, int) error { return nil }
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	if small, err = sockets.DialUDP(ctx, ln.Addr().String()); err != nil {
		t.Fatal(err)
	}
	defer small.Close()
	from.Store(small.LocalAddr().String())
	for range 50 {
		d := datagram{flow: carrier.NewFlightID(), number: 1, last: true, open: &opening{timestamp: time.Now()}, data: []byte{1}}
		small.Write(d.seal(boxFrom(key.Secret, carrier.Dialing), 100))
	}
	route := carrier.Route{Addr: netip.MustParseAddrPort(ln.Addr().String()), Secret: key.Secret, Public: key.Public}
	c, err := Carrier{}.Dial(ctx, sockets, carrier.Flight{Route: route, Timestamp: time.Now()})
	if err != nil {
		t.Fatal(err)
	}
	if c.Close(); opened.Load() > 0 {
		t.Errorf("they opened %d", opened.Load())
	}
}
