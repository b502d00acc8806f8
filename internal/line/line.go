// Package line tells a slow line from a dead one. It measures the round trip, and
// gives up on work only once that has stopped making progress.
//
// It trusts no peer: one that drags its answers out is given up too, only later.
package line

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/tunnel/carrier"
)

// A Dialer opens a TCP connection. Its context bounds only the dialing.
type Dialer = func(ctx context.Context, addr string) (net.Conn, error)

// Waits are multiples of the round trip, which is assumed until it has been
// measured, and is always kept within bounds.
const (
	assumedRTT = 200 * time.Millisecond
	leastRTT   = 50 * time.Millisecond
	mostRTT    = 8 * time.Second
)

// A Meter learns a line's round trip from the connections made over it. It is
// safe for concurrent use.
type Meter struct {
	dial     Dialer
	quickest atomic.Int64 // of the handshakes so far
	progress Progress     // of all its connections
}

// NewMeter returns a Meter for the line that dial uses.
func NewMeter(dial Dialer) *Meter { return &Meter{dial: dial} }

// Dial is a Dialer.
func (m *Meter) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return m.connections(m.dial)(ctx, addr)
}

// Sockets returns the same sockets, with what they dial counted as on this line.
func (m *Meter) Sockets(s carrier.Sockets) carrier.Sockets {
	if s.DialTCP != nil {
		s.DialTCP = m.connections(s.DialTCP)
	}
	if s.DialUDP != nil {
		s.DialUDP = m.datagrams(s.DialUDP)
	}
	return s
}

func (m *Meter) connections(dial Dialer) Dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		start := time.Now()
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		m.note(time.Since(start))
		return m.progress.Conn(conn), nil
	}
}

func (m *Meter) datagrams(dial Dialer) Dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return &timedSocket{Conn: conn, meter: m, opened: time.Now()}, nil
	}
}

func (m *Meter) note(roundTrip time.Duration) {
	if best := m.quickest.Load(); best == 0 || int64(roundTrip) < best {
		m.quickest.Store(max(int64(roundTrip), 1))
	}
}

// A timedSocket takes the wait for its first datagram as a round trip.
type timedSocket struct {
	net.Conn
	meter  *Meter
	opened time.Time
	first  sync.Once
}

func (s *timedSocket) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	if n > 0 {
		s.first.Do(func() { s.meter.note(time.Since(s.opened)) })
		s.meter.progress.add(n)
	}
	return n, err
}

// SetReadBuffer lets a carrier reach the socket underneath.
func (s *timedSocket) SetReadBuffer(bytes int) error {
	if udp, ok := s.Conn.(interface{ SetReadBuffer(int) error }); ok {
		return udp.SetReadBuffer(bytes)
	}
	return errors.ErrUnsupported
}

// Measured reports whether RTT is more than a guess.
func (m *Meter) Measured() bool { return m.quickest.Load() != 0 }

// RTT returns the round trip.
func (m *Meter) RTT() time.Duration {
	if !m.Measured() {
		return assumedRTT
	}
	return min(max(time.Duration(m.quickest.Load()), leastRTT), mostRTT)
}

// Late reports whether something that should take limit, and has taken elapsed,
// is late. While other bytes are arriving it may only be queued behind them, and
// a second try would lengthen the queue. So then it gets up to four times as long.
func (m *Meter) Late(elapsed, limit time.Duration) bool {
	quiet := m.progress.Silence(time.Time{}) > 2*m.RTT()
	return elapsed > limit && quiet || elapsed > 4*limit
}

// Patience returns how long a live peer may seem silent. TCP takes about two
// round trips to make good a lost segment, and twice that if it is lost again;
// it can happen in each direction.
func Patience(rtt time.Duration) time.Duration { return max(8*time.Second, 10*rtt) }
