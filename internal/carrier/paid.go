package carrier

import (
	"context"
	"net"
	"time"
)

// A large write is paid for by piece, and what has been paid for leaves after holdPaid. Otherwise
// a client with a small share would hear nothing for seconds, and take that for a stall.
const piece, holdPaid = 1<<10 - PacketCost, 100 * time.Millisecond

type paidConn struct {
	net.Conn
	pay    Pay
	ctx    context.Context
	giveUp context.CancelFunc
}

// Paid returns conn, paying for each packet before it writes it. That wait ends at Close, and not at a deadline.
func Paid(conn net.Conn, pay Pay) net.Conn {
	ctx, cancel := context.WithCancel(context.Background())
	return &paidConn{conn, pay, ctx, cancel}
}

func (c *paidConn) Write(p []byte) (int, error) {
	written, paid, since := 0, 0, time.Now()
	for written < len(p) {
		next := min(len(p)-paid, piece)
		cost := next
		if paid == written {
			cost += PacketCost
		}
		if err := c.pay(c.ctx, cost); err != nil {
			return written, err
		}
		if paid += next; paid < len(p) && time.Since(since) < holdPaid {
			continue
		}
		n, err := c.Conn.Write(p[written:paid])
		if written, since = written+n, time.Now(); err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c *paidConn) Close() error {
	c.giveUp()
	return c.Conn.Close()
}
