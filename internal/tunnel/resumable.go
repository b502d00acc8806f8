package tunnel

import (
	"net"
	"sync"
	"time"
)

// A resumable is one end of a byte stream that outlives its connections. It keeps
// what it has sent until the other end has consumed it, and sends that again on a
// new connection. Connections are reliable while they last, so there is nothing else
// to retransmit, and congestion is left to them.
type resumable struct {
	mu       sync.Mutex
	readable sync.Cond
	writable sync.Cond
	in       queue       // received, not yet read
	out      queue       // written, not yet consumed by the other end
	sent     uint64      // how far out has been sent, on any connection
	turn     uint32      // of the latest hello; 0 until the stream is first resumed
	latest   *attachment // which may be lost
	orphaned *time.Timer
	err      error
}

func newResumable() *resumable {
	r := new(resumable)
	r.readable.L, r.writable.L = &r.mu, &r.mu
	return r
}

func (r *resumable) Read(b []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.in.len() == 0 && r.err == nil {
		r.readable.Wait()
	}
	if r.in.len() == 0 {
		return 0, r.err
	}
	n := r.in.peek(b, r.in.start)
	r.in.discard(r.in.start + uint64(n))
	r.latest.oweAck()
	return n, nil
}

func (r *resumable) Write(b []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	written := 0
	for written < len(b) {
		for r.out.len() == window && r.err == nil {
			r.writable.Wait()
		}
		if r.err != nil {
			return written, r.err
		}
		n := min(len(b)-written, window-r.out.len())
		r.out.push(b[written : written+n])
		written += n
		r.latest.wake.Signal()
	}
	return written, nil
}

// Close ends the stream, and tells the other end if the connection lets it.
func (r *resumable) Close() error {
	r.mu.Lock()
	r.fail(net.ErrClosed)
	a := r.latest
	r.mu.Unlock()
	<-a.alive.Done()
	return nil
}

// fail ends the stream with err, unless it has ended. The caller holds mu.
func (r *resumable) fail(err error) {
	if r.err != nil {
		return
	}
	r.err = err
	r.readable.Broadcast()
	r.writable.Broadcast()
	if r.orphaned != nil {
		r.orphaned.Stop()
	}
	r.latest.sayFarewell()
}

// attach moves the stream to a, and will send on it from offset. The caller
// holds mu, and is to call a.run. If the stream has ended, a only says so.
func (r *resumable) attach(a *attachment, offset uint64) {
	if r.latest != nil {
		r.latest.lose()
	}
	if r.orphaned != nil {
		r.orphaned.Stop()
	}
	r.latest = a
	a.start(r, offset)
}

// orphan starts the wait for a connection to succeed a. The caller holds mu.
func (r *resumable) orphan(a *attachment) {
	if r.err != nil {
		return
	}
	r.orphaned = time.AfterFunc(linger, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.latest == a {
			r.fail(errNoConnection)
		}
	})
}

// delivered counts the bytes that are known to have got through, both ways together.
func (r *resumable) delivered() uint64 { return r.in.end + r.out.start }

// The rest makes a resumable a net.Conn for yamux. It has no deadlines, because a
// write that waits for a new connection has not failed.

func (r *resumable) LocalAddr() net.Addr              { return new(net.IPAddr) }
func (r *resumable) RemoteAddr() net.Addr             { return new(net.IPAddr) }
func (r *resumable) SetDeadline(time.Time) error      { return nil }
func (r *resumable) SetReadDeadline(time.Time) error  { return nil }
func (r *resumable) SetWriteDeadline(time.Time) error { return nil }
