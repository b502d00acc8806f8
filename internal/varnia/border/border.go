// Package border puts an imperfect network under real sockets, with no
// privileges: delay, loss, narrow lines, partitions and silent blocks.
//
// It works on the dialing side alone. For TCP it has bytes and no packets, so it
// imitates what TCP makes of each fault. A lost segment arrives late and holds
// up those behind it; a cut link delivers nothing, not even a close, and
// recovers only at the next retransmission. Slow start is not imitated.
// UDP's datagrams cross the same links and lines, and are simply late or lost.
//
// It is test equipment, and trusts whoever can reach it.
package border

import (
	"context"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// TCP's constants, as Linux has them.
const (
	segmentSize   = 1448
	initialWindow = 10 * segmentSize
	firstSYNRetry = time.Second
	synRetries    = 6
	minRTO        = 200 * time.Millisecond
	maxRTO        = 2 * time.Minute
	orphanLife    = 2 * time.Minute // how long a closed socket tries to deliver
)

// Conditions are the state of a link at one moment, seen from the dialer.
type Conditions struct {
	RTT  time.Duration
	Loss float64 // share of packets, each way
	// CutOut and CutIn silently drop all that the dialer sends, or is sent.
	CutOut, CutIn bool
	// Gone says that the dialer's machine is no more. Not even its kernel answers on a connection that it has left.
	Gone bool
	// PausedUntil holds data back while one end is paused. Its kernel still
	// completes handshakes and acknowledges, so nobody backs off.
	PausedUntil time.Time
	// Blocks silently drops, both ways, the connections that have this look. TCP's
	// handshake has none, so it still completes.
	Blocks Look
	// Allowance, if not zero, silences a connection once it has carried this many
	// bytes, counting both ways.
	Allowance int
}

// A Link is the path between a dialer and one address.
type Link struct {
	// Conditions returns the present conditions. It is called for every write.
	Conditions func() Conditions
	// Up and Down, if not nil, limit the dialer's bandwidth.
	Up, Down *Line
	// Grain, if not zero, makes data arrive only at its multiples, so that a process
	// with many links wakes once for them all. Short links are left exact.
	Grain time.Duration
	// Record, if not nil, is given each connection's first flight. It must not wait.
	Record func(Flight)
}

// arrival returns when what leaves at a time has crossed the link. It is rounded to
// the grain at random, so that the mean delay stays exact.
func (l Link) arrival(c Conditions, left time.Time) time.Time {
	const leastGrains = 10 // in a round trip
	exact := left.Add(c.RTT / 2)
	if l.Grain == 0 || c.RTT < leastGrains*l.Grain {
		return exact
	}
	late := exact.Add(rand.N(l.Grain))
	return late.Add(-(time.Duration(late.UnixNano()) % l.Grain))
}

// A Line is one direction of an access line, shared by its owner's connections.
type Line struct {
	kbit int

	mu   sync.Mutex
	free time.Time
}

// NewLine returns a line of the given speed, or nil, no limit, for zero.
func NewLine(kbit int) *Line {
	if kbit == 0 {
		return nil
	}
	return &Line{kbit: kbit}
}

// carry returns when n bytes offered at now have left the line.
func (l *Line) carry(now time.Time, n int) time.Time {
	if l == nil {
		return now
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = later(l.free, now).Add(time.Duration(n) * 8 * time.Millisecond / time.Duration(l.kbit))
	return l.free
}

// Dial waits as long as a handshake over the link would take, then calls dial
// and returns its connection as the link would treat it.
func (l Link) Dial(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	for try := 0; try <= synRetries; try++ {
		c := l.Conditions()
		if c.CutOut || c.CutIn || lost(c.Loss) || lost(c.Loss) {
			if err := sleep(ctx, firstSYNRetry<<try); err != nil {
				return nil, err
			}
			continue
		}
		if err := sleep(ctx, c.RTT); err != nil {
			return nil, err
		}
		socket, err := dial(ctx)
		if err != nil {
			return nil, err
		}
		return newConn(socket, l, c.RTT), nil
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Err: os.NewSyscallError("connect", syscall.ETIMEDOUT)}
}

// recovery returns how much later n bytes arrive because of loss. A loss with
// later segments behind it is noticed in a round trip; one at the tail, or of a
// retransmission, waits for a timer.
func recovery(c Conditions, n int) time.Duration {
	if c.Loss == 0 {
		return 0
	}
	var worst time.Duration
	for left := max(n, 1); left > 0; left -= segmentSize {
		if !lost(c.Loss) {
			continue
		}
		wait := c.RTT + c.RTT/4
		if left <= segmentSize {
			wait = 2*c.RTT + minRTO
		}
		for rto := c.RTT + minRTO; rto < maxRTO && lost(c.Loss); rto *= 2 {
			wait += rto
		}
		worst = max(worst, wait)
	}
	return worst
}

func lost(share float64) bool { return share > 0 && rand.Float64() < share }

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func sleep(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
	case <-timer.C:
		return nil
	}
}
