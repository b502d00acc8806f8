package rpc

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	writeTimeout = 20 * time.Second
	// fairBacklog is what a connection may queue however much the others do.
	fairBacklog = 16 << 10
)

// A budget is an amount of memory or work that many connections share.
type budget struct {
	used  atomic.Int64
	limit int
}

// take claims n if that keeps use within the given fraction of the limit.
func (b *budget) take(n int, fraction float64) bool {
	if float64(b.used.Add(int64(n))) > fraction*float64(b.limit) {
		b.give(n)
		return false
	}
	return true
}

func (b *budget) give(n int) { b.used.Add(-int64(n)) }

// An outbox writes frames without ever making the sender wait for a slow
// peer. Frames that queue up during one write leave together in the next.
type outbox struct {
	conn    net.Conn
	memory  *budget
	writers *sync.WaitGroup

	mu      sync.Mutex
	queued  []byte
	backlog int // bytes queued or being written; a writer runs while it is not 0
	closed  bool
}

// send queues a frame. It reports false if the peer is too far behind.
func (o *outbox) send(k kind, id uint64, body []byte) bool {
	size := headerSize + len(body)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return false
	}
	if o.backlog <= fairBacklog {
		o.memory.used.Add(int64(size))
	} else if !o.memory.take(size, 1) {
		return false
	}
	if o.backlog == 0 {
		o.writers.Go(o.write)
	}
	o.backlog += size
	o.queued = appendFrame(o.queued, k, id, body)
	return true
}

func (o *outbox) write() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.queued) > 0 {
		b := o.queued
		o.queued = nil
		o.mu.Unlock()
		o.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := o.conn.Write(b); err != nil {
			o.conn.Close()
		}
		o.mu.Lock()
		o.backlog -= len(b)
		o.memory.give(len(b))
	}
}

// close closes the connection. No writer starts after it.
func (o *outbox) close() {
	o.mu.Lock()
	o.closed = true
	o.mu.Unlock()
	o.conn.Close()
}
