package rpc

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
)

// PoolConfig sets up a Pool. Zero means the default in brackets.
type PoolConfig struct {
	Dial     func(ctx context.Context, addr string) (net.Conn, error)
	MaxConns int           // servers remembered, up to a quarter of the open files; the longest unused goes first [1024]
	MaxReply int           // bytes in one reply [16 MiB]
	Idle     time.Duration // since the last call, before a connection is closed [12 minutes]
	Many     int           // servers, among which so few calls would find a connection that none is kept for long [no limit]
}

const (
	// Calls wait dialTimeout for a dial. It goes on for lateDial in all, or a server that is only far would never be reached.
	dialTimeout, lateDial = 4 * time.Second, 12 * time.Second

	maxUnsent = 32 << 20
	briefIdle = 30 * time.Second // outlasts any call
	// A connection gets a large buffer after manyAnswers. Most never bring so many.
	manyAnswers = 1024
	// holdDown is how long calls fail at once, after their server was found unreachable.
	holdDown = 200 * time.Millisecond
)

// A Pool calls servers over one connection each, opened on demand. It is safe
// for concurrent use.
type Pool struct {
	cfg    PoolConfig
	ctx    context.Context
	stop   context.CancelFunc
	unsent budget
	tasks  sync.WaitGroup

	mu    sync.Mutex
	links *simplelru.LRU[string, *link] // by address; those that it drops are closed
}

// NewPool returns a Pool, which must be closed.
func NewPool(cfg PoolConfig) *Pool {
	cfg.MaxReply = cmp.Or(cfg.MaxReply, 16<<20)
	cfg.Idle = cmp.Or(cfg.Idle, 12*time.Minute) // outlasts the gap between two renewals
	p := &Pool{cfg: cfg}
	size := min(cmp.Or(cfg.MaxConns, 1024), max(carrier.MaxOpenFiles()/4, 1))
	p.links, _ = simplelru.NewLRU(size, func(_ string, l *link) { l.hangUp() }) // fails only for a size below 1
	p.unsent.limit = maxUnsent
	p.ctx, p.stop = context.WithCancel(context.Background())
	return p
}

// Close fails all calls, closes all connections and waits for its goroutines.
func (p *Pool) Close() {
	p.mu.Lock()
	p.stop()
	p.mu.Unlock()
	p.tasks.Wait()
}

// Call sends request to the server at addr and returns its reply. The error is
// a *BusyError, ErrRefused, ErrUnreachable or ctx's. A dead server is noticed
// within seconds, but one that is alive may take until ctx ends.
func (p *Pool) Call(ctx context.Context, addr string, request []byte) ([]byte, error) {
	return p.call(ctx, addr, call{kind: kindRequest, body: request, limit: p.cfg.MaxReply})
}

// longestAnswer bounds WhileArriving. The largest block takes that long at 10 kbit/s.
const longestAnswer = time.Hour

// WhileArriving is context.WithTimeout for a call whose answer may be large. The context outlasts wait while such an
// answer is coming from addr. To give up would not stop that, and a repeat would only queue behind it.
func (p *Pool) WhileArriving(ctx context.Context, addr string, wait time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, longestAnswer)
	timer := time.AfterFunc(wait, func() {
		for p.isArriving(addr) && host.Sleep(ctx, checkEvery) {
		}
		cancel()
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

func (p *Pool) isArriving(addr string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	l, known := p.links.Peek(addr)
	return known && l.large.Load()
}

// Ping checks that the server at addr answers, and leaves a connection ready.
func (p *Pool) Ping(ctx context.Context, addr string) error {
	_, err := p.call(ctx, addr, call{kind: kindPing})
	return err
}

func (p *Pool) call(ctx context.Context, addr string, c call) (reply []byte, err error) {
	// A connection may have been closed while idle, or by a server that has
	// since restarted, so a second one gets a try.
	for range 2 - c.tried {
		l := p.linkTo(addr, c.patient)
		if l == nil {
			return nil, ErrUnreachable
		}
		if reply, err = l.call(ctx, c); !errors.Is(err, ErrUnreachable) {
			break
		}
	}
	return reply, err
}

// linkTo returns the link to addr, and dials a new one if the last has ended. It returns
// nil if the server has only just been found unreachable.
func (p *Pool) linkTo(addr string, patient bool) *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	last, known := p.links.Get(addr)
	switch {
	case p.ctx.Err() != nil:
		return nil
	case known && last.live.Err() == nil:
		last.idle.Reset(p.idle())
		return last
	case known && last.down.Load() && time.Since(last.ended) < holdDown && !(patient && time.Since(last.began) > redialWait):
		return nil
	}
	live, hangUp := context.WithCancel(p.ctx)
	l := &link{
		out: outbox{memory: &p.unsent, writers: &p.tasks}, pending: make(map[uint64]waiter),
		began: time.Now(), dialed: make(chan struct{}), live: live, hangUp: hangUp, idle: time.AfterFunc(p.idle(), hangUp),
	}
	if known {
		l.down.Store(last.down.Load())
		l.conns = last.conns
	} else {
		l.conns = make(chan dialed)
	}
	p.links.Add(addr, l)
	p.tasks.Go(func() { p.run(addr, l) })
	return l
}

func (p *Pool) idle() time.Duration {
	if p.cfg.Many > 0 && p.links.Len() >= p.cfg.Many {
		return briefIdle
	}
	return p.cfg.Idle
}

// run dials a server, and then reads its answers until the connection ends.
func (p *Pool) run(addr string, l *link) {
	d := p.dial(addr, l)
	if d.conn == nil {
		l.down.Store(true)
		p.end(l)
		close(l.dialed)
		return
	}
	l.out.conn, l.trip = d.conn, min(d.took, dialTimeout)
	context.AfterFunc(l.live, l.out.close)
	if l.down.Load() { // The callers may have left, and later ones fail until the server is heard.
		l.start(call{kind: kindPing}, waiter{done: make(chan Result, 1)})
	}
	close(l.dialed)
	for r, n := bufio.NewReaderSize(l, 2048), 1; l.readAnswer(r, p.cfg.MaxReply) == nil; n++ {
		if n == manyAnswers {
			r = bufio.NewReaderSize(r, 32<<10)
		}
	}
	p.end(l)
}

// A dialed is a new connection, or none.
type dialed struct {
	conn net.Conn
	took time.Duration
}

// dial returns the first connection to be made: by its own dial, or by one that an earlier link had stopped waiting for.
// Dialing grows a deep stack, so the goroutine that stays with the connection does none of it.
func (p *Pool) dial(addr string, l *link) (d dialed) {
	ctx, cancel := context.WithTimeout(p.ctx, lateDial)
	p.tasks.Go(func() {
		defer cancel()
		conn, err := p.cfg.Dial(ctx, addr)
		if err != nil {
			return
		}
		select {
		case l.conns <- dialed{conn, time.Since(l.began)}:
		case <-ctx.Done():
			conn.Close()
		}
	})
	select {
	case d = <-l.conns:
	case <-ctx.Done():
	case <-l.live.Done():
	case <-time.After(dialTimeout):
		return d
	}
	cancel()
	return d
}

// end closes a link, and fails the calls that wait on it.
func (p *Pool) end(l *link) {
	p.mu.Lock()
	l.ended = time.Now()
	l.idle.Stop()
	p.mu.Unlock()
	l.hangUp()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range l.pending {
		w.done <- Result{Index: w.index, Err: ErrUnreachable}
	}
	clear(l.pending)
}
