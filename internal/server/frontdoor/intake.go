package frontdoor

import (
	"errors"
	"net"
	"sync"

	"example.com/hopscotch/internal/limit/quota"
)

const (
	// maxIntake bounds what all connections have sent since their last whole requests.
	maxIntake = maxConns * 16 << 10
	// smallIntake holds a handshake and an ordinary request, and is never closed to make room. Of the connections that
	// have sent more, the one that did so first is. So to cut a request, strangers must send half of maxIntake while it arrives.
	smallIntake = maxIntake / maxConns / 2
)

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

	mu   sync.Mutex
	held int64
}

func (c *intakeConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && !c.charge(int64(n)) {
		c.Close()
		return 0, errIntake
	}
	return n, err
}

func (c *intakeConn) charge(n int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held <= smallIntake && c.held+n > smallIntake {
		c.claim.Move(quota.Owner{quota.Queue})
	}
	if !c.claim.Grow(n) {
		return false
	}
	c.held += n
	return true
}

// settle is called when a request has been read.
func (c *intakeConn) settle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.claim.Shrink(c.held); c.held > smallIntake {
		c.claim.Move(nil)
	}
	c.held = 0
}

func (c *intakeConn) Close() error {
	c.claim.Close()
	return c.Conn.Close()
}
