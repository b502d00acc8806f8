package tunnel

import (
	"cmp"
	"context"
	"iter"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
)

// An opening is a handshake with a portal that has got as far as its hello. It must be finished or dropped, once.
type opening struct {
	hello  []byte
	resume func() ([]byte, bool)
	drop   func()

	outer net.Conn
	conn  *Conn
	err   error
}

func newOpening(operator record.Key) *opening {
	o := new(opening)
	o.resume, o.drop = iter.Pull(func(yield func([]byte) bool) {
		corked := line.Cork(&noRoomReader{Conn: &lazyConn{dial: func(first []byte) (net.Conn, error) {
			if !yield(slices.Clone(first)) {
				return nil, net.ErrClosed
			}
			return o.outer, nil
		}}})
		inner, portal, err := handshakeWithPortal(corked, operator)
		o.conn, o.err = &Conn{TLS: inner, raw: corked, portal: portal}, err
	})
	o.hello, _ = o.resume()
	return o
}

// finish does the rest over a stream that began with the hello, and whose arrivals the caller counts. The Conn has yet to be timed.
func (o *opening) finish(ctx context.Context, outer net.Conn, arrivals *line.Progress) (*Conn, error) {
	stopWatching := context.AfterFunc(ctx, func() { outer.Close() })
	o.outer = outer
	o.resume()
	if !stopWatching() {
		o.err = ctx.Err()
	}
	if o.err != nil {
		outer.Close()
		return nil, WithoutAddress(o.err)
	}
	o.conn.heard = arrivals.Last
	return o.conn, nil
}

// connect does a whole handshake with a portal, over the stream that open returns.
func connect(ctx context.Context, open func(first []byte) (net.Conn, error), operator record.Key, arrivals *line.Progress) (*Conn, error) {
	o := newOpening(operator)
	outer, err := open(o.hello)
	if err != nil {
		o.drop()
		return nil, WithoutAddress(err)
	}
	return o.finish(ctx, outer, arrivals)
}

// shareAfter is how long a hello must have gone unanswered before other dials send it. Those that are made together may all be answered.
const shareAfter = time.Second

// openings lets the open dials of a silent relay send one hello. Over UDP nothing shows that a relay is there before
// that has been sent, and its keys are a quarter of a dial's cost. They still serve one connection only: the first
// that is answered. It has an entry only while a dial is open, and is safe for concurrent use.
type openings struct {
	mu      sync.Mutex
	pending map[[2]record.Key]*sharedOpening // by the relay's key and the operator's
}

type sharedOpening struct {
	*opening
	made  time.Time
	dials int
	taken bool
}

// connect is the function of that name, for a relay. It calls open a second time if another dial was answered first.
func (s *openings) connect(ctx context.Context, open func(first []byte) (net.Conn, error), relay carrier.PublicKey, operator record.Key, arrivals *line.Progress) (*Conn, error) {
	key := [2]record.Key{record.Key(relay), operator}
	shared := s.join(key)
	outer, err := open(shared.hello)
	switch own := s.leave(key, shared, err == nil); {
	case err != nil && own:
		shared.drop()
		fallthrough
	case err != nil:
		return nil, WithoutAddress(err)
	case own:
		return shared.finish(ctx, outer, arrivals)
	}
	outer.Close()
	return connect(ctx, open, operator, arrivals)
}

// join returns the opening that is pending, or else a new one. That is made without the lock: a goroutine that
// waits for a processor in the middle of it would keep every other dial from leaving.
func (s *openings) join(key [2]record.Key) *sharedOpening {
	s.mu.Lock()
	defer s.mu.Unlock()
	if shared := s.pending[key]; shared != nil && time.Since(shared.made) >= shareAfter {
		shared.dials++
		return shared
	}
	s.mu.Unlock()
	fresh := &sharedOpening{opening: newOpening(key[1]), made: time.Now(), dials: 1}
	s.mu.Lock()
	if s.pending == nil {
		s.pending = map[[2]record.Key]*sharedOpening{}
	}
	s.pending[key] = cmp.Or(s.pending[key], fresh)
	return fresh
}

// leave reports whether the opening is now the caller's, who is the first to be answered, or the last of those that never were.
func (s *openings) leave(key [2]record.Key, shared *sharedOpening, answered bool) (own bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	shared.dials--
	own = !shared.taken && (answered || shared.dials == 0)
	shared.taken = shared.taken || own
	if own && s.pending[key] == shared {
		delete(s.pending, key)
	}
	return own
}

// A lazyConn is a connection that is dialed by its first Write, whose bytes travel in the first flight.
type lazyConn struct {
	net.Conn // nil until then
	dial     func(first []byte) (net.Conn, error)
}

func (c *lazyConn) Write(p []byte) (int, error) {
	if c.Conn != nil {
		return c.Conn.Write(p)
	}
	conn, err := c.dial(p)
	if err != nil {
		return 0, err
	}
	c.Conn = conn
	return len(p), nil
}
