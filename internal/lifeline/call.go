package lifeline

import (
	"context"
	"math"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/lifelinehttp"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/uplink"
)

const (
	// callCost is charged for the handshake that a call asks of a portal, so that a pass buys a bounded number.
	callCost = 16 << 10
	// maxUnchecked calls may wait for a processor, which is under a second's work for one.
	maxUnchecked = 1024
)

var outcomes = map[error]string{
	nil: "admitted", lifelinehttp.ErrBadPass: "bad pass", lifelinehttp.ErrSpent: "allowance spent",
	lifelinehttp.ErrBudget: "budget spent", lifelinehttp.ErrBusy: "full", lifelinehttp.ErrNoPortal: "no portal",
}

// accept is the lifeline's [lifelinehttp.AcceptFunc]. It holds nothing for a caller until the pass has verified.
func (l *lifeline) accept(ctx context.Context, call []byte, evict func()) (_ lifelinehttp.Upstream, err error) {
	defer func() {
		l.Metrics.Counter("lifeline_calls_total", "Connections asked for.", "outcome", outcomes[err]).Inc()
	}()
	var who pass.Caller
	if !l.checks.do(ctx, func() { who, err = pass.Answer(l.Network, l.box, l.date().week, call) }) {
		return nil, lifelinehttp.ErrBusy
	} else if err != nil {
		return nil, lifelinehttp.ErrBadPass
	}
	name := nameOf(call)
	undo, isNew := l.answered.claim(name)
	if !isNew { // The front has made a copy.
		return nil, lifelinehttp.ErrBusy
	}
	defer func() {
		if err != nil {
			undo()
		}
	}()
	c := &carried{key: who.Key(), books: l.books, account: account{who.Week(), who.Serial()}}
	if err := l.accounts.admit(c.account); err != nil {
		return nil, err
	}
	if c.place = l.callers.enter(c.account, evict); c.place == nil {
		return nil, lifelinehttp.ErrBusy
	}
	portal := l.portals.reach(ctx, who.Wants())
	if portal == nil {
		c.place.leave()
		return nil, lifelinehttp.ErrNoPortal
	}
	group := c.place.caller.group
	if c.Conn, err = portal.OpenForward(ctx, uplink.ClientGroups{group, group, group}); err != nil {
		c.place.leave()
		return nil, lifelinehttp.ErrBusy
	}
	l.accounts.chargeCall(c.account)
	c.saving.Go(func() { l.calls.add(name) })
	c.saving.Go(func() { l.books.cover(c.account) })
	return c, nil
}

// checks keeps the checking of calls to half of the processors. Anyone can send a forged one,
// which costs far more than any other request, and that must not stop the streams under way.
type checks struct {
	running chan struct{}
	waiting atomic.Int32
}

func newChecks() *checks { return &checks{running: make(chan struct{}, (runtime.GOMAXPROCS(0)+1)/2)} }

// do runs check in its turn, and reports whether that came.
func (c *checks) do(ctx context.Context, check func()) bool {
	defer c.waiting.Add(-1)
	if c.waiting.Add(1) > maxUnchecked {
		return false
	}
	select {
	case c.running <- struct{}{}:
		check()
		<-c.running
		return true
	case <-ctx.Done():
		return false
	}
}

// A carried connection leads to a portal, and is paid for by a pass.
type carried struct {
	net.Conn
	books   *books
	account account
	place   *place
	key     []byte
	saving  sync.WaitGroup // the call and its cost, while the portal shakes hands. No answer leaves before them
}

func (c *carried) Key() []byte { return c.key }

func (c *carried) Charge(ctx context.Context, n int) error {
	c.saving.Wait()
	if err := c.books.accounts.charge(c.account, int64(n)); err != nil {
		return err
	}
	c.books.cover(c.account)
	return c.place.caller.pace.WaitN(ctx, min(n, burst))
}

func (c *carried) Due(n int) time.Duration {
	pace := c.place.caller.pace
	return max(time.Duration((float64(min(n, burst))-pace.Tokens())/float64(pace.Limit())*float64(time.Second)), 0)
}

// Left rounds up, and coarsely until the end is near, since the front could follow a pass by its exact balance.
func (c *carried) Left() uint32 {
	mb := (c.books.accounts.left(c.account) + 1e6 - 1) / 1e6
	if mb > 8 {
		mb = (mb + 7) / 8 * 8
	}
	return uint32(min(mb, math.MaxInt32))
}

func (c *carried) Close() error {
	c.place.leave()
	defer c.saving.Wait()
	return c.Conn.Close()
}
