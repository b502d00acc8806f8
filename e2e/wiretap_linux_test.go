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

// A flow is one connection.
type flow struct {
	from, to netip.Addr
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
	if _, err := io.ReadFull(conn, b[:]); err != nil || b[3] != 1 || b[4] != 127 {
		return
	}
	f := &flow{from: conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), to: netip.AddrFrom4([4]byte(b[4:]))}
	w.mu.Lock()
	w.flows = append(w.flows, f)
	blocked := w.blocked[f.to]
	w.mu.Unlock()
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

func (w *wiretap) carry(dst, src net.Conn, to netip.Addr, record *bytes.Buffer) {
	defer dst.Close()
	buf := make([]byte, 32<<10)
	for {
		n, err := src.Read(buf)
		w.mu.Lock()
		record.Write(buf[:n])
		blocked := w.blocked[to]
		w.mu.Unlock()
		if !blocked {
			dst.Write(buf[:n])
		}
		if err != nil {
			return
		}
	}
}
