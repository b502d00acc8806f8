package gateway

import (
	"errors"
	"net"
	"sync/atomic"

	"example.com/hopscotch/internal/limit/quota"
)

// maxIntake bounds what all connections have sent since their last whole requests. TLS would keep 256 KiB of an
// unfinished message for each, even after its handshake. The connection that has sent most is closed to make
// room, so one that sends a handshake and an ordinary request is safe.
const maxIntake = maxConns * ordinaryIntake

// ordinaryIntake is room for a handshake, and for a request's headers.
const ordinaryIntake = 16 << 10

var errIntake = errors.New("the connection has sent too much without finishing a request")

type intakeListener struct {
	net.Listener
	pool *quota.Pool
}

func (l intakeListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	evict := func() { go conn.Close() } // That may take a second.
	return &intakeConn{Conn: conn, claim: l.pool.Open(nil, evict)}, nil
}

type intakeConn struct {
	net.Conn
	claim *quota.Claim
	held  atomic.Int64
	asked atomic.Bool
}

func (c *intakeConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && !c.claim.Grow(int64(n)) {
		c.Close()
		return 0, errIntake
	}
	c.held.Add(int64(n))
	return n, err
}

// settle is called when a request has been read, with the size of its body. TLS never frees
// the buffer of a long handshake message, so what is unexplained by the first request stays charged.
func (c *intakeConn) settle(size int) {
	first := !c.asked.Swap(true)
	held := c.held.Swap(0)
	if first {
		held = min(held, int64(size)+ordinaryIntake)
	}
	c.claim.Shrink(held)
}

func (c *intakeConn) Close() error {
	c.claim.Close()
	return c.Conn.Close()
}
