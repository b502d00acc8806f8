package standin

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

// A port stays bound for a whole test, so that nothing else can take it while
// its member is stopped. Meanwhile it hangs up on whoever connects.
type port struct {
	net.Listener
	tenant atomic.Pointer[tenant]
}

// A tenant is the listener of one run of a member.
type tenant struct {
	*port
	conns chan net.Conn
	ctx   context.Context
	leave context.CancelFunc
}

func newPort(t testing.TB) *port {
	p := &port{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	p.open().Close()
	var accepting sync.WaitGroup
	accepting.Go(func() {
		for conn, err := p.Accept(); err == nil; conn, err = p.Accept() {
			tenant := p.tenant.Load()
			select {
			case tenant.conns <- conn:
			case <-tenant.ctx.Done():
				conn.Close()
			}
		}
	})
	t.Cleanup(func() { p.Close(); accepting.Wait() })
	return p
}

func (p *port) open() net.Listener {
	t := &tenant{port: p, conns: make(chan net.Conn)}
	t.ctx, t.leave = context.WithCancel(context.Background())
	p.tenant.Store(t)
	return t
}

func (t *tenant) Accept() (net.Conn, error) {
	select {
	case conn := <-t.conns:
		return conn, nil
	case <-t.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (t *tenant) Close() error {
	t.leave()
	return nil
}
