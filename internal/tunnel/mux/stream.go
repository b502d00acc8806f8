package mux

import (
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// closedCost is about the memory of a stream that waits for the other end's Close.
const closedCost = 512

// A Reset is the error of a stream that the other end has closed: the code that it gave, or zero.
type Reset uint32

func (Reset) Error() string { return "the other end has reset the stream" }

// A Stream is one connection. Its reader gets exactly the bytes that were written and
// then io.EOF, or some of them and another error. The caller must close or abort it.
//
// Unexported methods are called with the Mux's lock held.
type Stream struct {
	mux                *Mux
	id                 uint32
	group              Group
	readable, writable sync.Cond
	readBy, writeBy    deadline

	ended, farEnded   bool // End is owed or sent; has come
	closed, farClosed bool // likewise for Close
	code, farCode     Reset
	released          bool // the caller has closed it
	carried           int64

	out                 buffer
	ahead               int   // written, and not yet credited
	taken               int64 // credited so far
	allowed             int   // the other end's window
	writing             bool
	owes                kindSet
	waiting, signalling bool // it is in one of the Mux's queues

	in         buffer
	window     window
	uncredited int       // read, and the other end not yet told
	firstRead  time.Time // of those
	readers    int       // that wait
	farBlocked bool
	farWindow  int // that its Blocked named
}

func (s *Stream) wake() {
	s.readable.Broadcast()
	s.writable.Broadcast()
}

// failure returns why nothing more can be sent or will come, or nil.
func (s *Stream) failure() error {
	if s.farClosed {
		return s.farCode
	}
	return s.mux.err
}

// awaitBytes returns nil once there are some.
func (s *Stream) awaitBytes() error {
	for {
		switch {
		case s.released:
			return net.ErrClosed
		case s.readBy.passed():
			return os.ErrDeadlineExceeded
		case s.in.len > 0:
			return nil
		case s.farEnded:
			return io.EOF
		case s.failure() != nil:
			return s.failure()
		}
		s.noteHunger()
		s.readers++
		s.readable.Wait()
		s.readers--
	}
}

// AwaitRead returns once Read would not wait, so that an idle stream needs no buffer.
func (s *Stream) AwaitRead() {
	s.mux.mu.Lock()
	defer s.mux.mu.Unlock()
	s.awaitBytes()
}

func (s *Stream) Read(p []byte) (n int, err error) {
	s.mux.mu.Lock()
	defer s.mux.mu.Unlock()
	if err := s.awaitBytes(); err != nil {
		return 0, err
	}
	s.changeUnread(func() { n = s.in.read(p[:min(len(p), stepOf(s.window.size))]) })
	s.noteRead(n)
	s.carried += int64(n)
	s.closeIfSpent()
	s.mux.settle()
	return n, nil
}

// Taken returns how much the other end is known to have read. That grows even while a shrinking window holds Write up.
func (s *Stream) Taken() int64 {
	s.mux.mu.Lock()
	defer s.mux.mu.Unlock()
	return s.taken
}

func (s *Stream) writeError() error {
	switch {
	case s.released || s.ended:
		return net.ErrClosed
	case s.writeBy.passed():
		return os.ErrDeadlineExceeded
	}
	return s.failure()
}

// Write returns once the other end has room for all of p, and little of it is left to send.
func (s *Stream) Write(p []byte) (written int, err error) {
	s.mux.mu.Lock()
	defer s.mux.mu.Unlock()
	for s.writing {
		s.writable.Wait()
	}
	s.writing = true
	for err = s.writeError(); err == nil; err = s.writeError() {
		if n := min(len(p)-written, s.credit(), s.room()); n > 0 {
			s.enqueue(p[written : written+n])
			written, s.carried = written+n, s.carried+int64(n)
		}
		if written == len(p) {
			break
		}
		if s.credit() <= 0 {
			s.owe(Blocked)
		}
		s.writable.Wait()
	}
	s.writing = false
	s.writable.Broadcast()
	return written, err
}

// CloseWrite ends the sending half of the stream. It waits only for a Write that is under way.
func (s *Stream) CloseWrite() error {
	s.mux.mu.Lock()
	defer s.mux.mu.Unlock()
	for s.writing {
		s.writable.Wait()
	}
	switch {
	case s.released:
		return net.ErrClosed
	case s.ended:
	case s.failure() != nil:
		return s.failure()
	default:
		s.ended = true
		s.owe(End)
	}
	return nil
}

// Close lets the other end read all that was written, and fails its writes. If it interrupts a Write, it is Abort. It waits for nothing.
func (s *Stream) Close() error {
	s.mux.mu.Lock()
	defer s.mux.mu.Unlock()
	if !s.closed && !s.ended && !s.writing {
		s.ended = true
		s.owe(End)
	}
	s.release(0)
	return nil
}

// Abort closes the stream without ending it, so the other end's reader gets an error unless CloseWrite came first.
func (s *Stream) Abort() { s.Reset(0) }

// Reset is Abort, with a code for the other end.
func (s *Stream) Reset(code Reset) {
	s.mux.mu.Lock()
	defer s.mux.mu.Unlock()
	s.release(code)
}

func (s *Stream) release(code Reset) {
	s.released = true
	s.changeUnread(s.in.drop)
	s.close(code)
	s.readBy.set(time.Time{}, nil)
	s.writeBy.set(time.Time{}, nil)
	s.wake()
	s.mux.settle() // If that is refused, so it will be at the next Receive.
}

// closeIfSpent answers the other end's Close once nothing is unread, and so frees both ends' places.
func (s *Stream) closeIfSpent() {
	if s.farClosed && s.in.len == 0 {
		s.close(0)
	}
}

func (s *Stream) close(code Reset) {
	if s.closed {
		return
	}
	s.closed, s.code = true, code
	if s.owe(Close); !s.farClosed {
		s.mux.held += closedCost
	}
}

// Far reports whether all that the other end will send has come, and whether it can no longer be written to.
func (s *Stream) Far() (ended, gone bool) {
	s.mux.mu.Lock()
	defer s.mux.mu.Unlock()
	return s.farEnded, s.failure() != nil
}

// Live reports whether either end may still write.
func (s *Stream) Live() bool {
	s.mux.mu.Lock()
	defer s.mux.mu.Unlock()
	return s.live()
}

func (s *Stream) live() bool { return !s.closed && s.failure() == nil && !(s.ended && s.farEnded) }

// Usage returns how many bytes have been read and written, and whether this end may still write.
func (s *Stream) Usage() (bytes int64, open bool) {
	s.mux.mu.Lock()
	defer s.mux.mu.Unlock()
	return s.carried, s.live() && !s.ended
}

// Backlog returns the most that an honest sender makes the stream hold, if it is read no more.
func (s *Stream) Backlog() int {
	s.mux.mu.Lock()
	defer s.mux.mu.Unlock()
	return max(s.window.size, s.in.len)
}

func (s *Stream) LocalAddr() net.Addr  { return new(net.IPAddr) }
func (s *Stream) RemoteAddr() net.Addr { return new(net.IPAddr) }

func (s *Stream) SetDeadline(t time.Time) error {
	s.SetReadDeadline(t)
	return s.SetWriteDeadline(t)
}

func (s *Stream) SetReadDeadline(t time.Time) error { return s.setDeadline(&s.readBy, t, &s.readable) }
func (s *Stream) SetWriteDeadline(t time.Time) error {
	return s.setDeadline(&s.writeBy, t, &s.writable)
}

// setDeadline takes the lock.
func (s *Stream) setDeadline(d *deadline, t time.Time, waiters *sync.Cond) error {
	s.mux.mu.Lock()
	defer s.mux.mu.Unlock()
	if s.released {
		return net.ErrClosed
	}
	d.set(t, waiters)
	return nil
}

type deadline struct {
	at    time.Time
	timer *time.Timer
}

func (d *deadline) passed() bool { return !d.at.IsZero() && time.Until(d.at) <= 0 }

func (d *deadline) set(at time.Time, waiters *sync.Cond) {
	if d.timer != nil {
		d.timer.Stop()
	}
	if *d = (deadline{}); at.IsZero() {
		return
	}
	left := time.Until(at)
	d.at = time.Now().Add(left) // on the timer's clock, whatever is done to the wall's
	d.timer = time.AfterFunc(left, func() {
		waiters.L.Lock()
		defer waiters.L.Unlock()
		waiters.Broadcast()
	})
}
