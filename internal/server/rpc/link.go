package rpc

import (
	"bufio"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/limit/admission"
)

const (
	// A server that owes an answer and is silent for one beat is pinged, and
	// after deadBeats given up. Counting beats rather than time means that a
	// pause of this process is not held against the server.
	beat      = time.Second
	deadBeats = 5

	maxPending = 8192 // calls waiting on one connection
)

// A link is a Pool's connection to one server.
type link struct {
	out   outbox
	heard atomic.Bool // bytes have arrived since the last beat

	mu      sync.Mutex
	lastID  uint64
	pending map[uint64]waiter // nil once the link is closed
	owed    bool              // nothing has been answered since the last send
	quiet   int               // silent beats in a row
	pulse   *time.Timer       // nil while nothing is awaited
}

// A waiter is a call that awaits its answer.
type waiter struct {
	limit int // bytes
	done  chan result
}

type result struct {
	reply []byte
	err   error
}

func (p *Pool) newLink(conn net.Conn) *link {
	return &link{
		out:     outbox{conn: conn, memory: &p.unsent, writers: &p.tasks},
		pending: make(map[uint64]waiter),
	}
}

func (l *link) call(ctx context.Context, k kind, rank uint16, request []byte, limit int) ([]byte, error) {
	done := make(chan result, 1)
	id, err := l.start(k, rank, request, waiter{limit, done})
	if err != nil {
		return nil, err
	}
	select {
	case r := <-done:
		return r.reply, r.err
	case <-ctx.Done():
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.pending, id)
		return nil, ctx.Err()
	}
}

func (l *link) start(k kind, rank uint16, request []byte, w waiter) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pending == nil {
		return 0, ErrUnreachable
	}
	l.lastID++
	id := uint64(rank)<<rankShift | l.lastID
	if len(l.pending) >= maxPending || !l.out.send(k, id, request) {
		return 0, &BusyError{admission.Hint()}
	}
	l.pending[id] = w
	l.owed = true
	if l.pulse == nil {
		l.heard.Store(false)
		l.pulse = time.AfterFunc(beat, l.checkPulse)
	}
	return id, nil
}

// checkPulse goes on after callers have given up, so that a dead connection is
// found out even if every call on it is impatient.
func (l *link) checkPulse() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pending == nil || len(l.pending) == 0 && !l.owed {
		l.pulse, l.quiet = nil, 0
		return
	}
	l.quiet++
	if l.heard.Swap(false) {
		l.quiet = 0
	}
	switch l.quiet {
	case 1:
		l.lastID++
		l.out.send(kindPing, l.lastID, nil)
	case deadBeats:
		l.out.close()
	}
	l.pulse.Reset(beat)
}

// Read reads from the connection and notes the sign of life.
func (l *link) Read(b []byte) (int, error) {
	n, err := l.out.conn.Read(b)
	if n > 0 {
		l.heard.Store(true)
	}
	return n, err
}

// receive hands answers to their callers until the connection fails, and
// reports whether it failed by falling silent.
func (l *link) receive(maxReply int) (silent bool) {
	for r := bufio.NewReaderSize(l, 2048); l.next(r, maxReply) == nil; {
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.quiet >= deadBeats
}

// next reads one answer. It keeps no more of it than its caller has room for.
func (l *link) next(r *bufio.Reader, maxReply int) error {
	h, err := readHeader(r, maxReply)
	if err != nil {
		return err
	}
	l.mu.Lock()
	limit := l.pending[h.id].limit
	l.mu.Unlock()
	var body []byte
	if h.size > limit {
		h.kind = kindRefused
		_, err = r.Discard(h.size)
	} else {
		body, err = readBody(r, h.size, func(int) bool { return true })
	}
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if w, ok := l.pending[h.id]; ok {
		reply, err := outcome(h.kind, body)
		w.done <- result{reply, err}
		delete(l.pending, h.id)
	}
	l.owed = false
	return nil
}

// close fails every waiting call. The outbox closes under the lock, or a call
// that came in between would take it for full and report the server busy.
func (l *link) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.out.close()
	for _, w := range l.pending {
		w.done <- result{err: ErrUnreachable}
	}
	l.pending = nil
}
