package connect_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/internal/host"
)

type notedConn struct {
	net.Conn
	closed func()
}

func (c notedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

// The new network does not work yet, and the old one still carries its sockets. A complaint went over one of those.
func TestBugAClientComplainsOverTheNetworkThatItHasLeft(t *testing.T) {
	t.Parallel()
	leaveNetwork(t, newWorld(t), new(disk), func(w *world, s *connect.Client) { w.dial(s) })
}

func TestBugALookupKeepsAClientOnTheNetworkThatItHasLeft(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	leaveNetwork(t, w, w.restarted(), func(w *world, s *connect.Client) { w.lookup(s) })
}

func leaveNetwork(t *testing.T, w *world, d *disk, before func(*world, *connect.Client)) {
	var moved atomic.Bool
	var old atomic.Int32 // connections that are open on the old network
	h := &host.Host{DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
		if moved.Load() {
			<-ctx.Done()
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		old.Add(1)
		return notedConn{conn, sync.OnceFunc(func() { old.Add(-1) })}, nil
	}}
	s, err := connect.New(connect.Config{Link: new(w.council.Link()), Store: d, Host: h})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	before(w, s)
	moved.Store(true)
	s.NetworkChanged()
	go s.Connect(t.Context())
	w.waitUntil("the old network is left, or a voucher is spent", func() (over bool) {
		w.with(func() { over = len(w.homes) > 1 })
		return over || old.Load() == 0
	})
	w.wantHomes(1)
}
