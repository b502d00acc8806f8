package household

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proxy"
	"example.com/hopscotch/internal/tunnel"
)

// maxStreams is the 256 that a portal allows, less some for the client's own, and for those that are just ending.
const maxStreams = 248

// placeWait is how long a connection waits for one of those. They are often held by some that are just ending.
const placeWait = time.Second

// idleAfter is the least silence that makes a stream idle. For TCP it is longer than a connection can wait for a relay.
var idleAfter = map[string]time.Duration{"tcp": 2 * time.Minute, "udp": 5 * time.Second}

// machine is the owner of this machine's own streams. A device's is a number.
const machine = "machine"

// places shares the streams among the devices and this machine. When all are taken, whoever has most gives one
// up to any that has fewer. Its idle ones go first, also for its own. It is safe for concurrent use.
type places struct {
	pool *quota.Pool

	mu     sync.Mutex
	shared bool // there are devices. Until then only the portal limits the machine
	held   []*place
}

// A place is one stream's. That is looked at from outside, so the machine's own bytes take no detour.
type place struct {
	owner, network string
	claim          *quota.Claim // nil if it was taken while nothing was shared
	conn           net.Conn     // nil while it is being opened
	giveUp         context.CancelFunc
	gone           bool

	bytes int64
	used  time.Time // when that was last seen to grow
	idle  bool
}

func newPlaces() *places { return &places{pool: quota.NewPool(maxStreams)} }

func (ps *places) share(shared bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.shared = shared
	ps.review()
}

// dial opens a stream, which has a place until it is closed or half-closed, or is reset to make room.
func (ps *places) dial(ctx context.Context, dial proxy.DialFunc, owner, network, target string) (net.Conn, error) {
	opening, giveUp := context.WithCancel(ctx)
	defer giveUp()
	p := &place{owner: owner, network: network, giveUp: giveUp}
	for began := time.Now(); !ps.take(p); {
		if time.Since(began) >= placeWait || !host.Sleep(ctx, placeWait/20) {
			return nil, tunnel.ErrTooMany
		}
	}
	conn, err := dial(opening, network, target)
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if err == nil && opening.Err() != nil {
		tunnel.Abort(conn)
		err = opening.Err()
	}
	if err != nil {
		p.gone = true
		return nil, err
	}
	p.conn, p.used = conn, time.Now()
	return conn, nil
}

func (ps *places) take(p *place) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.shared || len(ps.held) > 4*maxStreams {
		ps.review()
	}
	if ps.shared && !ps.claim(p) {
		return false
	}
	ps.held = append(ps.held, p)
	return true
}

// claim is called with the lock held. A stream that makes room is reset at once, so the portal hears of that before the new one.
func (ps *places) claim(p *place) bool {
	p.claim = ps.pool.Take(quota.Owner{p.owner, "busy"}, func() {
		p.giveUp()
		if p.conn != nil {
			tunnel.Abort(p.conn)
		}
	})
	return p.claim != nil
}

// review frees the places of streams that have ended, and notes which are idle. It is called with the lock held.
func (ps *places) review() {
	now := time.Now()
	for _, p := range ps.held {
		p.look(now)
	}
	ps.held = slices.DeleteFunc(ps.held, func(p *place) bool { return p.gone })
	for _, p := range ps.held {
		if ps.shared && p.claim == nil {
			ps.claim(p) // If there is no room, it is tried again.
		}
	}
}

func (p *place) look(now time.Time) {
	if p.conn != nil {
		bytes, open := tunnel.Usage(p.conn)
		if bytes != p.bytes {
			p.bytes, p.used = bytes, now
		}
		p.gone = !open
	}
	switch idle := p.conn != nil && now.Sub(p.used) >= idleAfter[p.network]; {
	case p.claim == nil:
	case p.gone:
		p.claim.Close()
	case idle && !p.idle:
		p.idle = true
		p.claim.Move(quota.Owner{p.owner, quota.Idle})
	case !idle && p.idle:
		p.idle = false
		p.claim.Move(quota.Owner{p.owner, "busy"})
	}
}
