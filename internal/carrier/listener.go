package carrier

import (
	"container/list"
	"context"
	"net"
	"net/netip"
	"sync"
)

// oldestFew is how many pending peers are considered for dropping.
const oldestFew = 64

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
	pending    list.List // of *pendingPeer, oldest first
	byNetwork  map[netip.Prefix]int
}

type pendingPeer struct {
	network netip.Prefix
	drop    context.CancelFunc
	place   *list.Element // nil once it is not counted
}

// NewListener returns a listener. Its Close calls unblock, which must wake
// whichever goroutine is waiting on the socket.
func NewListener(addr net.Addr, key *Key, unblock func() error) *Listener {
	l := &Listener{addr: addr, unblock: unblock, streams: make(chan net.Conn), byNetwork: map[netip.Prefix]int{}}
	// Under a flood of 3,000 connections a second, this gives a client 2 s to resend a
	// lost packet. A UDP flow needs less room, since it is counted only once
	// it has shown the secret, and it costs ten times the memory.
	// Strangers must also leave over half of the process's files for everything else.
	least := min(6144, max(MaxOpenFiles()/3, 2*oldestFew))
	if addr != nil && addr.Network() == "udp" {
		least = 384
	}
	// A scanner can find the limit by filling it, so it differs between relays.
	l.maxPending = least + key.Secret.Shape().Rand("pending limit").IntN(least/3)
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

// TrackPending counts a peer that has yet to finish its handshake, until done is
// called. The context ends if the peer must be dropped to make room for a
// new one, so idle connections cannot keep anyone out.
func (l *Listener) TrackPending(from net.Addr) (ctx context.Context, done func()) {
	ctx, drop := context.WithCancel(l.ctx)
	p := &pendingPeer{network: NetworkOf(from), drop: drop}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pending.Len() == l.maxPending {
		l.remove(l.victim())
	}
	p.place = l.pending.PushBack(p)
	l.byNetwork[p.network]++
	return ctx, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.remove(p)
	}
}

// victim returns, of the oldest few peers, the one whose /24 or /48 has the most pending. So a
// flood from a few networks evicts its own connections, and not a client on a slow line.
func (l *Listener) victim() *pendingPeer {
	place := l.pending.Front()
	victim := place.Value.(*pendingPeer)
	for range oldestFew {
		place = place.Next()
		if p := place.Value.(*pendingPeer); l.byNetwork[p.network] > l.byNetwork[victim.network] {
			victim = p
		}
	}
	return victim
}

func (l *Listener) remove(p *pendingPeer) {
	if p.place == nil {
		return
	}
	p.drop()
	l.pending.Remove(p.place)
	p.place = nil
	l.byNetwork[p.network]--
	if l.byNetwork[p.network] == 0 {
		delete(l.byNetwork, p.network)
	}
}

// NetworkOf returns an address's /24 or /48, or zero if it is not an IP address.
func NetworkOf(addr net.Addr) netip.Prefix {
	parsed, _ := netip.ParseAddrPort(addr.String())
	ip, bits := parsed.Addr().Unmap(), 48
	if ip.Is4() {
		bits = 24
	}
	network, _ := ip.Prefix(bits)
	return network
}

// Deliver hands conn to Accept, or closes it if ctx ends first.
func (l *Listener) Deliver(ctx context.Context, conn net.Conn) {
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
