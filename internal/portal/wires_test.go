package portal_test

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/hopscotch/internal/host"
)

// oneWay is the delay between any two addresses.
const oneWay = 20 * time.Millisecond

// wires is a network in memory, so that tests can run on synctest's clock. A
// cut holds bytes back until it heals, as TCP would.
type wires struct {
	mu         sync.Mutex
	listeners  map[string]*listener
	cut        func(from, to netip.Addr) bool
	healed     chan struct{}
	port       uint16
	slow       sync.Map    // netip.Addr to the time.Duration added to what it sends and receives
	lossy      sync.Map    // a set of netip.Addr
	flooded    sync.Map    // a set of netip.Addr that take no new connections
	firewalled sync.Map    // a set of host:port that take them only from their own machine
	grounded   sync.Map    // a set of netip.Addr that can make none
	rejects    atomic.Bool // a cut refuses new connections, as a firewall does
	resets     atomic.Bool // it does that, and resets an old one that is written to, as a machine does that has rebooted
	forgets    atomic.Bool // what it holds back is lost once the sender has closed, as when a machine loses power
}

func newWires() *wires {
	return &wires{listeners: make(map[string]*listener), healed: make(chan struct{})}
}

// setCut replaces the partition; nil heals it.
func (w *wires) setCut(cut func(from, to netip.Addr) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	close(w.healed)
	w.cut, w.healed = cut, make(chan struct{})
}

// isolate cuts some addresses off from all others, both ways.
func (w *wires) isolate(ips ...netip.Addr) {
	w.setCut(func(from, to netip.Addr) bool { return slices.Contains(ips, from) != slices.Contains(ips, to) })
}

// blocked returns nil if traffic can pass, and otherwise what to wait on.
func (w *wires) blocked(from, to netip.Addr) <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cut != nil && w.cut(from, to) {
		return w.healed
	}
	return nil
}

func (w *wires) delay(a, b netip.Addr) time.Duration {
	d := oneWay
	for _, ip := range []netip.Addr{a, b} {
		if extra, ok := w.slow.Load(ip); ok {
			d += extra.(time.Duration)
		}
	}
	return d
}

// lost reports whether a packet is lost, as one in twenty is at a lossy address.
func (w *wires) lost(a, b netip.Addr) bool {
	_, lossyA := w.lossy.Load(a)
	_, lossyB := w.lossy.Load(b)
	return (lossyA || lossyB) && rand.N(20) == 0
}

func (w *wires) host(ip netip.Addr) *host.Host {
	return &host.Host{
		DialFunc:   func(ctx context.Context, addr string) (net.Conn, error) { return w.dial(ctx, ip, addr) },
		ListenFunc: func(addr string) (net.Listener, error) { return w.listen(ip, addr), nil },
	}
}

func (w *wires) listen(ip netip.Addr, addr string) net.Listener {
	w.mu.Lock()
	defer w.mu.Unlock()
	l := &listener{addr: netip.MustParseAddrPort(addr), conns: make(chan net.Conn), closed: make(chan struct{})}
	w.listeners[netip.AddrPortFrom(ip, l.addr.Port()).String()] = l
	return l
}

func (w *wires) dial(ctx context.Context, ip netip.Addr, addr string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	for wait := 2 * w.delay(ip, to.Addr()); ; wait = time.Second { // a lost SYN is sent again
		_, flooded := w.flooded.Load(to.Addr())
		_, grounded := w.grounded.Load(ip)
		_, firewalled := w.firewalled.Load(addr)
		lost := flooded || firewalled && ip != to.Addr() || grounded || w.blocked(ip, to.Addr()) != nil || w.blocked(to.Addr(), ip) != nil || w.lost(ip, to.Addr())
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if lost && (w.rejects.Load() || w.resets.Load()) {
			return nil, syscall.ECONNREFUSED
		} else if !lost {
			break
		}
	}
	w.mu.Lock()
	w.port++
	l, from := w.listeners[addr], netip.AddrPortFrom(ip, w.port)
	w.mu.Unlock()
	if l == nil {
		return nil, syscall.ECONNREFUSED
	}
	near := &conn{wires: w, local: from, remote: to, stirred: make(chan struct{}, 1)}
	far := &conn{wires: w, local: to, remote: from, stirred: make(chan struct{}, 1), peer: near}
	near.peer = far
	select {
	case l.conns <- far:
		return near, nil
	case <-l.closed:
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type listener struct {
	addr   netip.AddrPort
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error   { l.once.Do(func() { close(l.closed) }); return nil }
func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.addr) }

type segment struct {
	data []byte // nil for the end
	due  time.Time
}

type conn struct {
	wires         *wires
	local, remote netip.AddrPort
	peer          *conn
	stirred       chan struct{}

	mu       sync.Mutex
	inbox    []segment
	deadline time.Time
	reset    time.Time // when it is reset; zero if never
	closed   bool
}

func (c *conn) change(f func()) {
	c.mu.Lock()
	f()
	c.mu.Unlock()
	select {
	case c.stirred <- struct{}{}:
	default:
	}
}

func (c *conn) Read(p []byte) (int, error) {
	for {
		healed := c.wires.blocked(c.remote.Addr(), c.local.Addr())
		n, wait, err := c.poll(p, healed == nil)
		if n > 0 || err != nil {
			return n, err
		}
		select {
		case <-time.After(wait):
		case <-healed:
		case <-c.stirred:
		}
	}
}

func (c *conn) poll(p []byte, open bool) (n int, wait time.Duration, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if wait = time.Hour; !c.deadline.IsZero() {
		wait = time.Until(c.deadline)
	}
	if !c.reset.IsZero() {
		wait = min(wait, time.Until(c.reset))
	}
	switch {
	case c.closed:
		return 0, 0, net.ErrClosed
	case !c.reset.IsZero() && time.Until(c.reset) <= 0:
		return 0, 0, syscall.ECONNRESET
	case wait <= 0:
		return 0, 0, os.ErrDeadlineExceeded
	case !open || len(c.inbox) == 0:
		return 0, wait, nil
	case time.Until(c.inbox[0].due) > 0:
		return 0, min(wait, time.Until(c.inbox[0].due)), nil
	case c.inbox[0].data == nil:
		return 0, 0, io.EOF
	}
	n = copy(p, c.inbox[0].data)
	if c.inbox[0].data = c.inbox[0].data[n:]; len(c.inbox[0].data) == 0 {
		c.inbox = slices.Delete(c.inbox, 0, 1)
	}
	return n, 0, nil
}

func (c *conn) send(data []byte) {
	delay := c.wires.delay(c.local.Addr(), c.remote.Addr())
	if c.wires.lost(c.local.Addr(), c.remote.Addr()) {
		delay += 4*delay + 200*time.Millisecond // until TCP sends it again
	}
	due := time.Now().Add(delay)
	if c.wires.resets.Load() && c.wires.blocked(c.local.Addr(), c.remote.Addr()) != nil {
		for _, end := range []*conn{c, c.peer} {
			end.change(func() { end.reset = cmp.Or(end.reset, due.Add(delay)) })
		}
		return
	}
	c.peer.change(func() { c.peer.inbox = append(c.peer.inbox, segment{data, due}) })
}

func (c *conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	closed := c.closed
	c.mu.Unlock()
	if closed {
		return 0, net.ErrClosed
	}
	if len(p) > 0 {
		c.send(slices.Clone(p))
	}
	return len(p), nil
}

func (c *conn) Close() error {
	c.change(func() { c.closed = true })
	if c.wires.forgets.Load() && c.wires.blocked(c.local.Addr(), c.remote.Addr()) != nil {
		c.peer.change(func() { c.peer.inbox = nil })
	}
	c.send(nil)
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.change(func() { c.deadline = t })
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr             { return net.TCPAddrFromAddrPort(c.remote) }
