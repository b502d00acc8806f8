// Package resumable is an ordered byte stream between a client and a portal that
// survives the loss of its connection. Each end keeps what it has written until the
// other end has it, and sends it again on the next connection. A connection is
// reliable while it lasts, so there is no other retransmission. While a call is under way, it
// keeps no more in flight than fills the line.
//
// The caller must encrypt and authenticate each connection. The other end is not
// trusted: if it leaves a gap, the stream ends.
package resumable

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
)

// Window is the most that one end sends beyond what the other has acknowledged, and so
// has to keep. It is enough for 300 Mbit/s at 200 ms.
const Window = 8 << 20

// A Payload is what a stream carries. It is asked for bytes only when they can be sent, so it has the
// last word on their order. Its methods must not wait, or call any of the stream's but [Stream.Wake].
type Payload interface {
	// Fill puts the next bytes in b, and returns their number.
	Fill(b []byte) int
	// FillSparse is Fill, but only with what is small and should not wait for a download.
	FillSparse(b []byte) int
	// Receive takes the other end's next bytes. An error ends the stream.
	Receive(b []byte) error
	// End says why the stream has ended.
	End(err error)
}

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
	payload  Payload
	done     chan struct{}
	sendable atomic.Value // the latest connection's channel

	mu       sync.Mutex
	received uint64
	out      queue       // taken from the payload, and not yet acknowledged
	sent     uint64      // how far out has been sent, on any connection
	turn     uint32      // Hello.Turn of the latest connection: 0 until the first resumption
	conn     *Conn       // the latest, which may have been lost
	expiry   *time.Timer // ends the stream if no other connection comes
	err      error       // why the stream has ended

	lastDatagram time.Time
	lastHeard    time.Time     // at a client, when a frame last arrived, or the stream began
	news         host.Notifier // of a connection's first frame, and of its loss
}

// New returns a stream that has no connection yet.
func New(payload Payload) *Stream {
	return &Stream{payload: payload, done: make(chan struct{}), lastHeard: time.Now()}
}

// Done returns a channel that is closed once the stream has ended.
func (s *Stream) Done() <-chan struct{} { return s.done }

// Wake says that the payload has bytes to send. It takes no lock.
func (s *Stream) Wake() {
	sendable, _ := s.sendable.Load().(chan struct{})
	host.Wake(sendable)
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
	c.hello = Hello{Version, id, s.turn, s.received}.Encode()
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

// InDoubt returns nil, unless the portal has been silent for so long that it may have given the stream up,
// and has yet to answer on the present connection. The channel is closed when that may have changed.
func (s *Stream) InDoubt() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	silence := max(time.Since(s.lastHeard), time.Since(s.lastHeard.Round(0))) // Only the wall's clock runs while a device sleeps.
	if s.conn.answered || s.conn.lost() || silence < doubtAfter {
		return nil
	}
	return s.news.Next()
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

// pull takes the payload's next bytes, if the window has room for all of b. The caller holds mu.
func (s *Stream) pull(b []byte, fill func([]byte) int) int {
	if s.err != nil || s.out.len()+len(b) > Window {
		return 0
	}
	n := fill(b)
	s.out.push(b[:n])
	return n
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
	if err == net.ErrClosed { // What the payload has ready goes before the end.
		buf := chunks.Get().(*chunk)
		for s.pull(buf[:], s.payload.Fill) > 0 {
		}
		chunks.Put(buf)
	}
	s.err = err
	s.payload.End(err)
	close(s.done)
	if s.expiry != nil {
		s.expiry.Stop()
	}
	s.conn.setDeadline(&s.conn.giveUpAt, closeTimeout)
	s.Wake()
}

// A Status describes a stream and its latest connection.
type Status struct {
	Err      error // why the stream has ended, or nil
	Received uint64
	Acked    uint64
	Unacked  int // bytes that are kept in case they must be sent again

	Lost      bool
	Late      bool          // at a client, an answer is overdue
	Answered  bool          // a frame has arrived on this connection
	Delivered uint64        // bytes known to have got through on it, both ways together
	Owed      time.Duration // at a client, how long it has waited for an answer; zero if it awaits none
	Crawls    int           // at a client, how many large frames have got through more slowly than any sound relay lets them
}

// Status returns the present status.
func (s *Stream) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.conn
	return Status{
		Err: s.err, Received: s.received, Acked: s.out.start, Unacked: s.out.len(),
		Lost: c.lost(), Late: c.late, Answered: c.answered, Delivered: s.delivered() - c.deliveredBefore, Owed: c.owed(), Crawls: c.crawls,
	}
}

func (s *Stream) delivered() uint64 { return s.received + s.out.start }
