package memnet

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"
)

// maxQueued is how many datagrams a socket holds. More are lost.
const maxQueued = 4096

type datagram struct {
	from netip.AddrPort
	data []byte
}

// A packetConn is a UDP socket. It gets no word of a closed port.
type packetConn struct {
	socket
	remote   netip.AddrPort // if it was dialled
	queue    []datagram
	lastSent time.Time
}

func (p *program) listenUDP(addr string) (net.PacketConn, error) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	at, err := bind(p, addr, p.datagrams)
	if err != nil {
		return nil, failed("listen", err)
	}
	return p.newPacketConn(at, netip.AddrPort{}), nil
}

func (p *program) dialUDP(ctx context.Context, addr string) (net.Conn, error) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	to, err := p.net.resolve(addr)
	from, unbound := bind(p, ":0", p.datagrams)
	if err := cmp.Or(unbound, err, ctx.Err()); err != nil {
		return nil, failed("dial", err)
	}
	return p.newPacketConn(from, to), nil
}

func (p *program) newPacketConn(local, remote netip.AddrPort) *packetConn {
	c := &packetConn{socket: socket{owner: p, local: local}, remote: remote}
	p.datagrams[local.Port()] = c
	return c
}

func (c *packetConn) ReadFrom(p []byte) (int, net.Addr, error) {
	defer c.lock()()
	if err := c.await(context.Background(), func() bool { return len(c.queue) > 0 }); err != nil {
		return 0, nil, failed("read", err)
	}
	d := c.queue[0]
	c.queue = c.queue[1:]
	return copy(p, d.data), net.UDPAddrFromAddrPort(d.from), nil
}

func (c *packetConn) WriteTo(p []byte, addr net.Addr) (int, error) {
	defer c.lock()()
	n, d := c.owner.net, datagram{c.local, bytes.Clone(p)}
	to, err := n.resolve(addr.String())
	if err := cmp.Or(c.writable(), err); err != nil {
		return 0, failed("write", err)
	}
	if fate := n.fate(c.local, to); !fate.Drop && !fate.Reset {
		// Timers that are due together fire in any order, so no two datagrams leave at once.
		queued := max(0, time.Until(c.lastSent.Add(1)))
		c.lastSent = time.Now().Add(queued)
		n.after(queued+fate.Delay, func() {
			far := n.machines[to.Addr()].program.datagrams[to.Port()]
			if far != nil && len(far.queue) < maxQueued && (far.remote == d.from || !far.remote.IsValid()) {
				far.queue = append(far.queue, d)
				far.changed.Notify()
			}
		})
	}
	return len(p), nil
}

func (c *packetConn) Read(p []byte) (int, error) {
	n, _, err := c.ReadFrom(p)
	return n, err
}

func (c *packetConn) Write(p []byte) (int, error) { return c.WriteTo(p, c.RemoteAddr()) }

func (c *packetConn) Close() error {
	defer c.lock()()
	if !c.closed {
		c.close()
	}
	return nil
}

func (c *packetConn) close() {
	c.closed = true
	delete(c.owner.datagrams, c.local.Port())
	c.changed.Notify()
}

func (c *packetConn) LocalAddr() net.Addr  { return net.UDPAddrFromAddrPort(c.local) }
func (c *packetConn) RemoteAddr() net.Addr { return net.UDPAddrFromAddrPort(c.remote) }
