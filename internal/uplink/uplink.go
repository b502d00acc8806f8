// Package uplink is the protocol between a relay and its portal: the volunteer's
// link, the enroller where it enrols, and the uplink, which is the one connection
// that carries its clients and its registrations.
//
// Each end trusts only the key that the other proves. A portal believes
// nothing that a relay says, and a relay checks what the council signed.
// docs/protocol-relay.md is the specification.
package uplink

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/tunnel/credit"
)

const (
	// MaxStreams bounds the open streams of one uplink, and so a relay's clients.
	MaxStreams = 4096
	// Timeout bounds a handshake, and the exchange of a message and its answer.
	Timeout = 15 * time.Second
)

// A Purpose is the first byte of each stream.
type Purpose uint8

const (
	Forward    Purpose = iota // relay to portal: ClientGroups and a client's carrier follow
	Register                  // relay to portal: a Write, answered by message.Delivered
	Leave                     // relay to portal: it is withdrawing; the portal closes the stream
	SendStatus                // portal to relay: a Status
	Time                      // relay to portal: nothing, answered by a timebound.Span
	CapReached                // relay to portal: as Leave, because its monthly cap is used up
)

// A Uplink is an attached relay's connection to its portal. It is safe for
// concurrent use.
type Uplink struct {
	mux     *yamux.Session
	conn    *timedConn
	counted *countedConn // at the portal's end
	shape   carrier.Shape
	timing  Timing
	pending atomic.Pointer[ping]
}

// RelayEnd starts an uplink on a connection whose Attach was admitted.
func RelayEnd(conn net.Conn, shape carrier.Shape) (*Uplink, error) {
	t, err := start(conn, yamux.Client, shape, Timing{Lag: new(Lag)})
	if err == nil {
		go t.expectReplies()
	}
	return t, err
}

// PortalEnd is the other end of RelayEnd. The bytes that wait in the uplink's
// streams are charged to unread, and the uplink closes if that cannot grow.
func PortalEnd(conn net.Conn, shape carrier.Shape, timing Timing, unread *quota.Claim) (*Uplink, error) {
	counted := &countedConn{Conn: conn, claim: unread, unread: make(map[uint32]int64)}
	t, err := start(counted, yamux.Server, shape, timing)
	if err == nil {
		t.counted = counted
	}
	return t, err
}

func muxConfig() *yamux.Config {
	config := yamux.DefaultConfig()
	config.MaxIncomingStreams = MaxStreams
	config.MaxMessageSize = 16 << 10 // one of the carrier's records, so that a download holds nothing up for long
	config.ReadBufSize = 0           // the carrier has a buffer already
	config.LogOutput = io.Discard    // its lines can hold addresses
	// Its own pings have a fixed rhythm. It still measures one round trip, at the start.
	config.EnableKeepAlive, config.MeasureRTTInterval = false, math.MaxInt64
	return config
}

type muxFunc func(net.Conn, *yamux.Config, func() (yamux.MemoryManager, error)) (*yamux.Session, error)

// start returns an uplink whose goroutines end when it closes.
func start(conn net.Conn, end muxFunc, shape carrier.Shape, timing Timing) (*Uplink, error) {
	conn.SetDeadline(time.Time{})
	timed := &timedConn{Conn: conn, began: time.Now(), sent: make(chan struct{}, 1)}
	config := muxConfig()
	mux, err := end(credit.Repay(timed, config, windowDoublings), config, new(spare).allowance)
	if err != nil {
		return nil, err
	}
	t := &Uplink{mux: mux, conn: timed, shape: shape, timing: timing}
	t.Ping() // to learn the lag
	go t.keepAlive()
	return t, nil
}

// Open opens a stream. It costs no round trip.
func (t *Uplink) Open(ctx context.Context, purpose Purpose) (net.Conn, error) {
	stream, err := t.mux.OpenStream(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := stream.Write([]byte{byte(purpose)}); err != nil {
		stream.Reset()
		return nil, err
	}
	return stream, nil
}

// Accept returns the next stream that the other end opened. Call ReadPurpose on it.
func (t *Uplink) Accept() (net.Conn, error) {
	stream, err := t.mux.AcceptStream()
	switch {
	case err != nil:
		return nil, err
	case t.counted != nil:
		return &countedStream{Stream: stream, conn: t.counted, opening: openingSize}, nil
	}
	return stream, nil
}

// ReadPurpose reads what an accepted stream is for.
func ReadPurpose(stream net.Conn) (purpose Purpose, err error) {
	err = readOpening(stream, &purpose)
	return purpose, err
}

// readOpening reads something of fixed size, with which a stream begins.
func readOpening(stream net.Conn, into any) error {
	stream.SetReadDeadline(time.Now().Add(Timeout))
	defer stream.SetReadDeadline(time.Time{})
	return binary.Read(stream, binary.BigEndian, into)
}

// Call sends a message on a stream of its own, and reads the answer. With a
// nil answer it waits for the other end to close the stream. The request may be nil too.
func (t *Uplink) Call(ctx context.Context, purpose Purpose, request, answer wire.Coder) error {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	stream, err := t.Open(ctx, purpose)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	if request != nil {
		if err := Send(stream, request); err != nil {
			return err
		}
	}
	if answer != nil {
		return Receive(stream, answer, MaxAnswer)
	}
	if _, err := stream.Read(make([]byte, 1)); err != io.EOF {
		return err
	}
	return nil
}

// Done returns a channel that is closed once the uplink is.
func (t *Uplink) Done() <-chan struct{} { return t.mux.CloseChan() }

// Close closes the uplink and all its streams.
func (t *Uplink) Close() { t.mux.Close() }

// Send writes a message: its length in four bytes, and its encoding.
func Send(w io.Writer, m wire.Coder) error {
	b := wire.Append(make([]byte, 4, 512), m)
	binary.BigEndian.PutUint32(b, uint32(len(b)-4))
	_, err := w.Write(b)
	return err
}

// Receive reads a message of at most limit bytes.
func Receive(r io.Reader, m wire.Coder, limit int) error {
	var length [4]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return err
	}
	n := int64(binary.BigEndian.Uint32(length[:]))
	if n > int64(limit) {
		return fmt.Errorf("%w: %d bytes is over the limit of %d", wire.ErrMalformed, n, limit)
	}
	b, err := io.ReadAll(io.LimitReader(r, n)) // grows only as bytes arrive
	if err != nil {
		return err
	}
	if int64(len(b)) < n {
		return io.ErrUnexpectedEOF
	}
	return wire.UnmarshalPrefix(b, m)
}

// Exchange sends a request on a connection from Dial, and reads the answer.
func Exchange(ctx context.Context, conn net.Conn, request, answer wire.Coder) error {
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	err := Send(conn, request)
	if err == nil {
		err = Receive(conn, answer, MaxAnswer)
	}
	if !stop() {
		return ctx.Err()
	}
	return err
}
