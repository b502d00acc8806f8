// Package line tells a slow line from a dead one. It measures the round trip, and
// gives up on work only once that has stopped making progress.
//
// It trusts no peer: one that drags its answers out is given up too, only later.
package line

import (
	"context"
	"net"
	"sync/atomic"
	"time"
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
	quickest atomic.Int64 // of the TCP handshakes so far
	progress Progress     // of all its connections
}

// NewMeter returns a Meter for the line that dial uses.
func NewMeter(dial Dialer) *Meter { return &Meter{dial: dial} }

// Dial is a Dialer.
func (m *Meter) Dial(ctx context.Context, addr string) (net.Conn, error) {
	start := time.Now()
	conn, err := m.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	took, best := int64(time.Since(start)), m.quickest.Load()
	if best == 0 || took < best {
		m.quickest.Store(max(took, 1))
	}
	return m.progress.Conn(conn), nil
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
