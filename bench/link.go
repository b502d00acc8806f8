package main

import (
	"context"
	"io"
	"net"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// A link delays and paces a connection in user space. It charges for TCP's
// handshake and headers, but has no loss and no slow start.
type link struct {
	roundTrip time.Duration
	bitRate   float64 // zero for no limit
}

var (
	border     = link{150 * time.Millisecond, 5e6}
	serverLink = link{roundTrip: 40 * time.Millisecond}
)

const (
	packetSize  = 1500
	segmentSize = 1448
)

func (l link) dial(ctx context.Context, addr string) (net.Conn, error) {
	time.Sleep(l.roundTrip)
	far, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil || l == (link{}) {
		return far, err
	}
	near, middle := socketPair()
	go l.carry(far, middle)
	go l.carry(middle, far)
	return near, nil
}

func (l link) carry(dst, src net.Conn) {
	type segment struct {
		data    []byte
		arrives time.Time
	}
	inFlight := make(chan segment, 2048)
	go func() {
		defer close(inFlight)
		var free time.Time
		for {
			data := make([]byte, segmentSize)
			n, err := src.Read(data)
			if err != nil {
				return
			}
			if now := time.Now(); free.Before(now) {
				free = now
			}
			if l.bitRate > 0 {
				free = free.Add(time.Duration(float64(n+packetSize-segmentSize) * 8 / l.bitRate * 1e9))
			}
			inFlight <- segment{data[:n], free.Add(l.roundTrip / 2)}
		}
	}()
	for s := range inFlight {
		time.Sleep(time.Until(s.arrives))
		dst.Write(s.data)
	}
	dst.Close()
}

func socketPair() (a, b net.Conn) {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	defer ln.Close()
	return must(net.Dial("tcp", ln.Addr().String())), must(ln.Accept())
}

// serve handles connections on a loopback port until the process ends.
func serve(handle func(net.Conn)) string {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		for {
			go handle(must(ln.Accept()))
		}
	}()
	return ln.Addr().String()
}

// fountain answers a request of one byte with bytes for as long as they are read.
func fountain(conn net.Conn) {
	defer tunnel.Abort(conn)
	buf := make([]byte, 32<<10)
	for _, err := conn.Read(buf[:1]); err == nil; {
		_, err = conn.Write(buf)
	}
}

// ask makes a request of a fountain, and waits for the first byte.
func ask(stream io.ReadWriter) {
	must(stream.Write([]byte{0}))
	must(io.ReadFull(stream, make([]byte, 1)))
}

// rate reads for a while, and returns the Mbit/s.
func rate(stream io.Reader, d time.Duration) float64 {
	buf, total, began := make([]byte, 32<<10), 0, time.Now()
	for time.Since(began) < d {
		total += must(stream.Read(buf))
	}
	return float64(total) * 8 / 1e6 / time.Since(began).Seconds()
}

// relayDialer dials relays on the carrier tcp, as a client that knows the time.
func relayDialer(dial tunnelserver.DialFunc) carrier.Dialer {
	span := func() timebound.Span { return timebound.Exactly(time.Now()) }
	return carrier.Dialer{Sockets: carrier.Sockets{DialTCP: dial}, Now: time.Now, Span: span}
}
