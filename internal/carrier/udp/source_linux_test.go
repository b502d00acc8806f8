package udp

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/carriertest"
)

func TestAListenerAnswersFromTheAddressThatWasDialled(t *testing.T) {
	key, sockets := carrier.NewKey([32]byte{28}), carriertest.SystemSockets()
	ln, err := Carrier{}.Listen(carrier.ListenConfig{Sockets: sockets, Addr: ":0", Key: key, Now: time.Now})
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	dial := func(ip string, patience time.Duration) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		addr := netip.AddrPortFrom(netip.MustParseAddr(ip), netip.MustParseAddrPort(ln.Addr().String()).Port())
		route := carrier.Route{Addr: addr, Secret: key.Secret, Public: key.Public}
		conn, err := Carrier{}.Dial(ctx, sockets, carrier.Flight{Route: route, Timestamp: time.Now(), Shape: key.Secret.Shape()})
		if err != nil {
			t.Fatalf("no answer comes from %s: %v", ip, err)
		}
		conn.Close()
	}
	dial("127.0.0.1", time.Minute)
	dial("127.0.0.2", 3*time.Second)
}
