package lifeline

import (
	"context"
	"net"
	"time"

	"example.com/hopscotch/internal/lifelinehttp"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/uplink"
)

const (
	// callCost is charged for the handshake that a call asks of a portal, so that a pass buys a bounded number.
	callCost = 16 << 10
	// openTimeout bounds the wait for a place on an uplink whose portal is behind with its streams.
	openTimeout = time.Second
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
	who, err := pass.Answer(l.Network, l.box, l.date().week, call)
	if err != nil {
		return nil, lifelinehttp.ErrBadPass
	}
	portal := l.portals.choose(who.Wants())
	if portal == nil {
		return nil, lifelinehttp.ErrNoPortal
	}
	c := &carried{accounts: l.accounts, account: account{who.Week(), who.Serial()}}
	if err := l.accounts.admit(c.account); err != nil {
		return nil, err
	}
	if c.place = l.callers.enter(who.Serial(), evict); c.place == nil {
		return nil, lifelinehttp.ErrBusy
	}
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	group := c.place.caller.group
	if c.Conn, err = portal.OpenForward(ctx, uplink.ClientGroups{group, group, group}); err != nil {
		c.place.leave()
		return nil, lifelinehttp.ErrBusy
	}
	l.accounts.chargeCall(c.account)
	return c, nil
}

// A carried connection leads to a portal, and is paid for by a pass.
type carried struct {
	net.Conn
	accounts *accounts
	account  account
	place    *place
}

func (c *carried) Charge(ctx context.Context, n int) error {
	if err := c.accounts.charge(c.account, int64(n)); err != nil {
		return err
	}
	return c.place.caller.pace.WaitN(ctx, min(n, burst))
}

func (c *carried) Close() error {
	c.place.leave()
	return c.Conn.Close()
}
