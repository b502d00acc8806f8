package rpc

import (
	"math/bits"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A peer has writeTimeout to take each writeSlice, so that a large answer passes a slow line.
	writeTimeout, writeSlice = 20 * time.Second, 64 << 10
	// writeGap is the least time between small writes while busyCalls are open. They then
	// carry many frames each, which spares both ends most of their system calls.
	writeGap  = 2 * time.Millisecond
	busyCalls = 4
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

// A memory is where an outbox gets room for what it queues beyond fairBacklog: a budget, or a [quota.Claim].
type memory interface {
	Grow(bytes int64) bool
	Shrink(bytes int64)
}

func (b *budget) Grow(n int64) bool { return b.take(int(n), 1) }
func (b *budget) Shrink(n int64)    { b.give(int(n)) }

// buffers are lent to outboxes, so that an idle connection holds none. The first are of fairBacklog, and each next size is twice the last.
var buffers [11]sync.Pool

// bufferFor returns an empty buffer that holds so many bytes, and under twice as many unless it is of the least size.
func bufferFor(size int) *[]byte {
	class := bits.Len(uint(size-1) / fairBacklog)
	if class < len(buffers) {
		if b, ok := buffers[class].Get().(*[]byte); ok {
			return b
		}
	}
	return new(make([]byte, 0, fairBacklog<<class))
}

func giveBack(b *[]byte) {
	if class := bits.Len(uint(cap(*b)-1) / fairBacklog); class < len(buffers) {
		*b = (*b)[:0]
		buffers[class].Put(b)
	}
}

// An outbox writes frames without ever making the sender wait for a slow
// peer. Frames that queue up during one write leave together in the next.
type outbox struct {
	conn    net.Conn
	memory  memory
	writers *sync.WaitGroup

	wrote time.Time // belongs to the writer

	mu      sync.Mutex
	queued  *[]byte // nil if there is nothing
	backlog int     // bytes queued or being written; a writer runs while it is not 0
	charged int     // bytes of memory
	busy    bool    // as the last sender said
	closed  bool
}

// send queues a frame. Busy says that busyCalls others are open. It reports false if the peer is too far behind.
func (o *outbox) send(k kind, id uint64, body []byte, busy bool) bool {
	size := headerSize + len(body)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return false
	}
	if more := o.backlog + size - o.charged; o.backlog > fairBacklog && more > 0 {
		more += fairBacklog // so that not every frame need ask
		if !o.memory.Grow(int64(more)) {
			return false
		}
		o.charged += more
	}
	if o.backlog == 0 {
		o.writers.Go(o.write)
	}
	o.backlog, o.busy = o.backlog+size, busy
	if o.queued == nil {
		o.queued = bufferFor(size)
	}
	if small := o.queued; len(*small)+size > cap(*small) {
		o.queued = bufferFor(len(*small) + size)
		*o.queued = append(*o.queued, *small...)
		giveBack(small)
	}
	*o.queued = appendFrame(*o.queued, k, id, body)
	return true
}

func (o *outbox) write() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.queued != nil {
		if wait := writeGap - time.Since(o.wrote); wait > 0 && o.busy && len(*o.queued) < fairBacklog {
			o.mu.Unlock()
			time.Sleep(wait)
			o.mu.Lock()
		}
		b, size := o.queued, len(*o.queued)
		o.queued = nil
		o.mu.Unlock()
		o.wrote = time.Now()
		if o.writeAll(*b) != nil {
			o.conn.Close()
		}
		giveBack(b)
		o.mu.Lock()
		o.backlog -= size
		if o.charged > o.backlog {
			o.memory.Shrink(int64(o.charged - o.backlog))
			o.charged = o.backlog
		}
	}
}

func (o *outbox) writeAll(b []byte) error {
	for slice := range slices.Chunk(b, writeSlice) {
		o.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := o.conn.Write(slice); err != nil {
			return err
		}
	}
	return nil
}

// close closes the connection. No writer starts after it.
func (o *outbox) close() {
	o.mu.Lock()
	o.closed = true
	o.mu.Unlock()
	o.conn.Close()
}
