package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"example.com/hopscotch/internal/tunnel"
)

// quicDesign is the rival: QUIC packets, each behind its length, over whichever
// carrier last named the session. It is spared WebSocket and any check of who
// names a session, and its packets are as large as quic-go allows.
func quicDesign(servers link) func(link) session {
	os.Setenv("QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING", "true")
	config := &quic.Config{InitialPacketSize: 1452, DisablePathMTUDiscovery: true, MaxIdleTimeout: 2 * time.Minute}
	inner, outer := selfSigned(), selfSigned()
	inner.NextProtos = []string{"bench"}
	portal, target := newPackets(), serve(fountain)
	ln := must(quic.Listen(portal, inner, config))
	go func() {
		for {
			conn := must(ln.Accept(context.Background()))
			go func() {
				if stream, err := conn.AcceptStream(context.Background()); err == nil {
					out := must(net.Dial("tcp", target))
					defer out.Close()
					go io.Copy(out, stream)
					io.Copy(stream, out)
				}
			}()
		}
	}()
	toPortal := servers.warm(serve(func(c net.Conn) {
		var id packetAddr
		if _, err := io.ReadFull(c, id[:]); err == nil {
			portal.carry(id, c)
		}
	}))
	relay := serve(func(c net.Conn) {
		if conn := tls.Server(c, outer); conn.Handshake() == nil {
			tunnel.Join(conn, toPortal())
		}
	})
	return func(over link) session {
		s := &quicSession{packets: newPackets(), over: over, relay: relay}
		rand.Read(s.id[:])
		s.move()
		s.conn = must(quic.Dial(context.Background(), s.packets, s.id, &tls.Config{InsecureSkipVerify: true, NextProtos: inner.NextProtos}, config))
		return s
	}
}

type quicSession struct {
	id      packetAddr
	packets *packets
	over    link
	relay   string
	carrier net.Conn
	conn    *quic.Conn
}

func (s *quicSession) open() io.ReadWriter { return must(s.conn.OpenStream()) }
func (s *quicSession) close()              { go s.conn.CloseWithError(0, "") }

func (s *quicSession) move() {
	if s.carrier != nil {
		s.carrier.Close()
	}
	s.carrier = must(s.over.dial(context.Background(), s.relay))
	conn := tls.Client(s.carrier, &tls.Config{InsecureSkipVerify: true})
	must(conn.Write(s.id[:]))
	go s.packets.carry(s.id, conn)
}

type packetAddr [16]byte

func (packetAddr) Network() string  { return "session" }
func (a packetAddr) String() string { return string(a[:]) }

type packet struct {
	data []byte
	from packetAddr
}

// packets is a net.PacketConn whose peers are sessions.
type packets struct {
	id  packetAddr
	in  chan packet
	out sync.Map // packetAddr to chan []byte
}

func newPackets() *packets {
	p := &packets{in: make(chan packet, 32)}
	rand.Read(p.id[:])
	return p
}

func (p *packets) queue(id packetAddr) chan []byte {
	q, ok := p.out.Load(id)
	if !ok {
		q, _ = p.out.LoadOrStore(id, make(chan []byte, 512))
	}
	return q.(chan []byte)
}

func (p *packets) carry(id packetAddr, c net.Conn) {
	lost := make(chan struct{})
	defer close(lost)
	go func() {
		q, w := p.queue(id), bufio.NewWriterSize(c, 16<<10)
		for {
			select {
			case data := <-q:
				w.Write(binary.BigEndian.AppendUint16(w.AvailableBuffer(), uint16(len(data))))
				if w.Write(data); len(q) == 0 {
					w.Flush()
				}
			case <-lost:
				return
			}
		}
	}()
	r := bufio.NewReaderSize(c, 16<<10)
	for length := make([]byte, 2); ; {
		if _, err := io.ReadFull(r, length); err != nil {
			return
		}
		data := make([]byte, binary.BigEndian.Uint16(length))
		if _, err := io.ReadFull(r, data); err != nil {
			return
		}
		p.in <- packet{data, id}
	}
}

func (p *packets) ReadFrom(b []byte) (int, net.Addr, error) {
	next := <-p.in
	return copy(b, next.data), next.from, nil
}

func (p *packets) WriteTo(b []byte, to net.Addr) (int, error) {
	select {
	case p.queue(to.(packetAddr)) <- append([]byte(nil), b...):
	default:
	}
	return len(b), nil
}

func (p *packets) Close() error                     { return nil }
func (p *packets) LocalAddr() net.Addr              { return p.id }
func (p *packets) SetDeadline(time.Time) error      { return nil }
func (p *packets) SetReadDeadline(time.Time) error  { return nil }
func (p *packets) SetWriteDeadline(time.Time) error { return nil }
