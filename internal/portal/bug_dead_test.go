package portal_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/tunnel"
)

// A mortalConn is a relay's end of a connection that can die silently. Once it has, nothing
// arrives, not even its end. Writes vanish, or wait for ever if its buffer is full.
type mortalConn struct {
	net.Conn
	dead, full atomic.Bool
	closed     chan struct{}
	closing    sync.Once
}

func (c *mortalConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.dead.Load() {
		<-c.closed
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *mortalConn) Write(p []byte) (int, error) {
	switch {
	case c.full.Load():
		<-c.closed
		return 0, net.ErrClosed
	case c.dead.Load():
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *mortalConn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// A fullRelay is a private relay whose only place is taken by a friend, who has a stream open.
type fullRelay struct {
	*world
	route  tunnel.Route
	conn   *mortalConn
	friend *tunnel.Client
	stream net.Conn
}

func withFullRelay(t *testing.T, test func(fullRelay)) {
	inWorldOf(t, 1, func(w *world) {
		var latest atomic.Pointer[mortalConn]
		r := w.newPrivateRelay()
		r.Caps.Clients = 1
		r.Hooks.Client = func(conn net.Conn) net.Conn {
			mortal := &mortalConn{Conn: conn, closed: make(chan struct{})}
			latest.Store(mortal)
			return mortal
		}
		r.start()
		w.await("a registration", 5*time.Second, r.saved(0, false))
		time.Sleep(3 * time.Second)
		contact := relay.NewIdentity(recordtest.Seed("private"), r.Contact.Addr, r.Carrier, "").Contact
		f := fullRelay{world: w, route: tunnel.RouteTo(contact, operator.Signer().Key()), friend: tunnel.NewClient()}
		defer f.friend.Close()
		err := f.connect(f.friend, clientIP)
		if err == nil {
			f.stream, err = f.friend.Open(context.Background(), echoAddr)
		}
		if err != nil || !echoes(f.stream) {
			w.Fatal("the friend was not served: ", err)
		}
		f.conn = latest.Load()
		test(f)
	})
}

func (f fullRelay) connect(c *tunnel.Client, from netip.Addr) error {
	conn, err := tunnel.Dial(context.Background(), f.dialer(from), f.route, nil)
	if err == nil {
		c.Use(conn, false)
	}
	return err
}

// echoes reports whether a stream carries much more than a handshake.
func echoes(stream net.Conn) bool {
	const size = 64 << 10
	stream.SetDeadline(time.Now().Add(5 * time.Second))
	go stream.Write(make([]byte, size))
	_, err := io.ReadFull(stream, make([]byte, size))
	return err == nil
}

func (f fullRelay) serves(c *tunnel.Client) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	stream, err := c.Open(ctx, echoAddr)
	return err == nil && echoes(stream)
}

var otherClientIP = netip.MustParseAddr("77.1.1.1")

func TestBugADeadConnectionKeepsItsOwnerOut(t *testing.T) {
	comesBack := func(f fullRelay, c *tunnel.Client, from netip.Addr) {
		for end := time.Now().Add(time.Minute); f.connect(c, from) != nil || !f.serves(c); time.Sleep(5 * time.Second) {
			if time.Now().After(end) {
				f.Fatal("it has had no room for a minute")
			}
		}
	}
	t.Run("it resumes", func(t *testing.T) {
		withFullRelay(t, func(f fullRelay) {
			f.conn.dead.Store(true)
			comesBack(f, f.friend, clientIP)
			if time.Sleep(30 * time.Second); !echoes(f.stream) {
				f.Error("its stream did not last")
			}
		})
	})
	t.Run("from another address", func(t *testing.T) {
		knownbug.Open(t, 367)
		withFullRelay(t, func(f fullRelay) {
			f.conn.dead.Store(true)
			comesBack(f, f.friend, otherClientIP)
		})
	})
	t.Run("after a restart", func(t *testing.T) {
		knownbug.Open(t, 367)
		withFullRelay(t, func(f fullRelay) {
			f.conn.dead.Store(true)
			restarted := tunnel.NewClient()
			defer restarted.Close()
			comesBack(f, restarted, clientIP)
		})
	})
	t.Run("in a download", func(t *testing.T) {
		knownbug.Open(t, 367)
		withFullRelay(t, func(f fullRelay) {
			f.conn.full.Store(true)
			echoes(f.stream)
			f.conn.dead.Store(true)
			comesBack(f, f.friend, clientIP)
		})
	})
}

func TestTheDoorwayServesNobodyOverTheCap(t *testing.T) {
	withFullRelay(t, func(f fullRelay) {
		neighbour := tunnel.NewClient()
		defer neighbour.Close()
		if err := f.connect(neighbour, otherClientIP); !errors.Is(err, tunnel.ErrRelayFull) {
			f.Errorf("another address got %v", err)
		}
		if err := f.connect(neighbour, clientIP); err != nil || f.serves(neighbour) {
			f.Errorf("a neighbour was served, or got %v", err)
		}
		if err := f.connect(neighbour, clientIP); !errors.Is(err, tunnel.ErrRelayFull) {
			f.Errorf("its next try got %v", err)
		}
		time.Sleep(30 * time.Second)
		idle, err := tunnel.Dial(context.Background(), f.dialer(clientIP), f.route, nil)
		if err != nil {
			f.Fatal(err)
		}
		defer idle.Close()
		began := time.Now()
		if idle.TLS.Read(make([]byte, 1)); time.Since(began) > 15*time.Second {
			f.Errorf("an idle connection stayed for %v", time.Since(began))
		}
		if !echoes(f.stream) {
			f.Error("the friend lost its place")
		}
	})
}
