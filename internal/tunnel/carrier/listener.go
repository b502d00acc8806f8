package carrier

import (
	"container/list"
	"context"
	"net"
	"sync"
)

// A Listener is the part of a carrier's net.Listener that all have in common.
// It owns the carrier's goroutines, and bounds the peers that have yet to
// finish a handshake.
type Listener struct {
	addr    net.Addr
	unblock func() error
	streams chan net.Conn
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	maxPending int
	mu         sync.Mutex
	pending    list.List // of context.CancelFunc, oldest first
}

// NewListener returns a listener. Its Close calls unblock, which must wake
// whichever goroutine is waiting on the socket.
func NewListener(addr net.Addr, key *Key, unblock func() error) *Listener {
	l := &Listener{addr: addr, unblock: unblock, streams: make(chan net.Conn)}
	// A stranger can find this limit by filling it, so it is not the same for all.
	l.maxPending = 512 + key.Secret.Shape().Rand("pending limit").IntN(1536)
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

// Go runs f, which must return once ctx ends and it is unblocked. It does
// nothing, and returns false, if the listener is closed.
func (l *Listener) Go(f func(ctx context.Context)) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		return false
	}
	l.running.Go(func() { f(l.ctx) })
	return true
}

// Pending counts a peer that has yet to finish its handshake, until done is
// called. The context ends if the peer must be dropped. When there are too
// many that is the oldest, so idle connections cannot keep a newcomer out.
func (l *Listener) Pending() (ctx context.Context, done func()) {
	ctx, drop := context.WithCancel(l.ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pending.Len() == l.maxPending {
		dropOldest := l.pending.Remove(l.pending.Front()).(context.CancelFunc)
		dropOldest()
	}
	place := l.pending.PushBack(drop)
	return ctx, func() {
		drop()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.pending.Remove(place)
	}
}

// Yield hands conn to Accept, or closes it if ctx ends first.
func (l *Listener) Yield(ctx context.Context, conn net.Conn) {
	select {
	case l.streams <- conn:
	case <-ctx.Done():
		conn.Close()
	}
}

// Accept returns the next authenticated stream.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.streams:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Addr returns the socket's address.
func (l *Listener) Addr() net.Addr { return l.addr }

// Close drops every pending peer, and waits for the carrier's goroutines.
func (l *Listener) Close() error {
	l.mu.Lock()
	l.cancel()
	l.mu.Unlock()
	err := l.unblock()
	l.running.Wait()
	return err
}
