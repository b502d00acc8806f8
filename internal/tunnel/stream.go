package tunnel

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel/mux"
	"example.com/hopscotch/internal/tunnel/resumable"
)

// SessionLimits keep what a client holds unread to 12 MiB, with the 256 streams that a portal serves at once.
var SessionLimits = mux.Limits{Streams: 1024, Shared: 8 << 20}

// LimitMemory is for a process that is one client and nothing else. It keeps that within 40 MiB, for phones.
func LimitMemory() {
	host.LimitGarbage(2<<20, 10)
	mostLargeCopies.Store(8)
}

// sessionGrowth is high, since each step takes a round trip across the border. A window that is
// too large makes no queue here: that would be at the relay, and the uplink's windows keep it short.
const sessionGrowth = 8

// sessionWindow lets a page's larger pictures and scripts come without such a step.
const sessionWindow = 1 << 20

// NewSession returns the two layers of one end of a session. With a nil accept it is the client's.
func NewSession(accept func(*mux.Stream)) (*mux.Mux, *resumable.Stream) {
	var below *resumable.Stream
	streams := mux.New(mux.Config{Limits: SessionLimits, Client: accept == nil, Growth: sessionGrowth, Window: sessionWindow, Accept: accept, Wake: func() { below.Wake() }})
	below = resumable.New(streams)
	return streams, below
}

// A Stream is one connection within a session, as the client has it. Its error is a [Refusal] if the portal did not connect it.
type Stream struct {
	*mux.Stream
	call    *resumable.Stream // its session, if it may carry a call
	moved   <-chan struct{}
	session *session
	client  *Client

	answered atomic.Bool
}

type groupKey struct{}

// InGroup returns a context with which streams are opened in a [mux.Group]. The portal learns which belong together.
func InGroup(ctx context.Context, group mux.Group) context.Context {
	return context.WithValue(ctx, groupKey{}, group)
}

func groupOf(ctx context.Context) mux.Group {
	group, _ := ctx.Value(groupKey{}).(mux.Group)
	return group
}

// heardWithin is the least time that a portal is given to answer by way of another.
const heardWithin = 4 * time.Second

// Moved implements [Movable].
func (s *Stream) Moved() <-chan struct{} { return s.moved }

// Heard implements [Movable]. A handover takes two round trips, of which either may lose a packet.
func (s *Stream) Heard(ctx context.Context) bool {
	for {
		moved, lateAfter := s.client.presentPace()
		select {
		case <-moved:
			continue
		case <-time.After(max(heardWithin, 3*lateAfter)):
		case <-ctx.Done():
		}
		status := s.session.status()
		return status.Answered && status.State != Down
	}
}

// A Movable is a connection through the tunnel.
type Movable interface {
	// Moved is closed once the client has gone to another portal. The connection may then wait two minutes
	// for its own, so whoever could open another and lose nothing should not count on it.
	Moved() <-chan struct{}
	// Heard waits for as long as its own portal may need to answer by the way that now leads there, and reports whether it has.
	Heard(context.Context) bool
}

// Moved returns a connection's [Movable.Moved], or nil for one that does not go through the tunnel.
func Moved(conn net.Conn) <-chan struct{} {
	if m, ok := conn.(Movable); ok {
		return m.Moved()
	}
	return nil
}

// Heard returns a connection's [Movable.Heard], or false for one that does not go through the tunnel.
func Heard(ctx context.Context, conn net.Conn) bool {
	m, ok := conn.(Movable)
	return ok && m.Heard(ctx)
}

// Answered reports whether a byte has been read from it.
func (s *Stream) Answered() bool { return s.answered.Load() }

// Usage returns a connection's [mux.Stream.Usage]. One that does not go through the tunnel is not open.
func Usage(conn net.Conn) (bytes int64, open bool) {
	if s, ok := conn.(interface{ Usage() (int64, bool) }); ok {
		return s.Usage()
	}
	return 0, false
}

func (s *Stream) Read(p []byte) (int, error) {
	n, err := s.Stream.Read(p)
	if n > 0 {
		s.answered.Store(true)
	}
	return n, refusalIn(err)
}

func (s *Stream) Write(p []byte) (int, error) {
	if s.call != nil {
		s.call.NoteDatagram()
	}
	n, err := s.Stream.Write(p)
	return n, refusalIn(err)
}

func refusalIn(err error) error {
	if code, ok := err.(mux.Reset); ok && code != 0 {
		return Refusal(code)
	}
	return err
}
