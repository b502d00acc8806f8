// Package listener limits the connections of a public socket, in such a way that idle
// and junk connections cannot keep honest ones out. It trusts its caller to report which
// connections have carried a valid request. Those are "proven".
//
// A full listener never refuses a new connection, since an attacker could then hold every
// place. It closes the oldest unproven one instead. An honest peer sends a request at once,
// so it is safe unless a flood fills every place within about one round trip.
//
// There is no limit for each address, since many honest peers share one, and an attacker
// may be among them. The exception is a flood so fast that even the oldest connection has had
// no time to send a request. An address with many unproven connections then loses one of its own.
package listener

import (
	"container/list"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/limit/quota"
)

const (
	// fairTime is what a peer on a very slow line needs to send its first request.
	fairTime = 2500 * time.Millisecond
	// An address is busy if its unproven connections hold one place in busyShare, and at least minBusy.
	busyShare = 64
	minBusy   = 16
)

// A Listener is a net.Listener whose connections are all of type *Conn.
type Listener struct {
	net.Listener
	limit int

	mu       sync.Mutex
	unproven list.List         // of *Conn, oldest first
	proven   list.List         // of *Conn, longest unused first
	sources  quota.Node[*Conn] // the unproven again, as leaves under their addresses
}

// New returns a listener that keeps at most limit connections open. It never takes over half of the
// files that the process may open, which needs the others to dial and to save.
func New(ln net.Listener, limit int) *Listener { return &Listener{Listener: ln, limit: limit} }

func (l *Listener) places() int { return min(l.limit, carrier.MaxOpenFiles()/2) }

// Accept returns the next connection, closing another if there is no room.
// It fails only once the listener is closed.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, net.ErrClosed
		}
		if err != nil { // Most likely the process is out of file descriptors.
			l.shrinkTo(l.Len()-1, nil)
			time.Sleep(time.Millisecond)
			continue
		}
		c := &Conn{Conn: raw, owner: l, arrived: time.Now(), list: &l.unproven}
		l.mu.Lock()
		c.place, c.leaf = l.unproven.PushBack(c), l.sources.Find(sourceOf(raw)).AddLeaf()
		c.leaf.Value = c
		source := c.leaf.Parent
		l.mu.Unlock()
		l.shrinkTo(l.places(), source)
		return c, nil
	}
}

// sourceOf returns the peer's address, or for IPv6 its site.
func sourceOf(conn net.Conn) quota.Owner {
	remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	ip := remote.Addr().Unmap()
	site, _ := ip.Prefix(min(ip.BitLen(), 48))
	return quota.Owner{site.String()}
}

// Len returns the number of open connections.
func (l *Listener) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.unproven.Len() + l.proven.Len()
}

// shrinkTo closes a connection if more than n are open. The newest, if any, came from source.
func (l *Listener) shrinkTo(n int, source *quota.Node[*Conn]) {
	if c := l.victim(n, source); c != nil {
		c.Close()
	}
}

func (l *Listener) victim(n int, source *quota.Node[*Conn]) *Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	open := l.unproven.Len() + l.proven.Len()
	if open <= max(n, 0) {
		return nil
	}
	// Unproven connections keep a quarter of the places. Otherwise, at a listener that is
	// full of proven ones, each new connection would be closed as soon as the next arrived.
	if l.unproven.Len() <= open/4+1 && l.proven.Len() > 0 {
		return l.proven.Front().Value.(*Conn)
	}
	oldest := l.unproven.Front().Value.(*Conn)
	sourceIsBusy := source != nil && source.Len() > max(l.places()/busyShare, minBusy)
	if sourceIsBusy && time.Since(oldest.arrived) < fairTime {
		return source.Rotate().Value // its oldest
	}
	return oldest
}

// A Conn is a connection that its Listener may close to make room.
type Conn struct {
	net.Conn
	owner   *Listener
	arrived time.Time
	proven  atomic.Bool

	// These are guarded by owner.mu.
	list  *list.List // nil once closed
	place *list.Element
	leaf  *quota.Node[*Conn]
}

// MarkProven records that the connection has just carried a valid request.
func (c *Conn) MarkProven() {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	if c.leave() {
		c.list, c.place = &c.owner.proven, c.owner.proven.PushBack(c)
		c.proven.Store(true)
	}
}

// leave takes c out of its lists, and reports whether it was in any. The caller holds owner.mu.
func (c *Conn) leave() bool {
	if c.list == nil {
		return false
	}
	c.list.Remove(c.place)
	c.leaf.Prune()
	c.list = nil
	return true
}

// Proven reports whether the connection has ever carried a valid request.
func (c *Conn) Proven() bool { return c.proven.Load() }

// Close closes the connection and frees its place.
func (c *Conn) Close() error {
	c.owner.mu.Lock()
	c.leave()
	c.owner.mu.Unlock()
	return c.Conn.Close()
}
