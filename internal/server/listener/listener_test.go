package listener

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A visitor is a connection that only knows whether it has been closed.
type visitor struct {
	net.Conn
	from   int
	closed bool
}

func (v *visitor) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(10, byte(v.from>>16), byte(v.from>>8), byte(v.from))}
}

func (v *visitor) Close() error {
	v.closed = true
	return nil
}

// A street hands its listener one visitor at a time.
type street struct {
	net.Listener
	next *visitor
}

func (s *street) Accept() (net.Conn, error) { return s.next, nil }

func TestASlowPeerOutlastsAFlood(t *testing.T) {
	const limit, honest = 8192, 0
	for name, flood := range map[string]struct {
		perSecond int
		from      func(n int) int
	}{
		"from ever new addresses":    {3000, func(n int) int { return n + 1 }},
		"from the peer's own":        {3000, func(int) int { return honest }},
		"half from the peer's own":   {3000, func(n int) int { return n % 2 * n }},
		"ten times as quick, from 8": {30_000, func(n int) int { return n%8 + 1 }},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := new(street)
			l := New(s, limit)
			arrive := func(from int) (*visitor, *Conn) {
				s.next = &visitor{from: from}
				conn, _ := l.Accept()
				return s.next, conn.(*Conn)
			}
			n := 0
			floodFor := func(d time.Duration) {
				for end := time.Now().Add(d); time.Now().Before(end); n++ {
					arrive(flood.from(n))
					time.Sleep(time.Second / time.Duration(flood.perSecond))
				}
			}
			floodFor(4 * time.Second)
			slow, _ := arrive(honest)
			floodFor(2400 * time.Millisecond)
			if slow.closed || l.Len() != limit {
				t.Errorf("%s: closed the slow peer %v; %d open", name, slow.closed, l.Len())
			}
		})
	}
}
