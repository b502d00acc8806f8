package e2e

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"

	"example.com/hopscotch/internal/host"
)

// A wiretap is a SOCKS5 proxy that records all it carries, keeps each
// connection's source address, and can block like a censor.
type wiretap struct {
	url string

	mu      sync.Mutex
	flows   []*flow
	blocked map[netip.Addr]bool
}

// A flow is one connection, or the datagrams between two sockets.
type flow struct {
	from, to netip.Addr
	udp      bool
	up, down bytes.Buffer
}

func newWiretap(t *testing.T) *wiretap {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	context.AfterFunc(t.Context(), func() { ln.Close() })
	w := &wiretap{url: "socks5://" + ln.Addr().String(), blocked: map[netip.Addr]bool{}}
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			go w.serve(t.Context(), conn)
		}
	}()
	return w
}

// block silently drops all traffic with ip from now on.
func (w *wiretap) block(ip netip.Addr) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.blocked[ip] = true
}

func (w *wiretap) serve(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	const greeting, request = 3, 10 // with one method, for an IPv4 address
	var b [request]byte
	io.ReadFull(conn, b[:greeting])
	conn.Write([]byte{5, 0})
	if _, err := io.ReadFull(conn, b[:]); err != nil || b[3] != 1 {
		return
	}
	from := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
	if wantsUDP := b[1] == 3; wantsUDP {
		w.serveUDP(ctx, conn, from)
		return
	}
	if b[4] != 127 {
		return
	}
	f, blocked := w.open(from, netip.AddrFrom4([4]byte(b[4:])), false)
	if blocked {
		io.Copy(io.Discard, conn)
		return
	}
	far, err := (&host.Host{Bind: f.from}).Dial(ctx, netip.AddrPortFrom(f.to, uint16(b[8])<<8|uint16(b[9])).String())
	if err != nil {
		return
	}
	conn.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	go w.carry(conn, far, f.to, &f.down)
	w.carry(far, conn, f.to, &f.up)
}

func (w *wiretap) open(from, to netip.Addr, udp bool) (_ *flow, blocked bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f := &flow{from: from, to: to, udp: udp}
	w.flows = append(w.flows, f)
	return f, w.blocked[to]
}

// serveUDP carries datagrams to the address that the first names, until control ends.
func (w *wiretap) serveUDP(ctx context.Context, control net.Conn, from netip.Addr) {
	near, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return
	}
	port := near.LocalAddr().(*net.UDPAddr).Port
	control.Write([]byte{5, 0, 0, 1, 127, 0, 0, 1, byte(port >> 8), byte(port)})
	go func() {
		io.Copy(io.Discard, control)
		near.Close()
	}()
	first := make([]byte, 2048)
	n, user, err := near.ReadFromUDPAddrPort(first)
	if err != nil || n < udpHeader || first[3] != 1 || first[4] != 127 {
		return
	}
	to := netip.AddrPortFrom(netip.AddrFrom4([4]byte(first[4:])), uint16(first[8])<<8|uint16(first[9]))
	f, _ := w.open(from, to.Addr(), true)
	far, err := (&host.Host{Bind: from}).Sockets().DialUDP(ctx, to.String())
	if err != nil {
		return
	}
	conn := &association{UDPConn: near, user: user, header: first[:udpHeader:udpHeader], first: first[udpHeader:n]}
	go w.carry(conn, far, f.to, &f.down)
	w.carry(far, conn, f.to, &f.up)
}

// udpHeader is the size of what SOCKS5 puts before a datagram to an IPv4 address.
const udpHeader = 10

// An association is the user's side of a flow of datagrams.
type association struct {
	*net.UDPConn
	user          netip.AddrPort
	header, first []byte
}

func (a *association) Read(p []byte) (int, error) {
	if first := a.first; first != nil {
		a.first = nil
		return copy(p, first), nil
	}
	n, err := a.UDPConn.Read(p)
	return copy(p, p[min(n, udpHeader):n]), err
}

func (a *association) Write(p []byte) (int, error) {
	_, err := a.WriteToUDPAddrPort(append(a.header, p...), a.user)
	return len(p), err
}

func (w *wiretap) carry(dst, src net.Conn, to netip.Addr, record *bytes.Buffer) {
	defer dst.Close()
	buf := make([]byte, 32<<10)
	for {
		n, err := src.Read(buf)
		w.mu.Lock()
		record.Write(buf[:n])
		blocked := w.blocked[to]
		w.mu.Unlock()
		if !blocked && n > 0 {
			dst.Write(buf[:n])
		}
		if err != nil {
			return
		}
	}
}
