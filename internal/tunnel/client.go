package tunnel

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"

	"github.com/libp2p/go-yamux/v5"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel/credit"
)

// A Client is a person's end of the tunnel. Its owner gives it one connection after
// another, and its streams go on over each, whichever portal that leads to. While it
// has none they wait, for up to two minutes. It is safe for concurrent use.
type Client struct {
	changed chan struct{}
	running sync.WaitGroup

	mu      sync.Mutex
	present *session   // at the portal of the latest connection; takes all new streams
	earlier []*session // at other portals, oldest first; see handover.go
	closed  bool
}

// NewClient returns a client that is [Down].
func NewClient() *Client { return &Client{changed: make(chan struct{}, 1)} }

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
	kept := c.detachAll()
	c.present = &session{portal: conn.portal, stream: newResumable()}
	if i := slices.IndexFunc(kept, func(s *session) bool { return s.portal == conn.portal }); i >= 0 {
		c.present = kept[i]
		kept = slices.Delete(kept, i, i+1)
	}
	for ; len(kept) > maxEarlier; kept = kept[1:] {
		kept[0].mux.Close()
	}
	c.earlier = kept

	a := &attachment{conn: conn.inner, closer: conn, rhythm: conn.rhythm, lateAfter: conn.lateAfter, changed: c.changed}
	if expectFreeze {
		a.rhythm.firstPing = min(a.rhythm.firstPing, a.lateAfter/8)
	}
	c.present.attach(context.Background(), a)
	c.running.Go(a.run)
	for _, s := range c.earlier {
		h := handover{session: s, through: c.present, lateAfter: conn.lateAfter, rhythm: conn.rhythm}
		c.running.Go(func() { h.run(a.alive) })
	}
	host.Wake(c.changed)
}

// sessions returns them all, oldest first. The caller holds mu.
func (c *Client) sessions() []*session {
	if c.present == nil {
		return nil
	}
	return append(slices.Clone(c.earlier), c.present)
}

// detachAll takes each session off its connection, and returns those that are still
// of use. The caller holds mu.
func (c *Client) detachAll() (kept []*session) {
	for _, s := range slices.Backward(c.sessions()) { // The present one goes first, which stops the handovers.
		finished := s.finished()
		s.stream.mu.Lock()
		s.stream.latest.lose()
		s.stream.mu.Unlock()
		if finished {
			s.mux.Close()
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
	Answered  bool   // the portal has sent something since the handshake
	Delivered uint64 // bytes that are known to have got through, both ways together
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

// Changed rings, for one reader, when the Status may have changed in more than Delivered.
func (c *Client) Changed() <-chan struct{} { return c.changed }

// Open opens a stream to target, a "host:port" that the portal resolves. It does not
// wait for the portal: a [Refusal] comes from the stream's Read. While the client is
// Down it returns [ErrDown].
func (c *Client) Open(ctx context.Context, target string) (*Stream, error) {
	c.mu.Lock()
	s := c.present
	c.mu.Unlock()
	if s == nil || s.status().State == Down {
		return nil, ErrDown
	}
	stream, err := s.open(ctx, target)
	if err != nil && s.status().State == Down {
		return nil, ErrDown
	}
	return stream, err
}

// Streams counts the open streams of all sessions.
func (c *Client) Streams() (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.sessions() {
		n += s.mux.NumStreams()
	}
	return n
}

// Forget ends all sessions at the portals of removed operators, and breaks their streams.
func (c *Client) Forget(removed func(operator record.Key) bool) {
	c.mu.Lock()
	sessions := c.sessions()
	c.mu.Unlock()
	for _, s := range sessions {
		if removed(s.portal.operator) {
			s.mux.Close()
		}
	}
}

// Close ends all sessions, and breaks their streams.
func (c *Client) Close() error {
	c.mu.Lock()
	c.closed = true
	sessions := c.sessions()
	c.mu.Unlock()
	for _, s := range sessions {
		s.mux.Close()
	}
	c.running.Wait()
	return nil
}

// A session is the client's end of all that one portal holds for it.
type session struct {
	id     sessionID
	portal portalID
	stream *resumable
	mux    *yamux.Session // nil before the first attach
}

// attach moves the session to a, or opens it there, unless ctx has ended. If it
// reports true, the caller is to call a.run.
func (s *session) attach(ctx context.Context, a *attachment) bool {
	r := s.stream
	r.mu.Lock()
	defer r.mu.Unlock()
	if ctx.Err() != nil { // The session may be on a newer connection by now.
		return false
	}
	if s.mux != nil {
		r.turn++
	} else {
		rand.Read(s.id[:])
		config := muxConfig(0)
		s.mux, _ = yamux.Client(credit.Repay(r, config, downDoublings), config, nil) // The config is valid.
	}
	a.hello = hello{version, s.id, r.turn, r.in.end}.encode()
	r.attach(a, r.out.start)
	return true
}

func (s *session) status() Status {
	r := s.stream
	r.mu.Lock()
	defer r.mu.Unlock()
	a := r.latest
	status := Status{State: Up, Answered: a.answered, Delivered: r.delivered() - a.before}
	switch {
	case r.err != nil || a.lost():
		status.State, status.Err = Down, cmp.Or(r.err, ErrDown)
	case a.late:
		status.State = Late
	}
	return status
}

// finished reports whether closing the session would lose nothing.
func (s *session) finished() bool {
	streams := s.mux.NumStreams()
	s.stream.mu.Lock()
	defer s.stream.mu.Unlock()
	return s.stream.err != nil || streams == 0 && s.stream.out.len() == 0
}

func (s *session) open(ctx context.Context, target string) (*Stream, error) {
	if len(target) > maxTarget {
		return nil, fmt.Errorf("a destination may have %d bytes at most", maxTarget)
	}
	raw, err := s.mux.OpenStream(ctx)
	if err != nil {
		return nil, err
	}
	stream := &Stream{Conn: raw, raw: raw}
	if _, err := stream.Write(appendTarget(nil, target)); err != nil {
		stream.Abort()
		return nil, err
	}
	return stream, nil
}
