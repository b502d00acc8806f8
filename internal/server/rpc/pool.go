package rpc

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"example.com/hopscotch/internal/host"
)

// PoolConfig sets up a Pool. Zero means the default in brackets.
type PoolConfig struct {
	Dial     func(ctx context.Context, addr string) (net.Conn, error)
	MaxConns int           // servers remembered; the longest unused goes first [1024]
	MaxReply int           // bytes in one reply [16 MiB]
	Idle     time.Duration // since the last call, before a connection is closed [12 minutes]
}

const (
	dialTimeout = 4 * time.Second
	maxUnsent   = 32 << 20

	// After a server fails, calls to it fail at once for holdDown. Then one
	// attempt to reach it starts, and calls wait only for its first doubtWait.
	holdDown  = 200 * time.Millisecond
	doubtWait = time.Second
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
	peers *simplelru.LRU[string, *peer] // by address; it hangs up on those that it drops
}

// A peer is one attempt to reach a server, and what came of it.
type peer struct {
	addr   string
	hangUp context.CancelFunc
	dialed chan struct{} // closed once link is set, or the attempt has failed
	link   *link
	giveUp time.Time // if set, callers wait for the attempt only until then

	used, ended time.Time // guarded by Pool.mu, as is down
	down        bool      // it ended with the server unreachable, not just hanging up
}

// NewPool returns a Pool, which must be closed.
func NewPool(cfg PoolConfig) *Pool {
	cfg.MaxReply = cmp.Or(cfg.MaxReply, 16<<20)
	cfg.Idle = cmp.Or(cfg.Idle, 12*time.Minute) // outlasts the gap between two renewals
	p := &Pool{cfg: cfg}
	p.peers, _ = simplelru.NewLRU(cmp.Or(cfg.MaxConns, 1024), func(_ string, pe *peer) { pe.hangUp() }) // fails only for a size below 1
	p.unsent.limit = maxUnsent
	p.ctx, p.stop = context.WithCancel(context.Background())
	p.tasks.Go(p.sweep)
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
	return p.call(ctx, addr, kindRequest, 0, request, p.cfg.MaxReply)
}

// Forward is like Call, for a request that somebody else made. A busy server takes
// this Pool's requests by rank, lowest first, and Call's have the lowest. A reply
// of over limit bytes is not kept, and counts as ErrRefused.
func (p *Pool) Forward(ctx context.Context, addr string, rank uint16, request []byte, limit int) ([]byte, error) {
	return p.call(ctx, addr, kindRequest, rank, request, limit)
}

// Ping checks that the server at addr answers, and leaves a connection ready.
func (p *Pool) Ping(ctx context.Context, addr string) error {
	_, err := p.call(ctx, addr, kindPing, 0, nil, 0)
	return err
}

func (p *Pool) call(ctx context.Context, addr string, k kind, rank uint16, request []byte, limit int) (reply []byte, err error) {
	// A connection may have been closed while idle, or by a server that has
	// since restarted, so a second one gets a try.
	for range 2 {
		var l *link
		if l, err = p.connect(ctx, addr); err != nil {
			break
		}
		if reply, err = l.call(ctx, k, rank, request, limit); !errors.Is(err, ErrUnreachable) {
			break
		}
	}
	return reply, err
}

func (p *Pool) connect(ctx context.Context, addr string) (*link, error) {
	pe := p.peer(addr)
	if pe == nil {
		return nil, ErrUnreachable
	}
	var impatient <-chan time.Time
	select {
	case <-pe.dialed:
	default:
		if !pe.giveUp.IsZero() {
			impatient = time.After(time.Until(pe.giveUp))
		}
	}
	select {
	case <-pe.dialed:
		if pe.link != nil {
			return pe.link, nil
		}
	case <-impatient:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return nil, ErrUnreachable
}

// peer returns the current attempt to reach addr, starting one if need be, or
// nil if the last has only just failed.
func (p *Pool) peer(addr string) *peer {
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		return nil
	}
	var giveUp time.Time
	if last, ok := p.peers.Get(addr); ok {
		switch {
		case last.ended.IsZero():
			last.used = now
			return last
		case last.down && now.Sub(last.ended) < holdDown:
			return nil
		case last.down:
			giveUp = now.Add(doubtWait)
		}
		p.peers.Remove(addr)
	}
	ctx, hangUp := context.WithCancel(p.ctx)
	pe := &peer{addr: addr, hangUp: hangUp, dialed: make(chan struct{}), giveUp: giveUp, used: now}
	p.peers.Add(addr, pe)
	p.tasks.Go(func() { p.run(ctx, pe) })
	return pe
}

// run dials a server and then reads its answers for as long as that lasts.
func (p *Pool) run(ctx context.Context, pe *peer) {
	conn, err := p.dial(ctx, pe)
	if err != nil {
		p.end(pe, true)
		close(pe.dialed)
		return
	}
	pe.link = p.newLink(conn)
	close(pe.dialed)
	// A goroutine of its own sheds the deep stack that dialing has grown,
	// which counts when there are thousands of connections.
	p.tasks.Go(func() {
		defer context.AfterFunc(ctx, pe.link.out.close)()
		p.end(pe, pe.link.receive(p.cfg.MaxReply))
		pe.link.close()
	})
}

// dial connects to a server. One that was down must also answer a ping: the
// kernel accepts connections even for a frozen process.
func (p *Pool) dial(ctx context.Context, pe *peer) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := p.cfg.Dial(ctx, pe.addr)
	if err != nil || pe.giveUp.IsZero() {
		return conn, err
	}
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	if _, err = conn.Write(appendFrame(nil, kindPing, 0, nil)); err == nil {
		_, err = readHeader(conn, 0)
	}
	if !keep() || err != nil {
		conn.Close()
		return nil, ErrUnreachable
	}
	return conn, nil
}

func (p *Pool) end(pe *peer, down bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	pe.ended, pe.down = time.Now(), down
}

func (p *Pool) sweep() {
	for host.Sleep(p.ctx, p.cfg.Idle/4) {
		p.mu.Lock()
		for _, pe := range p.peers.Values() {
			if time.Since(pe.used) > p.cfg.Idle {
				p.peers.Remove(pe.addr)
			}
		}
		p.mu.Unlock()
	}
}
