package tunnel

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// FateCheck is how often to ask whether an end that has finished sending is still there for its answer.
	FateCheck = 30 * time.Second
	// deafAfter is how long an end whose bytes have been refused may read nothing. It may be stuck in a
	// write, which only a reset ends. A direct connection would have been reset at once.
	deafAfter = 2 * time.Minute
)

const (
	// MaxCopy is the most that [Join] holds while it waits to write.
	MaxCopy = 64 << 10
	// idleCopy is the most that it holds while it waits to read, unless the source is an awaiter.
	idleCopy = 16 << 10
	// smallCopy is for a client with many copies under way, and for a source that has said little. No datagram fills it.
	smallCopy = MaxDatagram + 512
)

var (
	largeBuffers = sync.Pool{New: func() any { return new(make([]byte, MaxCopy)) }}
	smallBuffers = sync.Pool{New: func() any { return new(make([]byte, smallCopy)) }}
	// A stalled copy keeps its buffer. So a process may limit the large ones, unless this is zero.
	mostLargeCopies, largeCopies atomic.Int64
)

// withBuffer lends pass a buffer.
func withBuffer(pass func([]byte) (error, error)) (readErr, writeErr error) {
	pool := &largeBuffers
	if most := mostLargeCopies.Load(); most > 0 && largeCopies.Load() >= most {
		pool = &smallBuffers
	} else if most > 0 {
		largeCopies.Add(1)
		defer largeCopies.Add(-1)
	}
	buf := pool.Get().(*[]byte)
	defer pool.Put(buf)
	return pass(*buf)
}

// An awaiter can wait until its Read would not, and so needs no buffer while it is idle. It is never one of datagrams.
type awaiter interface{ AwaitRead() }

// A Progress tells whether the writes to a connection are getting anywhere.
type Progress struct {
	mu      sync.Mutex
	moved   bool
	writing time.Time // since when, or zero
}

// Write writes to w, and takes note of that.
func (p *Progress) Write(w io.Writer, b []byte) (int, error) {
	p.note(time.Now())
	defer p.note(time.Time{})
	return w.Write(b)
}

func (p *Progress) note(writing time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.moved, p.writing = true, writing
}

// Check reports whether a write has begun or ended since the last call, and whether one is waiting for
// what may be a slow reader. That seems to stand still until a window opens, so it is given [leftStall].
func (p *Progress) Check() (moved, waiting bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	moved, p.moved = p.moved, false
	return moved, !p.writing.IsZero() && time.Since(p.writing) < leftStall
}

// Join copies between a and b, both ways, and then closes them. It passes on a
// half-close as one, and a failure as a reset behind the bytes that came, so that a download that was cut
// short never looks complete. It returns the first error in reading.
// For that, a TCP connection must come from [Guard]. As on a direct connection, an end
// that has finished sending can wait for its answer for as long as it is there.
//
// The end that asked for the connection should be a. If that goes while b has stopped reading, both are reset.
// If a has a [Fate], b must be fit for use after a write deadline.
func Join(a, b net.Conn) error {
	var moved atomic.Bool
	ended := make(chan ending, 2)
	go func() { ended <- copyOneWay(a, b, a.Write, &moved, leftStall) }()
	go func() { ended <- copyOneWay(b, a, writerFor(b, a), &moved, stallCheck) }()
	defer a.Close()
	defer b.Close()

	abort := func() {
		Abort(a)
		Abort(b)
	}
	first := <-ended
	first.flushIfFailed()
	defer first.abortIfShort()
	// What has no halves is gone altogether, so the other direction has nothing to wait for.
	if _, hasHalves := first.dst.(halfCloser); first.readErr != nil || !hasHalves {
		abort()
		<-ended
		return first.readErr
	}
	interval := FateCheck
	if !first.whole {
		interval = deafAfter
	}
	for {
		select {
		case second := <-ended:
			second.flushIfFailed()
			if second.abortIfShort(); second.readErr != nil {
				abort()
			}
			return second.readErr
		case <-time.After(interval):
		}
		if first.whole && FateOf(first.src).Gone() {
			first.dst.Close() // A reset would throw away what the kernel still holds for a slow reader.
			abort()
		} else if !first.whole && !moved.Swap(false) {
			abort()
		}
	}
}

// An ending says how one direction ended.
type ending struct {
	dst, src net.Conn
	whole    bool // dst has been given all of the bytes, and their end
	readErr  error
	patience time.Duration // for dst to take what came before that
}

func (e ending) flushIfFailed() {
	if e.readErr != nil {
		Abort(e.src)
		Flush(e.dst, e.patience)
	}
}

func (e ending) abortIfShort() {
	if !e.whole {
		Abort(e.dst)
	}
}

// copyOneWay leaves dst open if a write fails, so that the other direction can still
// deliver what dst sent before it closed.
func copyOneWay(dst, src net.Conn, write func([]byte) (int, error), moved *atomic.Bool, patience time.Duration) ending {
	var n int // of the latest read
	pass := func(buf []byte) (readErr, writeErr error) {
		n, readErr = src.Read(buf)
		if n > 0 {
			_, writeErr = write(buf[:n])
			moved.Store(true)
		}
		return readErr, writeErr
	}
	var next func() (readErr, writeErr error)
	if waits, ok := src.(awaiter); ok {
		next = func() (error, error) {
			waits.AwaitRead()
			return withBuffer(pass)
		}
	} else {
		buf := make([]byte, smallCopy)
		next = func() (error, error) {
			if n == len(buf) && n < idleCopy {
				buf = make([]byte, idleCopy)
			}
			return pass(buf)
		}
	}
	for {
		switch err, writeErr := next(); {
		case writeErr != nil:
			return ending{dst: dst, src: src}
		case err == io.EOF:
			return ending{dst: dst, src: src, whole: CloseWrite(dst) == nil}
		case err != nil:
			return ending{dst: dst, src: src, readErr: WithoutAddress(err), patience: patience}
		}
	}
}

type halfCloser interface{ CloseWrite() error }

// CloseWrite ends the sending half of conn, or all of it if it has no halves.
func CloseWrite(conn net.Conn) error {
	if half, ok := conn.(halfCloser); ok {
		return half.CloseWrite()
	}
	return conn.Close()
}

// Abort closes conn so that, where it can, the other end sees a failure.
func Abort(conn net.Conn) {
	switch c := conn.(type) {
	case interface{ Abort() }:
		c.Abort()
	case interface{ SetLinger(int) error }:
		c.SetLinger(0)
	}
	conn.Close()
}
