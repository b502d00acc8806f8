// Package udp is the carrier whose port looks filtered: it sends nothing to
// anyone who lacks the secret. An observer sees datagrams of random bytes.
//
// Inside those runs QUIC, for its TLS handshake and its recovery of lost
// packets, with one stream. The first bytes travel in the ClientHello, and the
// listener answers on the stream without waiting for the handshake to end, so
// the carrier adds no round trip.
//
// It trusts nothing but the listener's key. A flow, which is the datagrams of one QUIC
// connection, stays with the address that opened it, so a dialer whose address changes
// must dial again.
package udp

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/apernet/quic-go"

	"example.com/hopscotch/internal/carrier"
)

// socketBuffer is asked of the kernel, whose default holds too short a burst.
const socketBuffer = 2 << 20

// Carrier implements [carrier.Carrier].
type Carrier struct{}

func (Carrier) Dial(ctx context.Context, sockets carrier.Sockets, flight carrier.Flight) (net.Conn, error) {
	if sockets.DialUDP == nil {
		return nil, carrier.ErrNoSocket
	}
	socket, err := sockets.DialUDP(ctx, flight.Addr.String())
	if err != nil {
		return nil, err
	}
	enlargeBuffer(socket)
	if flight.Uncut {
		flight.Shape = flight.Shape.Frugal() // or the listener would cut its first packets
	}
	f := newFlow(carrier.NewFlightID(), flight.Secret, flight.Shape, carrier.Dialing)
	if flight.Uncut {
		f.limit = uncutLimit(flight.Shape)
	}
	if flight.Thinned != nil {
		f.spacing = newSpacing()
	}
	f.local, f.remote = socket.LocalAddr(), net.UDPAddrFromAddrPort(flight.Addr)
	f.backlog.headStart = dialerWindow - minWindow
	f.open = &opening{flight.Timestamp, flight.Shape}

	icmp := &hearsay{flow: f, began: time.Now(), grace: flight.HeedICMPAfter}
	f.send = func(datagram []byte) {
		// The kernel may report an earlier datagram's refusal in place of sending this one. Any other failure is a lost datagram.
		if _, err := socket.Write(datagram); errors.Is(err, syscall.ECONNREFUSED) {
			icmp.take(err)
			socket.Write(datagram)
		}
		if flight.Sent != nil {
			flight.Sent()
		}
	}
	var reading sync.WaitGroup
	reading.Go(func() { readAnswers(socket, f, flight, icmp) })
	transport := &quic.Transport{Conn: f}
	release := func() {
		f.Close()
		transport.Close()
		socket.Close()
		reading.Wait()
	}

	c, err := dialQUIC(ctx, transport, f, flight)
	if err != nil {
		if release(); context.Cause(f.alive) == errRefused {
			return carrier.NewRefusal(socket), nil
		}
		return nil, cmp.Or(icmp.standing(), err)
	}
	c.dialed = true
	context.AfterFunc(c.quic.Context(), release)
	return c, nil
}

func readAnswers(socket net.Conn, f *flow, flight carrier.Flight, icmp *hearsay) {
	box := boxFrom(flight.Secret, carrier.Listening)
	answered := sync.OnceFunc(func() {
		icmp.disprove()
		f.answered()
		if flight.Answered != nil {
			flight.Answered()
		}
	})
	buf, received := make([]byte, readSize), int64(0)
	for {
		n, err := socket.Read(buf)
		if icmp.take(err) && f.alive.Err() == nil {
			continue
		}
		if err != nil {
			f.fail(err)
			return
		}
		if d, ok := openDatagram(box, buf[:n]); ok && d.flow == f.id {
			received += int64(n)
			if flight.MaxReceived > 0 && received > flight.MaxReceived {
				f.fail(errProtocol)
				return
			}
			if answered(); !d.refusal {
				f.receive(d)
				if f.spacing.thinned() {
					flight.Thinned()
				}
			} else if ed25519.Verify(flight.Public[:], refusalOf(f.id), d.data) {
				f.fail(errRefused)
				return
			}
		}
	}
}

func (Carrier) Listen(cfg carrier.ListenConfig) (net.Listener, error) {
	if cfg.Sockets.ListenUDP == nil {
		return nil, carrier.ErrNoSocket
	}
	cert, err := certificate(cfg.Key)
	if err != nil {
		return nil, err
	}
	socket, err := cfg.Sockets.ListenUDP(cfg.Addr)
	if err != nil {
		return nil, err
	}
	enlargeBuffer(socket)
	// The socket stays open a little longer, for telling peers that we have closed.
	stopReading := func() error { return socket.SetReadDeadline(time.Now()) }
	l := &listener{
		Listener: carrier.NewListener(socket.LocalAddr(), cfg.Key, stopReading),
		socket:   socket,
		read:     readerOf(socket),
		key:      cfg.Key,
		refused:  cfg.Refused,
		arrivals: make(chan *arrival, maxArrivals),
		refusals: make(chan *arrival, maxRefusals),
		cert:     cert,
		filter:   cfg.NewReplayFilter(),
		meter:    cfg.Meter,
		flows:    map[carrier.FlightID]*flow{},
	}
	l.singly.Store(!canSegment(socket))
	l.Go(l.readDatagrams)
	l.Go(l.routeDatagrams)
	l.Go(l.sendRefusals)
	l.Go(l.boundMemory)
	return l, nil
}

func enlargeBuffer(socket any) {
	if udp, ok := socket.(interface{ SetReadBuffer(int) error }); ok {
		udp.SetReadBuffer(socketBuffer)
	}
}
