package household

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/tunnel"
)

// maxStreams is for all devices together, and leaves this machine 64 of the 256 that a portal allows. When all
// are taken, the device that has most gives one up to any that has fewer. Its idle ones go first, also for its own.
const maxStreams = 192

// placeWait is how long a connection waits for one of those. They are often held by some that are just ending.
const placeWait = time.Second

// idleAfter is the least silence that makes a flow idle. For TCP it is longer than a connection can wait for a relay.
var idleAfter = map[string]time.Duration{"tcp": 2 * time.Minute, "udp": 5 * time.Second}

var errCrowded = errors.New("the device has its share of the connections")

// A flow is one of a member's streams, which is counted and rationed.
type flow struct {
	net.Conn
	member *member
	claim  *quota.Claim
	ctx    context.Context
	end    func()
	state  atomic.Int32
}

const (
	used = iota
	quiet
	idle
)

func (m *member) open(ctx context.Context, network, target string) (_ net.Conn, err error) {
	life, cancel := context.WithCancelCause(m.ctx)
	f := &flow{member: m, ctx: life}
	for began := time.Now(); f.claim == nil; {
		f.claim = m.hub.streams.Take(quota.Owner{m.name(), "busy"}, func() { cancel(errCrowded) })
		if f.claim == nil && (time.Since(began) >= placeWait || !host.Sleep(ctx, placeWait/20)) {
			cancel(nil)
			return nil, errCrowded
		}
	}
	m.connections.Add(1)
	f.end = sync.OnceFunc(func() {
		cancel(nil)
		f.claim.Close()
		m.connections.Add(-1)
	})
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer context.AfterFunc(life, giveUp)()
	f.Conn, err = m.hub.Tunnel(tunnel.InGroup(ctx, m.group), network, target)
	if err != nil {
		f.end()
		return nil, err
	}
	go f.watch(idleAfter[network])
	return f, nil
}

// watch ends with the flow.
func (f *flow) watch(idleAfter time.Duration) {
	for host.Sleep(f.ctx, idleAfter) {
		if !f.state.CompareAndSwap(used, quiet) && f.state.CompareAndSwap(quiet, idle) {
			f.claim.Move(quota.Owner{f.member.name(), quota.Idle})
		}
	}
	if context.Cause(f.ctx) == errCrowded {
		f.Abort()
	}
}

func (f *flow) Read(p []byte) (int, error) {
	if !f.member.awaitRation(f.ctx) {
		return 0, net.ErrClosed
	}
	n, err := f.Conn.Read(p)
	f.count(&f.member.received, n)
	return n, err
}

func (f *flow) Write(p []byte) (int, error) {
	if !f.member.awaitRation(f.ctx) {
		return 0, net.ErrClosed
	}
	n, err := f.Conn.Write(p)
	f.count(&f.member.sent, n)
	return n, err
}

func (f *flow) count(total *atomic.Int64, n int) {
	total.Add(int64(n))
	f.member.hub.ration.charge(&f.member.onLifeline, n)
	if f.state.Swap(used) == idle {
		f.claim.Move(quota.Owner{f.member.name(), "busy"})
	}
}

func (f *flow) Close() error {
	defer f.end()
	return f.Conn.Close()
}

func (f *flow) Abort() {
	defer f.end()
	tunnel.Abort(f.Conn)
}

// A stream is what the tunnel gives for TCP.
type stream interface {
	AwaitRead()
	Taken() int64
}

func (f *flow) AwaitRead() {
	f.Conn.(stream).AwaitRead()
	f.member.awaitRation(f.ctx)
}

func (f *flow) Taken() int64                   { return f.Conn.(stream).Taken() }
func (f *flow) CloseWrite() error              { return tunnel.CloseWrite(f.Conn) }
func (f *flow) Moved() <-chan struct{}         { return tunnel.Moved(f.Conn) }
func (f *flow) Heard(ctx context.Context) bool { return tunnel.Heard(ctx, f.Conn) }
