package host

import (
	"math/bits"
	"net"
	"sync"
	"time"
)

// Nothing can overtake what the kernel holds, so it gets little beyond what is in flight: at most what
// is written in unsentTime. With much less it runs dry between two writes. BBR then
// takes the sender for idle, never ends its start, and keeps the line's queue overflowing.
const (
	unsentTime              = 30 * time.Millisecond
	leastUnsent, mostUnsent = 16 << 10, 512 << 10
	unsentPeriod            = 200 * time.Millisecond
)

// An unsentLimit follows the rate at which a connection is written to.
type unsentLimit struct {
	limit   int
	written int64
	since   time.Time
}

// wrote reports whether the limit has changed. That falls by half a period at most, since a lost packet stops the writes for a while.
func (u *unsentLimit) wrote(bytes int, now time.Time) (changed bool) {
	u.written += int64(bytes)
	elapsed := now.Sub(u.since)
	if elapsed < unsentPeriod {
		return false
	}
	wanted := min(u.written*int64(unsentTime)/int64(elapsed), mostUnsent)
	limit := max(1<<bits.Len64(uint64(wanted/2)), u.limit>>(elapsed/unsentPeriod), leastUnsent)
	changed = limit != u.limit
	*u = unsentLimit{limit: limit, since: now}
	return changed
}

// A shortQueued is a carrier's socket.
type shortQueued struct {
	*net.TCPConn
	mu     sync.Mutex
	unsent unsentLimit
}

// KeepQueueShort wraps a TCP connection, as Sockets does its own.
func KeepQueueShort(conn net.Conn, err error) (net.Conn, error) {
	if tcp, ok := conn.(*net.TCPConn); ok && limitUnsent(tcp, leastUnsent) {
		return &shortQueued{TCPConn: tcp, unsent: unsentLimit{limit: leastUnsent, since: time.Now()}}, err
	}
	return conn, err
}

func (c *shortQueued) Write(p []byte) (int, error) {
	n, err := c.TCPConn.Write(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unsent.wrote(n, time.Now()) {
		limitUnsent(c.TCPConn, c.unsent.limit)
	}
	return n, err
}

type shortQueueing struct{ net.Listener }

func (ln shortQueueing) Accept() (net.Conn, error) { return KeepQueueShort(ln.Listener.Accept()) }
