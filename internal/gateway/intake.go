package gateway

import (
	"errors"
	"net"
	"sync/atomic"

	"example.com/hopscotch/internal/limit/quota"
)

// maxIntake bounds what all connections have sent since their last whole requests. The connection that has sent
// most is closed to make room, so one that sends a handshake and an ordinary request is safe.
const maxIntake = maxConns * 16 << 10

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

// settle is called when a request has been read.
func (c *intakeConn) settle() { c.claim.Shrink(c.held.Swap(0)) }

func (c *intakeConn) Close() error {
	c.claim.Close()
	return c.Conn.Close()
}
