package memnet

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"example.com/hopscotch/internal/host"
)

const firstFreePort = 32768

// A Machine has one address and a wall clock, and runs one program at a time.
type Machine struct {
	IP netip.Addr

	net      *Network
	off      bool
	skew     time.Duration
	lastPort uint16
	program  *program
}

// A program owns sockets. Once its machine has another, it can make no more.
type program struct {
	*Machine
	listeners map[uint16]*listener
	datagrams map[uint16]*packetConn
	conns     map[*conn]bool
}

// Machine returns the machine at an address, and makes it if there is none. Until then, nothing answers there.
func (n *Network) Machine(ip netip.Addr) *Machine {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.machines[ip] == nil {
		n.machines[ip] = &Machine{IP: ip, net: n}
		n.machines[ip].newProgram()
	}
	return n.machines[ip]
}

// Host is short for the Host of the machine at an address.
func (n *Network) Host(ip string) *host.Host { return n.Machine(netip.MustParseAddr(ip)).Host() }

// Host returns the sockets and wall clock of the machine's program. Call it again after Kill or PowerOff.
func (m *Machine) Host() *host.Host {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	p := m.program
	return &host.Host{DialFunc: p.dial, ListenFunc: p.listen, DialUDPFunc: p.dialUDP, ListenUDPFunc: p.listenUDP, NowFunc: m.now}
}

// SetClock puts the wall clock ahead of the true time, or behind it.
func (m *Machine) SetClock(ahead time.Duration) {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	m.skew = ahead
}

func (m *Machine) now() time.Time {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	return time.Now().Add(m.skew)
}

// Kill closes the program's sockets as a kernel would. Its goroutines may run on, but they reach nobody.
func (m *Machine) Kill() {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	m.endProgram((*conn).close)
}

// PowerOff is a Kill of which nobody is told. Until PowerOn, the machine answers nothing.
func (m *Machine) PowerOff() {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	m.off = true
	m.endProgram(func(c *conn) { c.forget(net.ErrClosed) })
}

// PowerOn makes the machine answer again: with resets, on the connections that it had.
func (m *Machine) PowerOn() {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	m.off = false
}

func (m *Machine) newProgram() {
	m.program = &program{m, map[uint16]*listener{}, map[uint16]*packetConn{}, map[*conn]bool{}}
}

func (m *Machine) endProgram(end func(*conn)) {
	for c := range maps.Clone(m.program.conns) {
		end(c)
	}
	for _, l := range m.program.listeners {
		l.close()
	}
	for _, c := range m.program.datagrams {
		c.close()
	}
	m.newProgram()
}

// bind chooses the address of a new socket. Its port is not one of those in use.
func bind[S any](p *program, addr string, inUse map[uint16]*S) (netip.AddrPort, error) {
	at, err := p.net.resolve(addr)
	switch {
	case err != nil:
		return at, err
	case p != p.program:
		return at, net.ErrClosed
	case at.Addr() != p.IP && !at.Addr().IsUnspecified():
		return at, syscall.EADDRNOTAVAIL
	case inUse[at.Port()] != nil:
		return at, syscall.EADDRINUSE
	}
	port := at.Port()
	for port == 0 || inUse[port] != nil {
		p.lastPort = max(p.lastPort+1, firstFreePort)
		port = p.lastPort
	}
	return netip.AddrPortFrom(p.IP, port), nil
}

// A socket is what every kind has in common: an address, deadlines, and callers that wait.
type socket struct {
	owner           *program
	local           netip.AddrPort
	closed          bool
	readBy, writeBy time.Time
	changed         host.Notifier
}

func (s *socket) lock() (unlock func()) {
	s.owner.net.mu.Lock()
	return s.owner.net.mu.Unlock
}

// await waits until ready. It is called with the network locked, and unlocks it meanwhile.
func (s *socket) await(ctx context.Context, ready func() bool) error {
	for {
		switch {
		case s.closed:
			return net.ErrClosed
		case ctx.Err() != nil:
			return ctx.Err()
		case passed(s.readBy):
			return os.ErrDeadlineExceeded
		case ready():
			return nil
		}
		var deadline <-chan time.Time
		if !s.readBy.IsZero() {
			deadline = time.After(time.Until(s.readBy))
		}
		changed := s.changed.Next()
		s.owner.net.mu.Unlock()
		select {
		case <-changed:
		case <-deadline:
		case <-ctx.Done():
		}
		s.owner.net.mu.Lock()
	}
}

func (s *socket) writable() error {
	if s.closed {
		return net.ErrClosed
	}
	if passed(s.writeBy) {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) <= 0 }

func (s *socket) SetDeadline(t time.Time) error {
	s.SetWriteDeadline(t)
	return s.SetReadDeadline(t)
}

func (s *socket) SetReadDeadline(t time.Time) error {
	defer s.lock()()
	s.readBy = t
	s.changed.Notify()
	return nil
}

func (s *socket) SetWriteDeadline(t time.Time) error {
	defer s.lock()()
	s.writeBy = t
	return nil
}

// failed wraps an error as package net does.
func failed(op string, err error) error { return &net.OpError{Op: op, Net: "memnet", Err: err} }
