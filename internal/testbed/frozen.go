package testbed

import (
	"context"
	"net"
	"sync/atomic"
)

// freezeAfter is how many bytes a line that freezes lets a connection carry, both ways together.
const freezeAfter = 16_000

// FreezeLine has the border freeze each TCP connection that the person opens from now on, once it has carried 16 KB.
func (p *Person) FreezeLine() {
	p.world.logf("the line of %s freezes connections", p)
	p.freezes.Store(true)
}

func (p *Person) freezing(dial dialFunc) dialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err == nil && p.freezes.Load() {
			conn = &freezingConn{Conn: conn}
		}
		return conn, err
	}
}

type freezingConn struct {
	net.Conn
	carried atomic.Int64
}

// pass returns how many of n more bytes get through.
func (c *freezingConn) pass(n int) int {
	return max(0, n-max(0, int(c.carried.Add(int64(n)))-freezeAfter))
}

func (c *freezingConn) Read(b []byte) (int, error) {
	for {
		n, err := c.Conn.Read(b)
		if passed := c.pass(n); passed > 0 || n == 0 || err != nil {
			return passed, err
		}
	}
}

func (c *freezingConn) Write(b []byte) (int, error) {
	if passed := c.pass(len(b)); passed > 0 {
		if _, err := c.Conn.Write(b[:passed]); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}
