package ledger

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/fakeclock"
)

// A slowLine is read at so many bytes a second, unless that is zero.
type slowLine struct {
	net.Conn
	rate *atomic.Int64
}

func (l slowLine) Read(b []byte) (int, error) {
	rate := l.rate.Load()
	if rate == 0 {
		return l.Conn.Read(b)
	}
	n, err := l.Conn.Read(b[:min(len(b), 4096)])
	time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
	return n, err
}

func TestAMemberOnASlowLineGetsItsSnapshot(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 4)
		c.start(c.all()...)
		c.agree(c.all()...)
		c.stop(3)
		for i := range 4 {
			c.decide(0, fmt.Sprint(i, strings.Repeat("x", 200<<10)))
		}
		c.advance(0, 2*c.every)
		c.setDisk(3, t.TempDir())
		c.members[3].rate.Store(64 << 10)
		c.start(3)
		c.await("it has the snapshot", func() bool { return c.members[3].node() != nil })
		c.members[3].rate.Store(0)
		c.agree(c.all()...)
	})
}
