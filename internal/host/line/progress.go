package line

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
)

const (
	// step is how many bytes must arrive to count as progress.
	step = 256
	// No work lasts longer than maxPatiences times its patience, since a peer
	// could keep it alive by a trickle.
	maxPatiences = 10
)

// ErrStalled is the cause with which Watch ends a context.
var ErrStalled = errors.New("nothing has arrived for too long")

// A Progress records when some work last advanced. Its zero value is ready, and
// it is safe for concurrent use.
type Progress struct {
	mu      sync.Mutex
	last    time.Time
	pending int // bytes since then

	received, sent atomic.Int64
	answered       atomic.Int64 // what had been sent by the last read
}

// Note records an advance.
func (p *Progress) Note() { p.Add(step) }

// Add records bytes that have arrived. It takes some hundreds to make an advance.
func (p *Progress) Add(bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pending += bytes
	if p.pending >= step {
		p.last, p.pending = time.Now(), 0
	}
}

// Last returns when the work last advanced, or zero.
func (p *Progress) Last() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last
}

// Silence returns how long work that began at some time has gone without advancing.
func (p *Progress) Silence(began time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(time.Since(began), time.Since(p.last))
}

// Bytes returns what has been read from the connections that it wraps, and written to them.
func (p *Progress) Bytes() (received, sent int64) { return p.received.Load(), p.sent.Load() }

// Carried estimates what has got through, both ways together. It leaves out what was sent after the last answer.
func (p *Progress) Carried() int64 { return p.received.Load() + p.answered.Load() }

// A line that freezes connections usually does so once each has carried between these, both ways together.
const leastAllowance, mostAllowance = 13_000, 24_000

// LooksFrozen reports whether a connection that has stalled did so where such a line would stop it.
// Of the bytes that were sent, any number may have been lost.
func (p *Progress) LooksFrozen() bool {
	received, sent := p.Bytes()
	return received <= mostAllowance && received+sent >= leastAllowance
}

// Conn wraps c, so that the bytes read from it count as progress.
func (p *Progress) Conn(c net.Conn) net.Conn { return &watched{c, p} }

// Dialer wraps each connection that dial makes, as Conn does. It returns nil for nil.
func (p *Progress) Dialer(dial Dialer) Dialer {
	if dial == nil {
		return nil
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		c, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return p.Conn(c), nil
	}
}

type watched struct {
	net.Conn
	progress *Progress
}

func (w *watched) Read(b []byte) (int, error) {
	n, err := w.Conn.Read(b)
	w.progress.received.Add(int64(n))
	w.progress.Add(n)
	if n > 0 {
		w.progress.answered.Store(w.progress.sent.Load())
	}
	return n, err
}

func (w *watched) Write(b []byte) (int, error) {
	w.progress.sent.Add(int64(len(b)))
	return w.Conn.Write(b)
}

// SetKeepAlive lets a carrier reach the connection underneath.
func (w *watched) SetKeepAlive(on bool) error {
	if tcp, ok := w.Conn.(interface{ SetKeepAlive(bool) error }); ok {
		return tcp.SetKeepAlive(on)
	}
	return errors.ErrUnsupported
}

// SetReadBuffer does so too.
func (w *watched) SetReadBuffer(size int) error {
	if udp, ok := w.Conn.(interface{ SetReadBuffer(int) error }); ok {
		return udp.SetReadBuffer(size)
	}
	return errors.ErrUnsupported
}

// Watch returns a context that ends once there has been no progress for the
// duration patience. The caller must cancel it.
func (p *Progress) Watch(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	began := time.Now()
	watch := time.AfterFunc(patience, func() { // Most work ends sooner, and then costs no goroutine.
		for ctx.Err() == nil {
			untilStalled := patience - p.Silence(began)
			untilOverdue := maxPatiences*patience - time.Since(began)
			left := min(untilStalled, untilOverdue)
			if left <= 0 {
				cancel(ErrStalled)
			}
			host.Sleep(ctx, left)
		}
	})
	return ctx, func() {
		watch.Stop()
		cancel(nil)
	}
}
