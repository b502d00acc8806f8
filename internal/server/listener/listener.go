// Package listener bounds the connections of a public socket so that idle and
// junk connections cannot keep honest ones out.
//
// A full listener never turns a newcomer away, since an attacker could then hold
// every place. It closes the oldest connection that has yet to do anything
// useful instead. An honest peer speaks at once, so it is safe after one round
// trip. The listener gives it as long as a flood takes to fill every place.
//
// Addresses count for little: many honest peers share one, and an attacker may
// have that one and many more. Only when a flood is too quick for the oldest to
// have had a fair time does a busy address make room from its own.
package listener

import (
	"container/list"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// fairTime is what a peer on a very slow line needs to become useful.
	fairTime = 2500 * time.Millisecond
	// An address is busy if its unauthenticated connections hold one place in busyShare, and at least minBusy.
	busyShare = 64
	minBusy   = 16
)

// A Listener is a net.Listener whose connections are all of type *Conn.
type Listener struct {
	net.Listener
	limit int

	mu              sync.Mutex
	unauthenticated list.List             // of *Conn, oldest first
	regulars        list.List             // of *Conn, longest unused first
	bySource        map[string]*list.List // the unauthenticated connections again, oldest first
}

// New returns a listener that keeps at most limit connections open.
func New(ln net.Listener, limit int) *Listener {
	return &Listener{Listener: ln, limit: limit, bySource: make(map[string]*list.List)}
}

// Accept returns the next connection, closing another if there is no room.
// It fails only once the listener is closed.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, net.ErrClosed
		}
		if err != nil { // Most likely the process is out of file descriptors.
			l.shrinkTo(l.Len()-1, "")
			time.Sleep(time.Millisecond)
			continue
		}
		c := &Conn{Conn: raw, owner: l, source: sourceOf(raw), arrived: time.Now()}
		l.shrinkTo(l.limit-1, c.source)
		l.enter(c)
		return c, nil
	}
}

// sourceOf returns the peer's address, or for IPv6 its site.
func sourceOf(conn net.Conn) string {
	remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	ip := remote.Addr().Unmap()
	if ip.Is6() {
		site, _ := ip.Prefix(48)
		ip = site.Addr()
	}
	return ip.String()
}

func (l *Listener) enter(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bySource[c.source] == nil {
		l.bySource[c.source] = list.New()
	}
	c.list, c.place = &l.unauthenticated, l.unauthenticated.PushBack(c)
	c.sourcePlace = l.bySource[c.source].PushBack(c)
}

// leave takes c out of its lists. The caller holds mu.
func (l *Listener) leave(c *Conn) {
	if c.list == &l.unauthenticated {
		same := l.bySource[c.source]
		same.Remove(c.sourcePlace)
		if same.Len() == 0 {
			delete(l.bySource, c.source)
		}
	}
	if c.list != nil {
		c.list.Remove(c.place)
		c.list = nil
	}
}

// Len returns the number of open connections.
func (l *Listener) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.unauthenticated.Len() + l.regulars.Len()
}

func (l *Listener) shrinkTo(n int, source string) {
	for c := l.victim(n, source); c != nil; c = l.victim(n, source) {
		c.Close()
	}
}

// victim returns the connection to close if more than n are open, to make room
// for one from source.
func (l *Listener) victim(n int, source string) *Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	open := l.unauthenticated.Len() + l.regulars.Len()
	if open <= max(n, 0) {
		return nil
	}
	// Unauthenticated connections keep a quarter of the places, or a house full of regulars
	// would leave a newcomer no time to speak before the next one arrives.
	if l.unauthenticated.Len() <= open/4 {
		return l.regulars.Front().Value.(*Conn)
	}
	oldest, own := l.unauthenticated.Front().Value.(*Conn), l.bySource[source]
	busy := own != nil && own.Len() >= max(l.limit/busyShare, minBusy)
	if busy && time.Since(oldest.arrived) < fairTime {
		return own.Front().Value.(*Conn)
	}
	return oldest
}

// A Conn is a connection that its Listener may close to make room.
type Conn struct {
	net.Conn
	owner   *Listener
	source  string
	arrived time.Time
	regular atomic.Bool

	// These are guarded by owner.mu.
	list        *list.List // nil once closed
	place       *list.Element
	sourcePlace *list.Element // while it is unauthenticated
}

// Useful records that the connection has just carried a sensible request.
func (c *Conn) Useful() {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	switch c.list {
	case &c.owner.regulars:
		c.list.MoveToBack(c.place)
	case &c.owner.unauthenticated:
		c.owner.leave(c)
		c.list = &c.owner.regulars
		c.place = c.list.PushBack(c)
		c.regular.Store(true)
	}
}

// Regular reports whether the connection has ever been useful.
func (c *Conn) Regular() bool { return c.regular.Load() }

// Close closes the connection and frees its place.
func (c *Conn) Close() error {
	c.owner.mu.Lock()
	c.owner.leave(c)
	c.owner.mu.Unlock()
	return c.Conn.Close()
}
