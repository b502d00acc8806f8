package uplink

import (
	"net"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel/mux"
)

// A Size is how many streams an uplink may have. Both ends must agree on it.
type Size int

const (
	OfRelay Size = MaxStreams
	// OfLifeline has two for each of its places, since all its people may want one portal.
	OfLifeline Size = 1 << 15
)

const (
	// sharedLimit is one that no honest end reaches. Each keeps to less, by evicting whoever holds the most.
	sharedLimit = 256 << 20
	// growth is low, since what a window has to spare is a queue at the relay.
	growth = 2
	// One stream in unacceptedShare may wait for Accept. More are aborted.
	unacceptedShare = 16

	// Nothing can overtake a write, so one should take about quickWrite at most. On a fast line they are large, and so few.
	minWrite, maxWrite = 8 << 10, 64 << 10
	quickWrite         = 2 * time.Millisecond
	// Most uplinks are idle, and read with a small buffer.
	minRead, maxRead = 2 << 10, 18 << 10
)

var writeBuffers = sync.Pool{New: func() any { return new([maxWrite]byte) }}

// RelayEnd starts an uplink on a connection whose Attach was admitted.
func RelayEnd(conn net.Conn, shape carrier.Shape) (*Uplink, error) {
	return OfRelay.Opener(conn, shape)
}

// Opener starts the end that takes a relay's part.
func (size Size) Opener(conn net.Conn, shape carrier.Shape) (*Uplink, error) {
	u, err := size.start(conn, shape, mux.Config{Client: true}, func(s *mux.Stream) net.Conn { return s })
	if err == nil {
		go u.pingWhenUnanswered()
	}
	return u, err
}

// Server starts the other end, for package uplinkserver. See [mux.Config] for charge.
// Each stream that the relay opens is passed through wrap, and the uplink closes if that returns nil.
func (size Size) Server(conn net.Conn, shape carrier.Shape, charge func(int) bool, wrap func(*mux.Stream) net.Conn) (*Uplink, error) {
	return size.start(conn, shape, mux.Config{Charge: charge}, wrap)
}

// start returns an uplink whose goroutines end when it closes.
func (size Size) start(conn net.Conn, shape carrier.Shape, cfg mux.Config, wrap func(*mux.Stream) net.Conn) (*Uplink, error) {
	if err := conn.SetDeadline(time.Time{}); err != nil {
		return nil, err
	}
	u := &Uplink{
		conn: &timedConn{Conn: conn, began: time.Now(), sent: make(chan struct{}, 1)}, shape: shape,
		accepted: make(chan net.Conn, size/unacceptedShare), closed: make(chan struct{}),
	}
	sendable := make(chan struct{}, 1)
	cfg.Limits, cfg.Growth, cfg.Wake = mux.Limits{Streams: int(size), Shared: sharedLimit}, growth, func() { host.Wake(sendable) }
	cfg.Accept = func(s *mux.Stream) { u.offer(s, wrap(s)) }
	u.mux = mux.New(cfg)
	go u.send(sendable)
	go u.receive()
	go u.keepAlive(usualKeepAlive)
	return u, nil
}

func (u *Uplink) offer(s *mux.Stream, wrapped net.Conn) {
	if wrapped == nil {
		u.Close()
		return
	}
	select {
	case u.accepted <- wrapped:
	default:
		s.Abort()
		wrapped.Close()
	}
}

func (u *Uplink) receive() {
	defer u.Close()
	for buf := make([]byte, minRead); ; {
		n, err := u.conn.Read(buf)
		if u.mux.Receive(buf[:n]) != nil || err != nil {
			return
		}
		if n == len(buf) && n < maxRead {
			buf = make([]byte, min(3*n, maxRead))
		}
	}
}

func (u *Uplink) send(sendable <-chan struct{}) {
	defer u.Close()
	for size := minWrite; u.Open(); {
		began := time.Now()
		n, err := u.write(size)
		switch {
		case err != nil:
			return
		case n == 0:
			<-sendable
		case time.Since(began) > quickWrite:
			size = max(size/2, minWrite)
		case n > size/2:
			size = min(size+minWrite/2, maxWrite)
		}
	}
}

// write sends whole frames, up to a size.
func (u *Uplink) write(size int) (n int, err error) {
	buf := writeBuffers.Get().(*[maxWrite]byte)
	defer writeBuffers.Put(buf)
	for more := 1; more > 0; n += more {
		more = u.mux.Fill(buf[n:size])
	}
	if n == 0 {
		return 0, nil
	}
	// Only streams' frames count, or each answer to a ping would call for another ping.
	if n > 2*mux.HeaderSize || slices.ContainsFunc(mux.Parse(buf[:n]), func(f mux.Frame) bool { return f.Stream != 0 }) {
		u.conn.noteSent()
		if u.pingIsDue() {
			u.Ping()
			n += u.mux.Fill(buf[n:size])
		}
	}
	return u.conn.Write(buf[:n])
}
