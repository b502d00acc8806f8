package punchtest

import (
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"
)

// holeLife is Linux's, for a flow that has had no answer.
const holeLife = 30 * time.Second

// Behind returns a socket that hears only the addresses and ports to which it has lately sent, as behind a home router.
func Behind(socket net.PacketConn) net.PacketConn {
	return &filtered{PacketConn: socket, sent: map[netip.AddrPort]time.Time{}}
}

type filtered struct {
	net.PacketConn

	mu    sync.Mutex
	sent  map[netip.AddrPort]time.Time
	swept time.Time
}

func (f *filtered) WriteTo(p []byte, to net.Addr) (int, error) {
	f.mu.Lock()
	if f.sent[AddrOf(to)] = time.Now(); time.Since(f.swept) > holeLife {
		maps.DeleteFunc(f.sent, func(_ netip.AddrPort, at time.Time) bool { return time.Since(at) > holeLife })
		f.swept = time.Now()
	}
	f.mu.Unlock()
	return f.PacketConn.WriteTo(p, to)
}

func (f *filtered) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		n, from, err := f.PacketConn.ReadFrom(p)
		if err != nil || f.isOpen(AddrOf(from)) {
			return n, from, err
		}
	}
}

func (f *filtered) isOpen(to netip.AddrPort) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Since(f.sent[to]) <= holeLife
}
