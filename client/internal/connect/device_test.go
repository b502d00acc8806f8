package connect_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// openPhone starts a client that is soon dormant, and counts its dials.
func (w *world) openPhone(d *disk) (*connect.Client, *atomic.Int64) {
	dials := new(atomic.Int64)
	s, err := connect.New(connect.Config{Link: new(w.council.Link()), Store: d, DormantAfter: 100 * time.Millisecond, Host: &host.Host{
		DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
			dials.Add(1)
			return w.host.Dial(ctx, addr)
		},
	}})
	if err != nil {
		w.t.Fatal(err)
	}
	w.t.Cleanup(func() { s.Close() })
	return s, dials
}

func (w *world) waitUntil(what string, holds func() bool) {
	w.t.Helper()
	for ctx := w.context(); !holds(); {
		if !host.Sleep(ctx, 5*time.Millisecond) {
			w.t.Fatal("never happened:", what)
		}
	}
}

func TestOnlyAClientWithNoStreamIsDormant(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		s, _ := w.openPhone(new(disk))
		for range 2 {
			conn := w.dial(s)
			time.Sleep(500 * time.Millisecond)
			w.echo(conn)
			conn.Close()
			w.waitUntil("the client is dormant, and the portal has no session", func() bool { return s.Status().Dormant && w.portal.Load().Sessions() == 0 })
		}
		w.wantHomes(1)
	})
}

func TestAChangeOfNetworkRedialsAndKeepsStreams(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		s, dials := w.openPhone(new(disk))
		s.NetworkChanged() // before it has started
		conn := w.dial(s)
		before := dials.Load()
		s.NetworkChanged()
		if w.echo(conn); dials.Load() == before {
			t.Error("the old connection was kept")
		}
		w.wantHomes(1)
	})
}

func TestASecondSpareWaitsForTheCharger(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, d := newWorld(t), new(disk)
		// reopen starts the client on its battery, with a spare due.
		reopen := func(old *connect.Client) *connect.Client {
			old.Close()
			saved, _ := wallet.Decode(d.saved)
			saved.SpareDue = time.Time{}
			d.saved = saved.Encode()
			s, _ := w.openPhone(d)
			s.SetOnBattery(true)
			w.dial(s).Close()
			return s
		}
		s, _ := w.openPhone(d)
		w.dial(s)
		s = reopen(s)
		w.waitUntil("there is a first spare", func() bool { return s.Status().Spares == 1 })
		s = reopen(s)
		w.waitUntil("the client is dormant", func() bool { return s.Status().Dormant })
		if s.Status().Spares != 1 {
			t.Fatal("a second spare was solved on the battery")
		}
		s.SetOnBattery(false)
		w.waitUntil("there is a second spare", func() bool { return s.Status().Spares == 2 })
	})
}

type notedConn struct {
	net.Conn
	closed func()
}

func (c notedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

// The new network does not work yet, and the old one still carries its sockets. An answer over one of those would vouch for the line.
func TestAClientAsksOverItsNewNetwork(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		leaveNetwork(t, newWorld(t), new(disk), func(w *world, s *connect.Client) { w.dial(s) })
	})
}

func TestALookupFollowsAChangeOfNetwork(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		leaveNetwork(t, w, w.restarted(), func(w *world, s *connect.Client) { w.lookup(s) })
	})
}

func leaveNetwork(t *testing.T, w *world, d *disk, before func(*world, *connect.Client)) {
	var moved atomic.Bool
	var old atomic.Int32 // connections that are open on the old network
	h := &host.Host{DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
		if moved.Load() {
			<-ctx.Done()
		}
		conn, err := w.host.Dial(ctx, addr)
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

func TestAClientSleepsAfterACancelledDial(t *testing.T) {
	t.Parallel()
	for name, cancelled := range map[string]bool{"control: the dials succeed": false, "the dials are cancelled": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				w := newWorld(t)
				s, _ := w.openPhone(new(disk)) // dormant after 0.1 to 0.2 s
				w.dial(s).Close()
				ctx, cancel := context.WithCancel(w.context())
				if cancelled {
					cancel()
				}
				defer cancel()
				for range 20 {
					if conn, err := s.Dial(ctx, "echo:7"); err == nil {
						conn.Close()
					}
				}
				for began := time.Now(); !s.Status().Dormant; time.Sleep(10 * time.Millisecond) {
					if time.Since(began) > 10*time.Second {
						t.Fatal("no connection has been open for 10 s, and the client is not dormant")
					}
				}
			})
		})
	}
}

// A countedConn takes one from a count when it is closed.
type countedConn struct {
	net.Conn
	closed func()
}

func (c countedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

// One that idled out later would wake the phone's radio.
func TestADormantClientKeepsNoConnectionToAGateway(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		var open atomic.Int64
		s, err := connect.New(connect.Config{Link: new(w.council.Link()), Store: new(disk), DormantAfter: time.Second, Host: &host.Host{
			DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := w.host.Dial(ctx, addr)
				if err != nil {
					return nil, err
				}
				open.Add(1)
				return countedConn{conn, sync.OnceFunc(func() { open.Add(-1) })}, nil
			},
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		w.dial(s).Close()
		w.waitUntil("the client is dormant, and does not wake at once for a spare", func() bool {
			was := s.Status().Dormant
			time.Sleep(50 * time.Millisecond)
			return was && s.Status().Dormant
		})
		if n := open.Load(); n != 0 {
			t.Errorf("%d connections are open", n)
		}
	})
}
