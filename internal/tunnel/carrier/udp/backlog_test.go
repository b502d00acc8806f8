package udp

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/tunnel/carrier"
)

func TestTheFlowWithMostUnreadIsDropped(t *testing.T) {
	b := newBacklog(10)
	var dropped []string
	reader := b.open(func() { dropped = append(dropped, "reader") })
	hoarder := b.open(func() { dropped = append(dropped, "hoarder") })
	for n := range int64(9) {
		hoarder.received(100 + n)
		hoarder.consumed(1) // reading what comes before the hole frees nothing
	}
	for n := range int64(100) {
		reader.received(2*n + 2)
		reader.received(2*n + 1)
		reader.consumed(2)
		reader.received(2*n + 1) // a late copy
		hoarder.received(200 + n)
	}
	if len(dropped) != 1 || dropped[0] != "hoarder" || b.total != 0 {
		t.Errorf("dropped %v, and %d frames are still counted", dropped, b.total)
	}
}

// This also shows that QUIC still reports frames as an account expects.
func TestAListenerBoundsWhatIsUnread(t *testing.T) {
	const limit = 200 // frames, which is about half of a window
	key, sockets := carrier.NewKey([32]byte{2}), carrier.SystemSockets()
	ln, err := Carrier{}.Listen(carrier.ListenConfig{Sockets: sockets, Addr: "127.0.0.1:0", Key: key, Now: time.Now})
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	unread := ln.(*listener).unread
	unread.mu.Lock()
	unread.limit = limit
	unread.mu.Unlock()
	route := carrier.Route{Addr: netip.MustParseAddrPort(ln.Addr().String()), Secret: key.Secret, Public: key.Public}
	pair := func() (dialed, accepted net.Conn) {
		dialed, err := Carrier{}.Dial(t.Context(), sockets, carrier.Flight{Route: route, Stamp: time.Now()})
		if err == nil {
			accepted, err = ln.Accept()
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(dialed.(*conn).end)
		return dialed, accepted
	}
	sender, receiver := pair()
	hoarder, hoard := pair()

	go hoarder.Write(make([]byte, minWindow))
	select {
	case <-hoard.(*conn).quic.Context().Done():
	case <-time.After(time.Minute):
		t.Fatal("a flow holds a whole window")
	}
	piece := make([]byte, 1000)
	for range 2 * limit {
		sender.Write(piece)
		if _, err := io.ReadFull(receiver, piece); err != nil {
			t.Fatalf("a flow that is read was dropped: %v", err)
		}
	}
}
