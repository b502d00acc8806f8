package main

// Section 4 of docs/carriers.md: the dialer's side of the carrier udp. The relays
// use a fork of quic-go, and this uses quic-go itself.

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quic-go/quic-go"
)

const (
	maxDatagram            = 1232
	lastPart, hasTimestamp = 1, 2
)

// A flow carries QUIC's packets in sealed datagrams. It is a net.PacketConn with one peer.
type flow struct {
	net.Conn
	secret, id []byte
	timestamp  int64
	sent       atomic.Int32
	answered   atomic.Bool

	// The packet that is being put together. Its parts must come in order, as they do on one machine.
	packet       []byte
	number, part int
}

func (f *flow) WriteTo(packet []byte, _ net.Addr) (int, error) {
	flags, opening := 0, []byte(nil)
	if !f.answered.Load() {
		flags, opening = hasTimestamp, cat(u64(f.timestamp), shapeOf(f.secret))
	}
	const head = 8 + 4 + 1 + 1 + 2
	parts := slices.Collect(slices.Chunk(packet, maxDatagram-boxExtra-head-len(opening)))
	first := int(f.sent.Add(int32(len(parts)))) - len(parts) + 1
	for i, data := range parts {
		if i == len(parts)-1 {
			flags |= lastPart
		}
		plain := cat(f.id, u32(first+i), u8(i), u8(flags), u16(len(data)), opening, data)
		if _, err := f.Write(sealBox(f.secret, "a datagram from the dialer", plain, nil)); f.fatal(err) {
			return 0, err
		}
	}
	return len(packet), nil
}

// fatal reports whether an error ends the flow. Once it has been answered, ICMP's do not.
func (f *flow) fatal(err error) bool {
	return err != nil && !(f.answered.Load() && errors.Is(err, syscall.ECONNREFUSED))
}

func (f *flow) ReadFrom(p []byte) (int, net.Addr, error) {
	for box := make([]byte, 1500); ; {
		n, err := f.Read(box)
		if f.fatal(err) {
			return 0, nil, err
		}
		if n < boxExtra {
			continue
		}
		plain, err := openBox(f.secret, "a datagram from the listener", box[:n], nil)
		if err == nil && f.assemble(&reader{b: plain}) {
			return copy(p, f.packet), f.RemoteAddr(), nil
		}
	}
}

// assemble takes one datagram, and reports whether that completed a packet.
func (f *flow) assemble(r *reader) bool {
	id, number, part, flags := r.take(8), r.u32(), r.u8(), r.u8()
	data := r.take(r.u16())
	if r.bad || !slices.Equal(id, f.id) || number <= f.number {
		return false
	}
	f.answered.Store(true)
	switch {
	case part == 0:
		f.packet = data
	case number == f.number+1 && part == f.part+1:
		f.packet = cat(f.packet, data)
	default:
		return false
	}
	f.number, f.part = number, part
	return flags&lastPart != 0 && len(f.packet) > 0
}

// These keep quic-go from warning that it cannot enlarge the buffers.
func (f *flow) SetReadBuffer(int) error  { return nil }
func (f *flow) SetWriteBuffer(int) error { return nil }

// A quicStream shakes hands at its first Write, whose bytes go in the first flight.
type quicStream struct {
	net.Conn  // the socket
	to        *contact
	timestamp int64
	deadline  time.Time

	transport *quic.Transport
	conn      *quic.Conn
	stream    *quic.Stream
}

func (s *quicStream) Write(p []byte) (int, error) {
	if s.transport == nil {
		return len(p), s.shake(p)
	}
	if s.stream == nil {
		return 0, net.ErrClosed
	}
	return s.stream.Write(p)
}

func (s *quicStream) Read(p []byte) (int, error) { return s.stream.Read(p) }

func (s *quicStream) shake(first []byte) (err error) {
	config := proving(s.to.public)
	config.NextProtos = []string{"hopscotch-carrier/1"}
	for name := range slices.Chunk(first, 255) {
		config.NextProtos = append(config.NextProtos, string(name))
	}
	ctx, cancel := context.WithDeadline(context.Background(), s.deadline)
	defer cancel()
	s.transport = &quic.Transport{Conn: &flow{Conn: s.Conn, secret: s.to.secret, id: random(8), timestamp: s.timestamp}}
	if s.conn, err = s.transport.Dial(ctx, s.RemoteAddr(), config, nil); err != nil {
		return err
	}
	if s.stream, err = s.conn.AcceptStream(ctx); err != nil {
		return err
	}
	s.stream.SetDeadline(s.deadline)
	zero, err := readN(s.stream, 1)
	if err == nil && zero[0] != 0 {
		return errors.New("the stream does not begin with a zero")
	}
	return err
}

func (s *quicStream) Close() error {
	if s.stream != nil {
		s.stream.Close()
		io.Copy(io.Discard, s.stream) // until the relay has ended its half too
	}
	if s.conn != nil {
		s.conn.CloseWithError(0, "")
	}
	if s.transport != nil {
		s.transport.Close()
	}
	return s.Conn.Close()
}
