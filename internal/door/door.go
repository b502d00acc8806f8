// Package door bounds the connections of a public listener so that idle and
// junk connections cannot keep honest ones out.
//
// A full door never turns a newcomer away, since an attacker could then hold
// every place. It closes the oldest connection that has yet to do anything
// useful instead. An honest peer speaks at once, so it is safe after one round
// trip. Addresses play no part: many honest peers share one, and an attacker
// has many.
package door

import (
	"container/list"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A Listener is a net.Listener whose connections are all of type *Conn.
type Listener struct {
	net.Listener
	limit int

	mu        sync.Mutex
	strangers list.List // of *Conn, oldest first
	regulars  list.List // of *Conn, longest unused first
}

// New returns a listener that keeps at most limit connections open.
func New(ln net.Listener, limit int) *Listener {
	return &Listener{Listener: ln, limit: limit}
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
			l.shrinkTo(l.Len() - 1)
			time.Sleep(time.Millisecond)
			continue
		}
		l.shrinkTo(l.limit - 1)
		c := &Conn{Conn: raw, door: l, list: &l.strangers}
		l.mu.Lock()
		c.place = c.list.PushBack(c)
		l.mu.Unlock()
		return c, nil
	}
}

// Len returns the number of open connections.
func (l *Listener) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.strangers.Len() + l.regulars.Len()
}

func (l *Listener) shrinkTo(n int) {
	for c := l.victim(n); c != nil; c = l.victim(n) {
		c.Close()
	}
}

// victim returns the connection to close if more than n are open.
func (l *Listener) victim(n int) *Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	open := l.strangers.Len() + l.regulars.Len()
	if open <= max(n, 0) {
		return nil
	}
	// Strangers keep a quarter of the places, or a house full of regulars
	// would leave a newcomer no time to speak before the next one arrives.
	if l.strangers.Len() > open/4 {
		return l.strangers.Front().Value.(*Conn)
	}
	return l.regulars.Front().Value.(*Conn)
}

// A Conn is a connection that its Listener may close to make room.
type Conn struct {
	net.Conn
	door    *Listener
	regular atomic.Bool

	list  *list.List // nil once closed; guarded by door.mu, as is place
	place *list.Element
}

// Useful records that the connection has just carried a sensible request.
func (c *Conn) Useful() {
	c.door.mu.Lock()
	defer c.door.mu.Unlock()
	switch c.list {
	case &c.door.regulars:
		c.list.MoveToBack(c.place)
	case &c.door.strangers:
		c.list.Remove(c.place)
		c.list = &c.door.regulars
		c.place = c.list.PushBack(c)
		c.regular.Store(true)
	}
}

// Regular reports whether the connection has ever been useful.
func (c *Conn) Regular() bool { return c.regular.Load() }

// Close closes the connection and frees its place.
func (c *Conn) Close() error {
	c.door.mu.Lock()
	if c.list != nil {
		c.list.Remove(c.place)
		c.list = nil
	}
	c.door.mu.Unlock()
	return c.Conn.Close()
}
