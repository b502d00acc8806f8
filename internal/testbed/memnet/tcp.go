package memnet

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// These are Linux's defaults.
const (
	firstSYNWait   = time.Second
	dialTimeout    = 127 * time.Second
	minResendWait  = 200 * time.Millisecond
	maxResendWait  = 2 * time.Minute
	sendingTimeout = 15 * time.Minute
)

type listener struct {
	socket
	queue []*conn
}

func (p *program) listen(addr string) (net.Listener, error) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	at, err := bind(p, addr, p.listeners)
	if err != nil {
		return nil, failed("listen", err)
	}
	l := &listener{socket: socket{owner: p, local: at}}
	p.listeners[at.Port()] = l
	return l, nil
}

func (l *listener) Accept() (net.Conn, error) {
	defer l.lock()()
	if err := l.await(context.Background(), func() bool { return len(l.queue) > 0 }); err != nil {
		return nil, failed("accept", err)
	}
	c := l.queue[0]
	l.queue = l.queue[1:]
	return c, nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.local) }

func (l *listener) Close() error {
	defer l.lock()()
	if !l.closed {
		l.close()
	}
	return nil
}

func (l *listener) close() {
	for _, c := range l.queue {
		c.reset()
	}
	l.closed, l.queue = true, nil
	delete(l.owner.listeners, l.local.Port())
	l.changed.Notify()
}

// A conn is one end of a TCP connection.
type conn struct {
	socket
	remote netip.AddrPort
	peer   *conn // nil until the dial is answered
	err    error // why this end has forgotten the connection

	received     bytes.Buffer
	receivedAll  bool
	sending      []segment // in order; the first has a timer running
	sentAll      bool
	lineFree     time.Time // when a line with a Rate has carried all that was sent
	resetOnClose bool
}

// A segment is on its way to the other end.
type segment struct {
	fate     Fault         // of its latest sending
	due      time.Time     // when that arrives
	wait     time.Duration // before it is sent again
	giveUp   time.Time
	delivery func()
}

func (p *program) newConn(local, remote netip.AddrPort) *conn {
	c := &conn{socket: socket{owner: p, local: local}, remote: remote}
	p.conns[c] = true
	return c
}

func (p *program) dial(ctx context.Context, addr string) (net.Conn, error) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	to, err := p.net.resolve(addr)
	from, unbound := bind(p, ":0", p.listeners)
	if err := cmp.Or(unbound, err, ctx.Err()); err != nil {
		return nil, failed("dial", err)
	}
	c := p.newConn(from, to)
	c.send(0, c.knock)
	err = c.await(ctx, func() bool { return c.peer != nil || c.err != nil })
	if err := cmp.Or(err, c.err); err != nil {
		c.reset()
		return nil, failed("dial", err)
	}
	return c, nil
}

// knock is the arrival of c's first packet. The listener has the connection once the third has arrived.
func (c *conn) knock() {
	server := c.owner.net.machines[c.remote.Addr()].program
	l, far := server.listeners[c.remote.Port()], server.newConn(c.remote, c.local)
	far.send(0, func() {
		if l == nil || c.err != nil {
			far.forget(syscall.ECONNRESET)
			c.forget(syscall.ECONNREFUSED)
			return
		}
		c.peer, far.peer = far, c
		c.changed.Notify()
		c.sendToPeer(0, func() {
			if l.closed {
				far.reset()
				return
			}
			l.queue = append(l.queue, far)
			l.changed.Notify()
		})
	})
}

// send has delivery called when size bytes, and all that went before, have reached the other machine.
func (c *conn) send(size int, delivery func()) {
	now, fate := time.Now(), c.owner.net.fate(c.local, c.remote)
	s := segment{fate, now.Add(fate.Delay), minResendWait + 2*fate.Delay, now.Add(sendingTimeout), delivery}
	if c.peer == nil {
		s.wait, s.giveUp = firstSYNWait, now.Add(dialTimeout)
	}
	if fate.Rate > 0 {
		free := &c.lineFree
		if fate.Queue != nil {
			free = &fate.Queue[max(c.local.Compare(c.remote), 0)]
		}
		queued := max(0, free.Sub(now)) + time.Duration(size)*time.Second/time.Duration(fate.Rate)
		*free, s.due = now.Add(queued), s.due.Add(queued)
	}
	if c.sending = append(c.sending, s); len(c.sending) == 1 {
		c.owner.net.after(s.due.Sub(now), c.deliver)
	}
}

// sendToPeer is send on an open connection. An end that has forgotten the connection resets it.
func (c *conn) sendToPeer(size int, delivery func()) {
	c.send(size, func() {
		if c.peer.err != nil || c.peer.closed && size > 0 {
			c.peer.reset()
			return
		}
		delivery()
		c.peer.changed.Notify()
	})
}

// deliver hands over the segments that are due, sends again one that was lost, and sets the next timer.
func (c *conn) deliver() {
	n := c.owner.net
	for len(c.sending) > 0 {
		switch s := &c.sending[0]; {
		case !passed(s.due):
			n.after(time.Until(s.due), c.deliver)
			return
		case s.fate.Reset && c.peer == nil:
			c.forget(syscall.ECONNREFUSED)
		case s.fate.Reset:
			c.forget(syscall.ECONNRESET)
			c.peer.forget(syscall.ECONNRESET)
		case s.fate.Drop:
			n.after(s.wait-s.fate.Delay, c.resend)
			return
		default:
			if s.delivery(); len(c.sending) > 0 {
				c.sending = c.sending[1:]
			}
		}
	}
}

// resend sends again all that was lost.
func (c *conn) resend() {
	if len(c.sending) > 0 && passed(c.sending[0].giveUp) {
		c.forget(syscall.ETIMEDOUT)
	}
	for i := range c.sending {
		if s := &c.sending[i]; s.fate.Drop {
			s.fate = c.owner.net.fate(c.local, c.remote)
			s.due, s.wait = time.Now().Add(s.fate.Delay), min(2*s.wait, maxResendWait)
		}
	}
	c.deliver()
}

// forget ends the connection at this end alone.
func (c *conn) forget(why error) {
	c.err, c.sending = cmp.Or(c.err, why), nil
	delete(c.owner.conns, c)
	c.changed.Notify()
}

// reset forgets the connection, and tells the other end once.
func (c *conn) reset() {
	c.forget(syscall.ECONNRESET)
	if fate := c.owner.net.fate(c.local, c.remote); c.peer != nil && !c.owner.off && !fate.Drop {
		c.owner.net.after(fate.Delay, func() { c.peer.forget(syscall.ECONNRESET) })
	}
}

func (c *conn) Read(p []byte) (int, error) {
	defer c.lock()()
	err := c.await(context.Background(), func() bool { return c.received.Len() > 0 || c.receivedAll || c.err != nil })
	switch {
	case err != nil:
		return 0, failed("read", err)
	case c.received.Len() > 0:
		return c.received.Read(p)
	case c.receivedAll:
		return 0, io.EOF
	}
	return 0, failed("read", c.err)
}

func (c *conn) Write(p []byte) (int, error) {
	defer c.lock()()
	if err := cmp.Or(c.writable(), c.err); err != nil {
		return 0, failed("write", err)
	}
	if c.sentAll {
		return 0, failed("write", syscall.EPIPE)
	}
	data := bytes.Clone(p)
	c.sendToPeer(len(data), func() { c.peer.received.Write(data) })
	return len(p), nil
}

// CloseWrite ends the sending half.
func (c *conn) CloseWrite() error {
	defer c.lock()()
	if c.err != nil {
		return failed("close", c.err)
	}
	c.closeWrite()
	return nil
}

func (c *conn) closeWrite() {
	if !c.sentAll {
		c.sentAll = true
		c.sendToPeer(0, func() { c.peer.receivedAll = true })
	}
}

// SetLinger(0) makes Close reset the connection.
func (c *conn) SetLinger(seconds int) error {
	defer c.lock()()
	c.resetOnClose = seconds == 0
	return nil
}

func (c *conn) Close() error {
	defer c.lock()()
	if c.closed {
		return failed("close", net.ErrClosed)
	}
	c.close()
	return nil
}

func (c *conn) close() {
	switch {
	case c.peer == nil || c.err != nil:
		c.forget(net.ErrClosed)
	case c.resetOnClose || c.received.Len() > 0:
		c.send(0, func() { c.peer.forget(syscall.ECONNRESET) }) // What is already on its way arrives first.
	default:
		c.closeWrite()
	}
	c.closed = true
	delete(c.owner.conns, c)
	c.changed.Notify()
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }
