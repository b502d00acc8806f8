package lifelinehttp

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/limit/holds"
	"example.com/hopscotch/internal/proto/wire"
)

// maxHeld bounds one stream's requests in progress. It leaves room for some that their client has given up.
const maxHeld = 2 * (maxPushes + 1)

// A stream reads two answers ahead, unless it is opened beside so many others. It then reads half of one.
const roomyStreams = 4096

// An Upstream is where a stream leads, and who pays for it.
type Upstream interface {
	// Close is called once, and must interrupt Read and Write.
	io.ReadWriteCloser
	// Charge counts one request, and waits until n more bytes may pass. A [Refusal] other than ErrBusy ends the stream.
	Charge(ctx context.Context, n int) error
	// Due returns how long Charge would wait.
	Due(n int) time.Duration
	// Left returns roughly how many megabytes Charge will still allow.
	Left() uint32
	// Key returns the one that the caller gave to [Tagging], or nil if it uses none.
	Key() []byte
}

// An AcceptFunc judges a call, and connects it or returns a [Refusal]. It bounds the number of
// streams, and may end this one at any time by evict, which does not block.
type AcceptFunc func(ctx context.Context, call []byte, evict func()) (Upstream, error)

// A Server is the lifeline's end of many streams. Each holds at most 256 KiB and two
// goroutines. A request for no stream holds nothing. It is safe for concurrent use.
type Server struct {
	accept  AcceptFunc
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	nodeOf  func(context.Context) netip.Addr
	holds   *holds.Table

	mu      sync.Mutex
	streams map[streamID]*stream
	opens   map[streamID]*stream // by their clients' names for them
}

// NewServer returns a server, which runs until it is closed. NodeOf returns the address of the front's node that a request has come through.
func NewServer(accept AcceptFunc, nodeOf func(context.Context) netip.Addr) *Server {
	s := &Server{accept: accept, nodeOf: nodeOf, holds: holds.New(), streams: map[streamID]*stream{}, opens: map[streamID]*stream{}}
	s.ctx, s.stop = context.WithCancel(context.Background())
	return s
}

// Close ends every stream, and waits until their upstreams are closed.
func (s *Server) Close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.running.Wait()
}

// Streams counts those that are open.
func (s *Server) Streams() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.streams)
}

// Opens reports whether a request's body asks for a new stream.
func Opens(body []byte) bool { return len(body) > 1 && verb(body[1]) == open }

// Parse decodes a request's body, and returns the function that serves it.
func (s *Server) Parse(body []byte) (serve func(context.Context) []byte, _ error) {
	q := new(request)
	if err := wire.UnmarshalPrefix(body, q); err != nil {
		return nil, err
	}
	body = slices.Clone(body) // The caller may reuse it.
	return func(ctx context.Context) []byte {
		a, err := s.serve(ctx, q, body)
		if err != nil {
			a = &answer{Refusal: ErrBusy}
			errors.As(err, &a.Refusal)
		}
		return wire.Marshal(a)
	}, nil
}

func (s *Server) serve(ctx context.Context, q *request, body []byte) (*answer, error) {
	held, end := context.WithTimeout(ctx, min(q.Wait, maxWait))
	defer end()
	defer s.holds.Enter(s.nodeOf(ctx), end)()
	st, err := s.find(ctx, q)
	if err != nil {
		return nil, err
	}
	serve, charge := st.numbers.admit(st.upstream.Key(), body, q)
	if !serve {
		return nil, ErrBusy
	}
	defer st.held.Add(-1)
	if st.held.Add(1) > maxHeld {
		return nil, ErrBusy
	}
	if !charge {
		return st.serve(held, q)
	}
	st.abandon.Reset(abandonAfter)
	a, err := st.chargeAndServe(ctx, held, q, len(body))
	if refusal, refused := errors.AsType[Refusal](err); refused && refusal != ErrBusy {
		st.end()
	}
	return a, err
}

// chargeAndServe has bytes paid for before they pass, either way, since a client may give up
// a request while it waits. Repeats are charged too: each costs the operator as much. It waits for news until held ends.
func (s *stream) chargeAndServe(ctx, held context.Context, q *request, size int) (*answer, error) {
	owed := overhead + size
	if len(q.Data) > 0 && (q.Verb != open || q.Pushed > 0) { // The call has paid for its first bytes.
		if err := s.upstream.Charge(ctx, owed); err != nil {
			return nil, err
		}
		owed = 0
	}
	a, err := s.serve(held, q)
	owed += len(a.Data)
	if err == nil && owed > 0 {
		err = s.upstream.Charge(ctx, owed)
	}
	a.Rest = s.upstream.Due(overhead + len(a.Data) + maxPushes*len(q.Data))
	a.Left = s.upstream.Left()
	return a, err
}

// find returns the stream that a request names, or opens.
func (s *Server) find(ctx context.Context, q *request) (*stream, error) {
	table := s.streams
	if q.Verb == open {
		table = s.opens
	}
	s.mu.Lock()
	st := table[q.Stream]
	s.mu.Unlock()
	switch {
	case st != nil:
		return st, nil
	case q.Verb != open:
		return nil, ErrGone
	}
	return s.open(ctx, q.Stream, q.Call)
}

func (s *Server) open(ctx context.Context, name streamID, call []byte) (_ *stream, err error) {
	st := new(stream)
	rand.Read(st.id[:])
	st.ctx, st.end = context.WithCancel(s.ctx)
	if st.upstream, err = s.accept(ctx, call, st.end); err != nil {
		st.end()
		return nil, err
	}
	listed := s.list(name, st, s.nodeOf(ctx))
	if listed != st {
		st.end()
		st.upstream.Close()
	}
	if listed == nil {
		return nil, ErrGone
	}
	return listed, nil
}

// list starts st and returns it. But it returns the other if a repeat of the open came first, and nil if the server is closed.
func (s *Server) list(name streamID, st *stream, node netip.Addr) *stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	if first := s.opens[name]; first != nil || s.ctx.Err() != nil {
		return first
	}
	s.opens[name], s.streams[st.id] = st, st
	st.ahead = 2 * maxPull
	if len(s.streams) > roomyStreams {
		st.ahead = maxPull / 2
	}
	st.abandon = time.AfterFunc(abandonAfter, st.end)
	s.running.Go(func() {
		s.holds.Count(node, 1)
		st.run()
		s.holds.Count(node, -1)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.opens, name)
		delete(s.streams, st.id)
	})
	return st
}
