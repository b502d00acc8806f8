package tunnel

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/tunnel/mux"
	"example.com/hopscotch/internal/tunnel/resumable"
)

// A Client is the client's end of the tunnel. The caller gives it a new connection whenever
// the last one fails, and its open streams continue over that, even if it leads to another
// portal. Without a connection they wait for up to two minutes. It is safe for concurrent use.
type Client struct {
	changed chan struct{}
	running sync.WaitGroup
	moved   host.Notifier // to another session

	openings openings

	mu      sync.Mutex
	present *session   // at the portal of the latest connection; takes all new streams
	earlier []*session // at other portals, oldest first; see handover.go
	lastUse time.Time  // when a connection was given, or a stream was opened or seen to be open
	closed  bool

	bulletins atomic.Int32 // that are being read

	stopHandovers func()
}

// NewClient returns a client that is [Down].
func NewClient() *Client { return &Client{changed: make(chan struct{}, 1), stopHandovers: func() {}} }

// Over returns a new client that uses conn.
func Over(conn *Conn) *Client {
	c := NewClient()
	c.Use(conn, false)
	return c
}

// Use moves the client to conn, and gives up the connection that it had. It does
// not wait for the portal, so data leaves with the end of the handshake.
//
// Some networks let a connection carry a few kilobytes, and then drop the rest.
// With expectFreeze the client pings sooner, to notice that sooner.
func (c *Client) Use(conn *Conn, expectFreeze bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		conn.Close()
		return
	}
	c.lastUse = time.Now()
	// Handovers go on if the session that carries them does. New ones would have to wait behind all that the old ones had sent.
	moves := c.present == nil || !c.present.goesOnOver(conn)
	if moves {
		c.moveTo(conn)
	}
	attached := &resumable.Conn{
		Transport: conn.TLS, Closer: conn, Timing: conn.timing, Changed: c.changed,
		LateAfter: conn.lateAfter, LateLimit: conn.LateLimit, Heard: conn.heard, MayFreeze: expectFreeze,
		LateMargin: conn.lateMargin, AcksAsk: !conn.byRequests, ByRequests: conn.byRequests,
	}
	if expectFreeze {
		attached.Timing.FirstPing = min(attached.Timing.FirstPing, attached.LateAfter/8)
	}
	c.present.latest.Store(&pace{conn.timing, conn.lateAfter})
	c.present.stream.Connect(context.Background(), c.present.id, attached)
	c.running.Go(attached.Run)
	if moves {
		c.startHandovers()
	}
	for _, s := range c.earlier {
		s.stream.Retime(conn.timing, conn.lateAfter)
	}
	host.Wake(c.changed)
}

// moveTo makes the session at conn's portal the present one, and leaves all without a connection. The caller holds mu.
func (c *Client) moveTo(conn *Conn) {
	kept := c.disconnectAll()
	c.moved.Notify()
	c.present = newSession(conn)
	if i := slices.IndexFunc(kept, func(s *session) bool { return s.portal == conn.portal }); i >= 0 {
		c.present = kept[i]
		kept = slices.Delete(kept, i, i+1)
	}
	for ; len(kept) > maxEarlier; kept = kept[1:] {
		kept[0].stream.Close()
	}
	c.earlier = kept
}

// startHandovers reaches each earlier session through the present one. The caller holds mu.
func (c *Client) startHandovers() {
	ctx, stop := context.WithCancel(context.Background())
	c.stopHandovers = stop
	for _, s := range c.earlier {
		h := handover{session: s, through: c.present}
		c.running.Go(func() { h.run(ctx) })
	}
}

// sessions returns all sessions, oldest first. The caller holds mu.
func (c *Client) sessions() []*session {
	if c.present == nil {
		return nil
	}
	return append(slices.Clone(c.earlier), c.present)
}

// disconnectAll takes each session off its connection, and returns those that are still
// of use. The caller holds mu.
func (c *Client) disconnectAll() (kept []*session) {
	c.stopHandovers()
	for _, s := range slices.Backward(c.sessions()) {
		finished := s.finished()
		s.stream.Disconnect()
		if finished {
			s.stream.Close()
		} else {
			kept = slices.Insert(kept, 0, s)
		}
	}
	return kept
}

// A State says whether a client's latest connection works.
type State uint8

const (
	Down State = iota // it is lost, or there has been none
	Up
	Late // an answer is overdue, so it is time to look for another. It may yet come
)

// A Status describes a client's latest connection.
type Status struct {
	State     State
	Answered  bool          // the portal has sent something since the handshake
	Delivered uint64        // bytes that are known to have got through, both ways together
	Owed      time.Duration // for which an answer has been awaited; zero if none is
	Crawls    int           // how many large frames have got through more slowly than any sound relay lets them
	// Received and Sent are the bytes that have got through in the whole session, on any connection.
	Received, Sent uint64
	// Err says why it is Down. It is a [*FullError] if the portal needed the room.
	Err error
}

// Status describes the connection that was last given to Use.
func (c *Client) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.present == nil {
		return Status{Err: ErrDown}
	}
	return c.present.status()
}

// Portal returns the portal of the present session, if there is one.
func (c *Client) Portal() (record.Portal, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.present == nil {
		return record.Portal{}, false
	}
	return record.Portal{Key: c.present.portal.key, Operator: c.present.portal.operator}, true
}

// Changed is signalled, for one reader, when the Status may have changed in more than Owed and its counts of bytes.
func (c *Client) Changed() <-chan struct{} { return c.changed }

// Open opens a stream to target, a "host:port" that the portal resolves. It does not
// wait for the portal: a [Refusal] comes from the stream's Read. While the client is
// Down it returns [ErrDown]. Only if the portal may have given the session up does it wait to hear that it has not.
func (c *Client) Open(ctx context.Context, target string) (*Stream, error) {
	c.mu.Lock()
	c.lastUse = time.Now()
	c.mu.Unlock()
	return c.open(ctx, target)
}

// Bulletin reads at most limit bytes of one of the portal's bulletins. That is no use of the tunnel, to CloseIfIdle.
func (c *Client) Bulletin(ctx context.Context, name string, limit int64) ([]byte, error) {
	c.bulletins.Add(1)
	defer c.bulletins.Add(-1)
	stream, err := c.open(ctx, BulletinTarget+name)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Abort)()
	return io.ReadAll(io.LimitReader(stream, limit))
}

func (c *Client) open(ctx context.Context, target string) (*Stream, error) {
	for ctx.Err() == nil {
		stream, doubt, err := c.openUnlessInDoubt(groupOf(ctx), target)
		if doubt == nil {
			return stream, err
		}
		select {
		case <-doubt:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

func (c *Client) openUnlessInDoubt(group mux.Group, target string) (_ *Stream, doubt <-chan struct{}, _ error) {
	c.mu.Lock() // throughout, or the session might be found finished just before it has the stream
	defer c.mu.Unlock()
	s := c.present
	if s == nil {
		return nil, nil, ErrDown
	}
	if doubt = s.stream.InDoubt(); doubt != nil || s.status().State == Down {
		return nil, doubt, ErrDown
	}
	before := s.stream.Status()
	stream, err := s.open(group, target)
	if err != nil && s.status().State == Down {
		return nil, nil, ErrDown
	} else if err == nil {
		stream.moved, stream.client = c.moved.Next(), c
		s.unheard.add(stream, before)
	}
	return stream, nil, err
}

// presentPace returns when an answer is late on the latest connection, and a channel that is closed if the client leaves its portal.
func (c *Client) presentPace() (moved <-chan struct{}, lateAfter time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.present != nil {
		lateAfter = c.present.latest.Load().lateAfter
	}
	return c.moved.Next(), lateAfter
}

// Time returns what the portal knows of the network's time, which may be
// nothing. The answer comes on a new stream, so it is no older than the call.
func (c *Client) Time(ctx context.Context) (span timebound.Span, err error) {
	stream, err := c.Open(ctx, TimeTarget)
	if err != nil {
		return span, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Abort)()
	var a TimeAnswer
	if err := binary.Read(stream, binary.BigEndian, &a); err != nil {
		return span, err
	}
	return timebound.Span{Earliest: time.UnixMilli(a.Earliest), Latest: time.UnixMilli(a.Latest)}, nil
}

// Streams counts the open streams of all sessions.
func (c *Client) Streams() (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.sessions() {
		n += s.mux.Status().Streams
	}
	return n
}

// Disconnect gives up the connection. Open streams wait for another.
func (c *Client) Disconnect() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.present != nil {
		c.present.stream.Disconnect()
	}
}

// CloseIfIdle ends all sessions, which leaves the client [Down], if none has had a stream for
// the given time. It reports whether it did. Only this call notices that a stream is still
// open, so make it several times in that period.
func (c *Client) CloseIfIdle(idle time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	streams, finished := 0, true
	for _, s := range c.sessions() {
		if !s.finished() {
			streams, finished = streams+s.mux.Status().Streams, false
		}
	}
	if streams > int(c.bulletins.Load()) {
		c.lastUse = time.Now()
	}
	if !finished || time.Since(c.lastUse) < idle {
		return false
	}
	for _, s := range c.sessions() {
		c.running.Go(func() { s.stream.Close() })
	}
	c.stopHandovers()
	c.present, c.earlier = nil, nil
	return true
}

// Forget ends all sessions at the portals of removed operators, and breaks their streams.
func (c *Client) Forget(removed func(operator record.Key) bool) {
	c.mu.Lock()
	sessions := c.sessions()
	c.mu.Unlock()
	for _, s := range sessions {
		if removed(s.portal.operator) {
			s.stream.Close()
		}
	}
}

// Close ends all sessions, and breaks their streams.
func (c *Client) Close() error {
	c.mu.Lock()
	c.closed = true
	c.stopHandovers()
	sessions := c.sessions()
	c.mu.Unlock()
	for _, s := range sessions {
		s.stream.Close()
	}
	c.running.Wait()
	return nil
}

// A session is a client's resumable stream to one portal, and the streams within it.
type session struct {
	id     resumable.SessionID
	portal portalID
	stream *resumable.Stream
	mux    *mux.Mux
	latest atomic.Pointer[pace] // new for each connection through a relay

	unheard unheard
}

// A pace is how a connection is timed.
type pace struct {
	timing    resumable.Timing
	lateAfter time.Duration
}

func newSession(conn *Conn) *session {
	s := &session{portal: conn.portal}
	s.mux, s.stream = NewSession(nil)
	rand.Read(s.id[:])
	if staple := conn.TLS.OCSPResponse(); len(staple) > 0 {
		copy(s.id[:len(Generation{})+len(Ticket{})], staple[1:])
	}
	return s
}

func (s *session) status() Status {
	stream := s.stream.Status()
	status := Status{State: Up, Answered: stream.Answered, Delivered: stream.Delivered, Owed: stream.Owed}
	status.Crawls, status.Received, status.Sent = stream.Crawls, stream.Received, stream.Acked
	switch {
	case stream.Err == resumable.ErrEvicted:
		status.State, status.Err = Down, ErrPortalFull
	case stream.Err != nil || stream.Lost:
		status.State, status.Err = Down, cmp.Or(stream.Err, ErrDown)
	case stream.Late:
		status.State = Late
	}
	return status
}

// finished reports whether closing the session would lose nothing. A stream that both ends have
// finished writing no longer counts: what it has received can still be read, and the portal delivers the rest.
func (s *session) finished() bool {
	streams := s.mux.Status() // first, since bytes pass from there to the stream
	status := s.stream.Status()
	return status.Err != nil || streams.Streams == 0 && !streams.Unsent && status.Unacked == 0
}

func (s *session) open(group mux.Group, target string) (*Stream, error) {
	if len(target) > maxTarget {
		return nil, fmt.Errorf("a destination may have %d bytes at most", maxTarget)
	}
	stream, err := s.mux.OpenIn(group, append([]byte{byte(len(target))}, target...))
	switch {
	case err == mux.ErrTooMany:
		return nil, ErrTooMany
	case err != nil:
		return nil, err
	case MayBeCall(target):
		return &Stream{Stream: stream, session: s, call: s.stream}, nil
	}
	return &Stream{Stream: stream, session: s}, nil
}
