package rpc

import (
	"bufio"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/limit/admission"
)

const (
	// While an answer is owed, the link is checked every checkEvery. After one check with
	// nothing received the server is pinged, and after maxSilentChecks it is given up.
	// Counting checks, and not time, keeps a pause of this process from being blamed on the server.
	checkEvery      = time.Second
	maxSilentChecks = 5
	// A far server gets more checks for each that its dial lasted, since one lost packet silences it for some round trips.
	checksPerTrip = 4

	// redialWait is how long a server that was down has to answer a new connection.
	// After that, further calls fail at once until it does.
	redialWait = time.Second

	maxPending = 1 << 16 // calls waiting on one connection
)

// A link is one connection of a Pool, from its dial to its end.
type link struct {
	out    outbox
	began  time.Time
	trip   time.Duration   // how long the dial took
	dialed chan struct{}   // closed once the dial has succeeded or failed
	conns  chan dialed     // shared by all links to one address
	live   context.Context // ends with the link
	hangUp context.CancelFunc
	idle   *time.Timer // hangs up, unless each call resets it
	ended  time.Time   // guarded by Pool.mu

	heard atomic.Bool // bytes have arrived since the last check
	large atomic.Bool // an answer of over fairBacklog has begun to arrive, and not ended
	down  atomic.Bool // the server was found unreachable, and has sent nothing since

	mu      sync.Mutex
	lastID  uint64
	pending map[uint64]waiter // by ID
	owed    bool              // nothing has been answered since the last send
	silent  int               // checks in a row at which nothing had arrived
	check   *time.Timer       // nil while nothing is awaited
}

// A call is a frame to be answered.
type call struct {
	kind     kind
	rank     uint16
	body     []byte
	limit    int  // bytes in the reply
	withdraw bool // if the caller stops waiting
	patient  bool // it waits even for a server that has been silent
	tried    int  // connections that have already failed it
}

// A waiter is a call that awaits its answer.
type waiter struct {
	limit int // bytes
	index int
	done  chan<- Result // has room
}

// isOpen reports whether the link has been dialled, and its server is not in doubt.
func (l *link) isOpen() bool {
	select {
	case <-l.dialed:
		return !l.down.Load()
	default:
		return false
	}
}

func (l *link) call(ctx context.Context, c call) ([]byte, error) {
	if !c.patient && l.down.Load() && time.Since(l.began) > redialWait {
		return nil, ErrUnreachable
	}
	select {
	case <-l.dialed:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	done := make(chan Result, 1)
	id, err := l.start(c, waiter{limit: c.limit, done: done})
	if err != nil {
		return nil, err
	}
	select {
	case r := <-done:
		return r.Reply, r.Err
	case <-ctx.Done():
		l.giveUp(id, c.withdraw)
		return nil, ctx.Err()
	}
}

func (l *link) giveUp(id uint64, withdraw bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, unanswered := l.pending[id]; unanswered && withdraw {
		l.out.send(kindWithdraw, id, nil, len(l.pending) > busyCalls)
	}
	delete(l.pending, id)
}

func (l *link) start(c call, w waiter) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.live.Err() != nil {
		return 0, ErrUnreachable
	}
	l.lastID++
	id := uint64(c.rank)<<rankShift | l.lastID
	if len(l.pending) >= maxPending || !l.out.send(c.kind, id, c.body, len(l.pending) >= busyCalls) {
		return 0, &BusyError{admission.Hint()}
	}
	l.pending[id] = w
	l.owed = true
	if l.check == nil {
		l.heard.Store(false)
		l.check = time.AfterFunc(checkEvery, l.checkAlive)
	}
	return id, nil
}

// checkAlive goes on after callers have given up, so that a dead connection is
// noticed even if every call on it has a short deadline.
func (l *link) checkAlive() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if awaited := len(l.pending) > 0 || l.owed; !awaited || l.live.Err() != nil {
		l.check, l.silent = nil, 0
		return
	}
	l.silent++
	if l.heard.Swap(false) {
		l.silent = 0
	}
	switch l.silent {
	case 1:
		l.lastID++
		l.out.send(kindPing, l.lastID, nil, false)
	case maxSilentChecks + checksPerTrip*int(l.trip/checkEvery):
		l.down.Store(true)
		l.hangUp()
	}
	l.check.Reset(checkEvery)
}

// Read reads from the connection and notes the sign of life.
func (l *link) Read(b []byte) (int, error) {
	n, err := l.out.conn.Read(b)
	if n > 0 {
		l.heard.Store(true)
		l.down.Store(false)
	}
	return n, err
}

// readAnswer reads one frame and hands it to its caller. It discards one that is over the caller's limit.
func (l *link) readAnswer(r *bufio.Reader, maxReply int) error {
	h, err := readHeader(r, maxReply)
	if err != nil {
		return err
	}
	if h.size > fairBacklog {
		l.large.Store(true)
		defer l.large.Store(false)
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
		w.done <- Result{w.index, reply, err}
		delete(l.pending, h.id)
	}
	l.owed = false
	return nil
}
