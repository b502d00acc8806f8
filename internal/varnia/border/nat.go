package border

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"example.com/hopscotch/internal/punch/punchtest"
)

// A Socket describes an unconnected UDP socket behind a NAT. Each address that it sends to
// has a link of its own, and it hears no other.
type Socket struct {
	// Link returns the link to an address, or an error if nothing may be sent there.
	Link func(to netip.AddrPort) (Link, error)
	// Answer stands in for servers that do not run. If it returns nil the datagram is really sent.
	Answer func(to netip.AddrPort, datagram []byte) []byte
}

// Over returns the socket, which owns real.
func (s Socket) Over(real net.PacketConn) net.PacketConn {
	c := &natSocket{PacketConn: real, Socket: s, legs: map[netip.AddrPort]leg{}}
	c.arrivals, c.arrive = net.Pipe()
	go c.sort()
	return c
}

// A natSocket's goroutines end once it is closed, and its links have emptied.
type natSocket struct {
	net.PacketConn
	Socket
	arrivals, arrive net.Conn // each message is an address, after its length, and a datagram
	sending          sync.WaitGroup

	mu     sync.Mutex
	legs   map[netip.AddrPort]leg
	closed bool
}

// A leg is the two ends of the link to one address.
type leg struct{ near, far net.Conn }

func (c *natSocket) sort() {
	for buf := make([]byte, smallBuffer); ; {
		n, from, err := c.PacketConn.ReadFrom(buf)
		if err != nil {
			return
		}
		c.mu.Lock()
		l, known := c.legs[punchtest.AddrOf(from)]
		c.mu.Unlock()
		if known {
			_, _ = l.far.Write(buf[:n]) // It fails only once the socket is closed.
		}
	}
}

func (c *natSocket) WriteTo(p []byte, addr net.Addr) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return 0, net.ErrClosed
	}
	to := punchtest.AddrOf(addr)
	if _, known := c.legs[to]; !known {
		link, err := c.Link(to)
		if err != nil {
			return 0, err
		}
		under, far := net.Pipe()
		near, _ := link.DialUDP(context.Background(), func(context.Context) (net.Conn, error) { return under, nil })
		c.legs[to] = leg{near, far}
		c.sending.Go(func() { c.send(far, to) })
		go c.receive(near, to)
	}
	return c.legs[to].near.Write(p)
}

func (c *natSocket) send(far net.Conn, to netip.AddrPort) {
	for buf := make([]byte, smallBuffer); ; {
		n, err := far.Read(buf)
		if err != nil {
			return
		}
		if answer := c.Answer(to, buf[:n]); answer != nil {
			_, _ = far.Write(answer)
		} else {
			_, _ = c.PacketConn.WriteTo(buf[:n], net.UDPAddrFromAddrPort(to)) // One that cannot be sent is lost.
		}
	}
}

func (c *natSocket) receive(near net.Conn, from netip.AddrPort) {
	head, _ := from.AppendBinary([]byte{0})
	head[0] = byte(len(head))
	for buf := append(head, make([]byte, smallBuffer)...); ; {
		n, err := near.Read(buf[len(head):])
		if err != nil {
			return
		}
		_, _ = c.arrive.Write(buf[:len(head)+n]) // It fails only once the socket is closed.
	}
}

func (c *natSocket) ReadFrom(p []byte) (int, net.Addr, error) {
	n, err := c.arrivals.Read(p)
	if err != nil {
		return 0, nil, err
	}
	var from netip.AddrPort
	err = from.UnmarshalBinary(p[1:p[0]])
	return copy(p, p[p[0]:n]), net.UDPAddrFromAddrPort(from), err
}

func (c *natSocket) SetReadDeadline(t time.Time) error { return c.arrivals.SetReadDeadline(t) }

func (c *natSocket) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	for _, l := range c.legs {
		l.near.Close()
	}
	go func() {
		c.sending.Wait()
		c.PacketConn.Close()
	}()
	return c.arrivals.Close()
}
