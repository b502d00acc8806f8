package tcp_test

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/carriertest"
	"example.com/hopscotch/internal/carrier/tcp"
	"example.com/hopscotch/internal/proto/timebound"
)

// The kernel repeats its SYN until the relay has booted. A flight that was dated before then would be taken for a replay.
func TestADialThatOutlastsARebootGetsThrough(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	key, sockets := carrier.NewKey([32]byte{1}), carriertest.SystemSockets()
	dialer := carrier.Dialer{Now: time.Now, Span: func() timebound.Span { return timebound.Exactly(time.Now()) }}
	dialer.Sockets.DialTCP = func(ctx context.Context, _ string) (net.Conn, error) {
		time.Sleep(10 * time.Millisecond)
		ln, err := tcp.Carrier{}.Listen(carrier.ListenConfig{Sockets: sockets, Addr: "127.0.0.1:0", Key: key, Now: time.Now})
		if err != nil {
			return nil, err
		}
		t.Cleanup(func() { ln.Close() })
		go func() {
			if conn, err := ln.Accept(); err == nil {
				conn.Write([]byte{1})
				conn.Close()
			}
		}()
		return sockets.DialTCP(ctx, ln.Addr().String())
	}
	conn, err := dialer.Dial(ctx, tcp.Carrier{}, carrier.Route{Addr: netip.MustParseAddrPort("127.0.0.1:1"), Secret: key.Secret, Public: key.Public}, []byte{1})
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
