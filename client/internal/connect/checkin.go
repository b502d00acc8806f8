package connect

import (
	"cmp"
	"context"
	"errors"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
)

// checkInIsDue reports whether a refresh should check in. A lone member may lose its disk at any time, so each one does, for a new receipt.
func (c *Client) checkInIsDue(id *wallet.Identity) bool {
	epoch := c.servers.Epoch() // A check-in that lies ahead was dated by a wrong time.
	return !c.snapshot().Private && (epoch >= id.CheckedIn+checkInEvery || epoch < id.CheckedIn || c.councilIsLone())
}

func (c *Client) councilIsLone() bool { return len(c.servers.Network().Roster().Members) == 1 }

// keepReceipt checks in after each successor and each restore, until the client is closed.
func (c *Client) keepReceipt() {
	era := c.servers.Network().Roster().Era
	outdated := func() bool {
		w := c.wallet
		if !c.view.Sound || !c.councilIsLone() || w.Private || len(w.Relays) == 0 {
			return false
		}
		return w.Identity.Receipt == nil || w.Identity.Receipt.Relay != w.Relays[0].Key || era != c.servers.Network().Roster().Era
	}
	for wait := time.Second; c.await(c.ctx, outdated) == nil && host.Sleep(c.ctx, wait); {
		present := c.servers.Network().Roster().Era
		if _, err := c.checkIn(c.ctx, c.snapshot().Identity); err == nil {
			era = present
		}
		c.update(func() {
			if wait = min(4*wait, time.Hour); !outdated() {
				wait = time.Second
			}
		})
	}
}

// checkIn returns an identity as the council now has it. If the council had lost it, its receipt may have got it another home, on the same relay.
func (c *Client) checkIn(ctx context.Context, id *wallet.Identity) (*wallet.Identity, error) {
	answer, err := c.requestHome(ctx, discover.HomeRequest{Identity: id})
	if errors.Is(err, discover.ErrUnknown) && id.Receipt != nil {
		if err = c.servers.Readmit(ctx, id); err == nil {
			answer, err = c.requestHome(ctx, discover.HomeRequest{Identity: id})
		}
	}
	if err != nil {
		return id, err
	}
	answer.Identity.Receipt = cmp.Or(answer.Identity.Receipt, id.Receipt)
	c.update(func() {
		if c.wallet.Identity.Seed == id.Seed {
			c.wallet.Identity = c.wallet.Identity.Updated(answer.Identity)
		}
	})
	c.wg.Go(c.save)
	return answer.Identity, nil
}

// askStanding puts a question to the council. It takes Unknown for an answer only if the identity's receipt is of no use.
func (c *Client) askStanding(ctx context.Context, q discover.Question) (discover.Standing, error) {
	s, err := c.servers.AskStanding(ctx, q)
	if !errors.Is(err, discover.ErrUnknown) || q.Identity.Receipt == nil {
		return s, err
	}
	if q.Identity, err = c.checkIn(ctx, q.Identity); err != nil {
		return s, err
	}
	q.Tickets = nil
	return c.servers.AskStanding(ctx, q)
}
