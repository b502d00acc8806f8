package tunnel

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// closeWait is how long closing a stream waits for room to tell the portal. After that it is told in the background.
const closeWait = 100 * time.Millisecond

// A Stream is one connection within a session, as the client has it. A stream that broke gives its
// reader an error, never a clean end. The caller must close or abort it.
//
// It keeps yamux from seeing read deadlines, which make it lose window updates, and keeps
// callers from waiting for yamux's queue, which stays full while there is no connection.
type Stream struct {
	mux *MuxStream

	in      net.Conn // one end of a pipe, which receive fills
	readErr error    // set before the other end is closed

	writing  sync.Mutex
	cutShort bool // Close has interrupted a Write

	sendEnd func() error // only its first call does anything
	closing atomic.Bool
	closed  chan struct{}
}

func newStream(mux *MuxStream, session *session) *Stream {
	in, out := net.Pipe()
	s := &Stream{mux: mux, in: in, closed: make(chan struct{})}
	s.sendEnd = sync.OnceValue(func() error {
		session.unsent.Add(1) // until muxConn has seen it
		err := mux.CloseWrite()
		if err != nil {
			session.unsent.Add(-1)
		}
		return err
	})
	go s.receive(out)
	return s
}

// receive returns once the stream has been read to its end, or closed.
func (s *Stream) receive(out net.Conn) {
	defer out.Close()
	for buf := make([]byte, 1<<10); s.readErr == nil; {
		var n int
		if n, s.readErr = s.mux.Read(buf); n > 0 {
			_, s.readErr = out.Write(buf[:n])
		}
		if n == len(buf) && n < CopyBufferSize { // Most streams carry little.
			buf = make([]byte, CopyBufferSize)
		}
	}
}

func (s *Stream) Read(p []byte) (int, error) {
	n, err := s.in.Read(p)
	switch {
	case err != nil && s.closing.Load():
		err = net.ErrClosed
	case err == io.EOF:
		err = s.readErr
	}
	return n, WithoutAddress(err)
}

func (s *Stream) Write(p []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.closing.Load() {
		return 0, net.ErrClosed
	}
	n, err := s.mux.Write(p)
	if err != nil && s.closing.Load() {
		s.cutShort, err = true, net.ErrClosed
	}
	return n, err
}

// CloseWrite ends the sending half of the stream. Like Write it may wait, until the stream is closed.
func (s *Stream) CloseWrite() error {
	if s.closing.Load() {
		return net.ErrClosed
	}
	sent := make(chan error, 1)
	go func() { sent <- s.sendEnd() }()
	select {
	case err := <-sent:
		return err
	case <-s.closed:
		return net.ErrClosed
	}
}

// Close lets the other end read all that was written, and fails its writes. If it interrupts a Write, it is Abort.
func (s *Stream) Close() error {
	s.end(true)
	return nil
}

// Abort breaks the stream both ways, unless it has been closed.
func (s *Stream) Abort() { s.end(false) }

func (s *Stream) end(cleanly bool) {
	if s.closing.Swap(true) {
		return
	}
	close(s.closed)
	s.in.Close()
	s.mux.SetWriteDeadline(time.Unix(1, 0)) // long past
	told := make(chan struct{})
	go func() { // It ends with the session, at the latest.
		defer close(told)
		s.writing.Lock()
		whole := cleanly && !s.cutShort
		s.writing.Unlock()
		if whole {
			s.sendEnd()
		}
		s.mux.Abort()
	}()
	select {
	case <-told:
	case <-time.After(closeWait):
	}
}

func (s *Stream) LocalAddr() net.Addr  { return s.mux.LocalAddr() }
func (s *Stream) RemoteAddr() net.Addr { return s.mux.RemoteAddr() }

func (s *Stream) SetDeadline(t time.Time) error {
	s.SetReadDeadline(t)
	return s.SetWriteDeadline(t)
}

func (s *Stream) SetReadDeadline(t time.Time) error {
	s.in.SetReadDeadline(t) // This fails only once Read has nothing to wait for.
	return nil
}

func (s *Stream) SetWriteDeadline(t time.Time) error {
	if s.closing.Load() {
		return net.ErrClosed
	}
	return s.mux.SetWriteDeadline(t)
}
