// Package resumable is an ordered byte stream between a client and a portal that
// survives the loss of its connection. Each end keeps what it has written until the
// other end has read it, and sends it again on the next connection. A connection is
// reliable while it lasts, so there is no other retransmission and no congestion control.
//
// The caller must encrypt and authenticate each connection. The other end is not
// trusted: if it exceeds the window or leaves a gap, the stream ends.
package resumable

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// Window is the most that one end may send beyond what the other has read. It bounds
// the send buffer and the receive buffer, and is enough for 80 Mbit/s at 200 ms.
const Window = 2 << 20

// These are the reasons, other than Close, for which a stream ends.
var (
	ErrEvicted    = errors.New("the portal ended the session to make room")
	ErrPeerClosed = errors.New("the other end closed the session, or no longer has it")
	ErrAbandoned  = errors.New("the session was left too long without a relay")
	errProtocol   = errors.New("the other end broke the tunnel's protocol")
)

// A Stream is one end of a resumable stream. Call Connect or Accept before any other
// method. It is safe for concurrent use.
type Stream struct {
	mu       sync.Mutex
	readable sync.Cond
	writable sync.Cond
	in       queue       // received, and not yet read
	out      queue       // written, and not yet read by the other end
	sent     uint64      // how far out has been sent, on any connection
	turn     uint32      // Hello.Turn of the latest connection: 0 until the first resumption
	conn     *Conn       // the latest, which may have been lost
	expiry   *time.Timer // ends the stream if no other connection comes
	err      error       // why the stream has ended
}

// New returns a stream that has no connection yet.
func New() *Stream {
	s := new(Stream)
	s.readable.L, s.writable.L = &s.mu, &s.mu
	return s
}

// Connect moves a client's stream to c, which will begin with a [Hello] for the session
// id. If ctx has ended it does nothing and returns false. Otherwise the caller must call c.Run.
func (s *Stream) Connect(ctx context.Context, id SessionID, c *Conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if ctx.Err() != nil { // Checked under the lock, or c could replace a newer connection.
		return false
	}
	if s.conn != nil {
		s.turn++
	}
	c.hello = Hello{Version, id, s.turn, s.in.end}.Encode()
	s.attach(c, s.out.start)
	return true
}

// Accept moves a portal's stream to c, on which h has arrived. It returns false if the
// stream has ended, or if h is out of date. Otherwise the caller must call c.Run.
func (s *Stream) Accept(h Hello, c *Conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	delayed := s.conn != nil && h.Turn <= s.turn
	impossibleOffset := h.Received < s.out.start || h.Received > s.sent
	if s.err != nil || delayed || impossibleOffset {
		return false
	}
	s.turn = h.Turn
	s.attach(c, h.Received)
	return true
}

// attach replaces the connection with c, which sends from offset. The caller holds mu.
func (s *Stream) attach(c *Conn, offset uint64) {
	if s.conn != nil {
		s.conn.lose()
	}
	if s.expiry != nil {
		s.expiry.Stop()
	}
	s.conn = c
	c.start(s, offset)
}

// Disconnect closes the present connection. The stream waits for another.
func (s *Stream) Disconnect() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conn.lose()
}

// Retime changes how a client's present connection is timed, when that has come to pass through another relay.
func (s *Stream) Retime(timing Timing, lateAfter time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conn.Timing, s.conn.LateAfter = timing, lateAfter
}

// expireUnlessResumed ends the stream if lost is not replaced in time. The caller holds mu.
func (s *Stream) expireUnlessResumed(lost *Conn) {
	if s.err != nil {
		return
	}
	s.expiry = time.AfterFunc(resumeTimeout, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.conn == lost {
			s.fail(ErrAbandoned)
		}
	})
}

func (s *Stream) Read(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.in.len() == 0 && s.err == nil {
		s.readable.Wait()
	}
	if s.in.len() == 0 {
		return 0, s.err
	}
	n := s.in.peek(b, s.in.start)
	s.in.discard(s.in.start + uint64(n))
	s.conn.scheduleAck()
	return n, nil
}

func (s *Stream) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	written := 0
	for written < len(b) {
		for s.out.len() == Window && s.err == nil {
			s.writable.Wait()
		}
		if s.err != nil {
			return written, s.err
		}
		n := min(len(b)-written, Window-s.out.len())
		s.out.push(b[written : written+n])
		written += n
		s.conn.sendable.Signal()
	}
	return written, nil
}

// Close ends the stream, and waits briefly for the other end to be told.
func (s *Stream) Close() error {
	<-s.Fail(net.ErrClosed)
	return nil
}

// Fail ends the stream with err, unless it has ended. The other end sees [ErrEvicted] if
// that is err, and otherwise [ErrPeerClosed]. The channel is closed with the connection.
func (s *Stream) Fail(err error) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fail(err)
	return s.conn.alive.Done()
}

func (s *Stream) fail(err error) {
	if s.err != nil {
		return
	}
	s.err = err
	s.readable.Broadcast()
	s.writable.Broadcast()
	if s.expiry != nil {
		s.expiry.Stop()
	}
	s.conn.setDeadline(&s.conn.giveUpAt, closeTimeout)
	s.conn.sendable.Signal()
}

// A Status describes a stream and its latest connection.
type Status struct {
	Err      error  // why the stream has ended, or nil
	Consumed uint64 // bytes that Read has returned
	// Unread and Unacked are the bytes in the receive buffer and in the send buffer.
	Unread, Unacked int

	Lost      bool
	Late      bool          // at a client, an answer is overdue
	Answered  bool          // a frame has arrived on this connection
	Delivered uint64        // bytes known to have got through on it, both ways together
	Owed      time.Duration // at a client, how long it has waited for an answer; zero if it awaits none
}

// Status returns the present status.
func (s *Stream) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.conn
	return Status{
		Err: s.err, Consumed: s.in.start, Unread: s.in.len(), Unacked: s.out.len(),
		Lost: c.lost(), Late: c.late, Answered: c.answered, Delivered: s.delivered() - c.deliveredBefore, Owed: c.owed(),
	}
}

func (s *Stream) delivered() uint64 { return s.in.end + s.out.start }

// The rest makes a Stream a net.Conn for yamux. It ignores deadlines, because a
// write that waits for a new connection has not failed.

func (s *Stream) LocalAddr() net.Addr              { return new(net.IPAddr) }
func (s *Stream) RemoteAddr() net.Addr             { return new(net.IPAddr) }
func (s *Stream) SetDeadline(time.Time) error      { return nil }
func (s *Stream) SetReadDeadline(time.Time) error  { return nil }
func (s *Stream) SetWriteDeadline(time.Time) error { return nil }
