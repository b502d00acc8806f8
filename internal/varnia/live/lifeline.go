package live

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// lifelineAlone is how long after a client has left the lifeline a byte is still taken to have come by it.
const lifelineAlone = 50 * time.Millisecond

// A lifelineUse follows whether a person's tunnel runs through a lifeline.
type lifelineUse struct {
	mu   sync.Mutex
	on   bool
	left time.Time
}

func (u *lifelineUse) note(on bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.on && !on {
		u.left = time.Now()
	}
	u.on = on
}

// mayHaveCarried reports whether a byte that has just come, at t, may have come by a lifeline.
func (u *lifelineUse) mayHaveCarried(t time.Time) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.on || t.Sub(u.left) < lifelineAlone
}

// A countedConn adds up its bytes, both ways.
type countedConn struct {
	net.Conn
	total *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.total.Add(int64(n))
	return n, err
}

func (c countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.total.Add(int64(n))
	return n, err
}
