package border

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"
)

// datagramHeaders is what IPv4 and UDP add to a datagram on a line.
const datagramHeaders = 28

// A datagramConn is a connected UDP socket behind a link. Its two goroutines
// end once it is closed, and what was written before that has left the link.
type datagramConn struct {
	net.Conn
	in, out *flow
}

// DialUDP calls dial, and returns its socket as the link would treat it. Each
// datagram is delayed, or is lost for good: to recover is the caller's job.
func (l Link) DialUDP(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	socket, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	seen := &inspection{link: l, look: Datagrams}
	c := &datagramConn{Conn: socket, in: newFlow(seen, true), out: newFlow(seen, false)}
	go c.pumpIn()
	go c.pumpOut()
	return c, nil
}

func (c *datagramConn) pumpIn() {
	buf := make([]byte, smallBuffer) // more than fits in a packet
	for {
		n, err := c.Conn.Read(buf)
		if err != nil && !refused(err) {
			c.in.drop()
			return
		}
		c.in.offer(segment{data: buf[:n], end: err})
	}
}

func (c *datagramConn) pumpOut() {
	defer c.Conn.Close()
	for {
		s := c.out.take()
		if s.end != nil {
			return
		}
		// The kernel tells whichever call comes next of a closed port.
		if _, err := c.Conn.Write(s.data); refused(err) {
			c.in.offer(segment{end: err})
		}
	}
}

// refused reports whether err stands for ICMP's "port unreachable", which
// crosses the link like any other packet.
func refused(err error) bool { return errors.Is(err, syscall.ECONNREFUSED) }

func (c *datagramConn) Read(p []byte) (int, error) {
	s := c.in.take()
	if s.end == nil {
		c.in.seen.answered()
	}
	return copy(p, s.data), s.end
}

// Write never waits.
func (c *datagramConn) Write(p []byte) (int, error) {
	c.out.seen.sent(p)
	if !c.out.offer(segment{data: p}) {
		return 0, net.ErrClosed
	}
	return len(p), nil
}

func (c *datagramConn) Close() error {
	c.in.drop()
	c.out.end(io.EOF)
	c.out.seen.closed()
	return nil
}

func (c *datagramConn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *datagramConn) SetWriteDeadline(time.Time) error { return nil }

func (c *datagramConn) SetReadDeadline(t time.Time) error {
	c.in.update(func() { c.in.receiveBy = t })
	return nil
}

// SetReadBuffer sizes the real socket's buffer.
func (c *datagramConn) SetReadBuffer(bytes int) error {
	if udp, ok := c.Conn.(*net.UDPConn); ok {
		return udp.SetReadBuffer(bytes)
	}
	return nil
}

// offer sends a copy of a datagram on its way, and reports whether the flow is open. It
// waits in the same line as TCP's segments, and takes its place there even if it
// is lost further on. One that finds the window full is dropped.
func (f *flow) offer(s segment) (open bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ended || f.dropped {
		return false
	}
	size := datagramHeaders + len(s.data)
	if f.queued+size > window {
		return true
	}
	c := f.seen.conditions()
	left := f.line().carry(time.Now(), size)
	if lost(c.Loss) || f.cutAhead(c) {
		return true
	}
	s.data, s.due = slices.Clone(s.data), later(f.earliest, f.seen.link.arrival(c, left))
	f.enqueue(s, size)
	return true
}

// take waits for the next datagram that gets through, or for an error.
func (f *flow) take() segment {
	f.receiving.Lock()
	defer f.receiving.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	for {
		switch {
		case f.dropped:
			return segment{end: net.ErrClosed}
		case passed(f.receiveBy):
			return segment{end: os.ErrDeadlineExceeded}
		case len(f.queue) == 0 || !passed(f.queue[0].due):
			f.awaitAlarm()
		default:
			if s, ok := f.popDatagram(); ok {
				return s
			}
		}
	}
}

// popDatagram removes the first datagram unless it must wait out a pause, and
// reports whether it got through.
func (f *flow) popDatagram() (s segment, ok bool) {
	s, c := f.queue[0], f.seen.conditions()
	if s.end == io.EOF {
		return s, true // The socket's own end crosses no link.
	}
	if time.Now().Before(c.PausedUntil) {
		f.queue[0].due = c.PausedUntil
		return s, false
	}
	f.queue[0], f.queue = segment{}, f.queue[1:]
	f.queued -= datagramHeaders + len(s.data)
	return s, !f.cutAhead(c) && f.seen.pass(c, len(s.data)) == len(s.data)
}
