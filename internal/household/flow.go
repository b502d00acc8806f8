package household

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"example.com/hopscotch/internal/tunnel"
)

// A flow is one of a member's streams, which is counted and rationed.
type flow struct {
	net.Conn
	member *member
	ctx    context.Context
	end    func()
}

func (m *member) open(ctx context.Context, network, target string) (net.Conn, error) {
	conn, err := m.hub.places.dial(tunnel.InGroup(ctx, m.group), m.hub.Tunnel, m.name(), network, target)
	if err != nil {
		return nil, err
	}
	life, cancel := context.WithCancel(m.ctx)
	m.connections.Add(1)
	return &flow{conn, m, life, sync.OnceFunc(func() {
		cancel()
		m.connections.Add(-1)
	})}, nil
}

func (f *flow) Read(p []byte) (int, error) {
	if !f.member.awaitRation(f.ctx) {
		return 0, net.ErrClosed
	}
	n, err := f.Conn.Read(p)
	f.count(&f.member.received, n)
	return n, err
}

func (f *flow) Write(p []byte) (int, error) {
	if !f.member.awaitRation(f.ctx) {
		return 0, net.ErrClosed
	}
	n, err := f.Conn.Write(p)
	f.count(&f.member.sent, n)
	return n, err
}

func (f *flow) count(total *atomic.Int64, n int) {
	total.Add(int64(n))
	f.member.hub.ration.charge(&f.member.onLifeline, n)
}

func (f *flow) Close() error {
	defer f.end()
	return f.Conn.Close()
}

func (f *flow) Abort() {
	defer f.end()
	tunnel.Abort(f.Conn)
}

// A stream is what the tunnel gives for TCP.
type stream interface {
	AwaitRead()
	Taken() int64
}

func (f *flow) AwaitRead() {
	f.Conn.(stream).AwaitRead()
	f.member.awaitRation(f.ctx)
}

func (f *flow) Taken() int64                   { return f.Conn.(stream).Taken() }
func (f *flow) CloseWrite() error              { return tunnel.CloseWrite(f.Conn) }
func (f *flow) Moved() <-chan struct{}         { return tunnel.Moved(f.Conn) }
func (f *flow) Heard(ctx context.Context) bool { return tunnel.Heard(ctx, f.Conn) }
