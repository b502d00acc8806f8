package udp

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/carriertest"
)

func TestConformance(t *testing.T) {
	carriertest.Run(t, carriertest.Subject{Carrier: Carrier{}, Network: "udp"})
}

// QUIC answers some packets that it has seen before, so a replay from the
// dialer's own address must stop here.
func TestAFlowGivesEachPacketOnce(t *testing.T) {
	var secret carrier.Secret
	for i := range 300 {
		shape := carrier.Shape{byte(i), byte(i >> 8)}
		var wire [][]byte
		sender := newFlow(carrier.FlightID{}, secret, shape, carrier.Dialing)
		sender.open = &opening{time.Now(), shape}
		sender.send = func(datagram []byte) { wire = append(wire, bytes.Clone(datagram), bytes.Clone(datagram)) }
		receiver := newFlow(carrier.FlightID{}, secret, shape, carrier.Listening)
		for range 20 {
			packet := make([]byte, 1+mathrand.IntN(dialerPacket))
			rand.Read(packet)
			before := len(wire)
			sender.WriteTo(packet, nil)
			fresh := wire[before:]
			mathrand.Shuffle(len(fresh), func(i, j int) { fresh[i], fresh[j] = fresh[j], fresh[i] })
			for _, sealed := range wire {
				d, ok := openDatagram(sender.box, sealed)
				if !ok || len(sealed) > maxLimit {
					t.Fatalf("a datagram of %d bytes is too long, or does not open", len(sealed))
				}
				receiver.receive(d)
			}
			if len(receiver.packets) != 1 || !bytes.Equal(<-receiver.packets, packet) {
				t.Fatal("the packet did not arrive once, and whole")
			}
		}
	}
}

// lossy loses the first datagram each way, and every seventh after it.
type lossy struct {
	net.Conn
	read, written atomic.Int64
}

func (c *lossy) Write(p []byte) (int, error) {
	if c.written.Add(1)%7 == 1 {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *lossy) Read(p []byte) (int, error) {
	if c.read.Add(1)%7 == 1 {
		c.Conn.Read(p)
	}
	return c.Conn.Read(p)
}

func TestALossyLine(t *testing.T) {
	key := carrier.NewKey([32]byte{1})
	sockets := carriertest.SystemSockets()
	ln, err := Carrier{}.Listen(carrier.ListenConfig{Sockets: sockets, Addr: "127.0.0.1:0", Key: key, Now: time.Now})
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	go func() {
		if conn, err := ln.Accept(); err == nil {
			io.Copy(conn, conn)
		}
	}()
	sockets.DialUDP = func(_ context.Context, addr string) (net.Conn, error) {
		conn, err := net.Dial("udp", addr)
		return &lossy{Conn: conn}, err
	}
	sent := make([]byte, 200_000)
	rand.Read(sent)
	route := carrier.Route{Addr: netip.MustParseAddrPort(ln.Addr().String()), Secret: key.Secret, Public: key.Public}
	conn, err := Carrier{}.Dial(t.Context(), sockets, carrier.Flight{Route: route, Timestamp: time.Now(), First: sent[:1500]})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	go conn.Write(sent[1500:])
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("the echo differs: error %v", err)
	}
}

// forged gives every tenth call an ICMP error, once it is told to.
type forged struct {
	net.Conn
	on            atomic.Bool
	read, written atomic.Int64
}

func (c *forged) Write(p []byte) (int, error) {
	if c.on.Load() && c.written.Add(1)%10 == 1 {
		return 0, &net.OpError{Op: "write", Err: syscall.ECONNREFUSED}
	}
	return c.Conn.Write(p)
}

func (c *forged) Read(p []byte) (int, error) {
	if c.on.Load() && c.read.Add(1)%10 == 1 {
		return 0, &net.OpError{Op: "read", Err: syscall.EHOSTUNREACH}
	}
	return c.Conn.Read(p)
}

func TestICMPDoesNotEndAnAnsweredFlow(t *testing.T) {
	key, sockets := carrier.NewKey([32]byte{3}), carriertest.SystemSockets()
	ln, err := Carrier{}.Listen(carrier.ListenConfig{Sockets: sockets, Addr: "127.0.0.1:0", Key: key, Now: time.Now})
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	go func() {
		if conn, err := ln.Accept(); err == nil {
			io.Copy(conn, conn)
		}
	}()
	socket := new(forged)
	sockets.DialUDP = func(_ context.Context, addr string) (_ net.Conn, err error) {
		socket.Conn, err = net.Dial("udp", addr)
		return socket, err
	}
	route := carrier.Route{Addr: netip.MustParseAddrPort(ln.Addr().String()), Secret: key.Secret, Public: key.Public}
	conn, err := Carrier{}.Dial(t.Context(), sockets, carrier.Flight{Route: route, Timestamp: time.Now()})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	socket.on.Store(true)
	go conn.Write(make([]byte, 20_000))
	if _, err := io.ReadFull(conn, make([]byte, 20_000)); err != nil {
		t.Error(err)
	}
}

// Whoever holds the secret can seal anything. Give -fuzztime a count, such as
// 1000000x: at the end of a duration, Go 1.26 may report its own deadline as a
// failure (go.dev/issue/75804).
func FuzzDatagram(f *testing.F) {
	f.Add(make([]byte, 64))
	f.Add(bytes.Repeat([]byte{3}, 1000))
	f.Fuzz(func(t *testing.T, plain []byte) {
		receiver := newFlow(carrier.FlightID{}, carrier.Secret{}, carrier.Shape{}, carrier.Listening)
		if d, ok := openDatagram(receiver.box, receiver.box.Seal(nil, plain, nil)); ok {
			receiver.receive(d)
		}
	})
}

// narrow drops what would not fit IPv6's least MTU, and counts it.
type narrow struct {
	net.Conn
	dropped atomic.Int64
}

const narrowest = 1280 - 40 - 8

func (c *narrow) Write(p []byte) (int, error) {
	if len(p) > narrowest {
		c.dropped.Add(1)
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *narrow) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if n <= narrowest {
			return n, err
		}
		c.dropped.Add(1)
	}
}

func TestEveryShapeFitsTheNarrowestPath(t *testing.T) {
	key, sockets := carrier.NewKey([32]byte{5}), carriertest.SystemSockets()
	ln, err := Carrier{}.Listen(carrier.ListenConfig{Sockets: sockets, Addr: "127.0.0.1:0", Key: key, Now: time.Now})
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	route := carrier.Route{Addr: netip.MustParseAddrPort(ln.Addr().String()), Secret: key.Secret, Public: key.Public}
	for i := range 50 {
		socket := new(narrow)
		sockets.DialUDP = func(_ context.Context, addr string) (_ net.Conn, err error) {
			socket.Conn, err = net.Dial("udp", addr)
			return socket, err
		}
		sent, shape := make([]byte, 200_000), carrier.Shape{byte(i)}
		c, err := Carrier{}.Dial(t.Context(), sockets, carrier.Flight{Route: route, Timestamp: time.Now(), Shape: shape, First: sent[:carrier.MaxFirst]})
		if err != nil {
			t.Fatal(err)
		}
		accepted, err := ln.Accept()
		if err != nil {
			t.Fatal(err)
		}
		// Were the library to raise this to 1,200, as it does for a dialer, each
		// packet would be cut in two, and downloads would be slower.
		if a := accepted.(*conn); int(a.quic.InitialPacketSize())+overhead > a.flow.limit {
			t.Errorf("shape %d: the listener's packets do not fit its datagrams", i)
		}
		go io.Copy(accepted, accepted)
		c.SetDeadline(time.Now().Add(20 * time.Second))
		go c.Write(sent[carrier.MaxFirst:])
		if _, err := io.ReadFull(c, make([]byte, len(sent))); err != nil || socket.dropped.Load() > 0 {
			t.Fatalf("shape %d: %d datagrams were too long; error %v", i, socket.dropped.Load(), err)
		}
		c.Close()
	}
}
