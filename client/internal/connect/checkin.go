package connect

import (
	"context"
	"errors"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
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
		had, present := c.snapshot().Identity, c.servers.Network().Roster().Era
		if id, _ := c.checkIn(c.ctx, had); id.Receipt != had.Receipt {
			era = present
		}
		c.update(func() {
			if wait = min(4*wait, time.Hour); !outdated() {
				wait = time.Second
			}
		})
	}
}

// checkIn returns an identity as the council now has it. If the council had lost it or its relay, its receipt may have got it another home, on the same relay.
func (c *Client) checkIn(ctx context.Context, id *wallet.Identity) (*wallet.Identity, error) {
	answer, err := c.requestHome(ctx, discover.HomeRequest{Identity: id})
	unserved := err == nil && answer.Identity.Receipt == nil && c.councilIsLone()
	if id.Receipt != nil && (unserved || errors.Is(err, discover.ErrUnknown)) {
		if err = c.servers.Readmit(ctx, id); err == nil {
			answer, err = c.requestHome(ctx, discover.HomeRequest{Identity: id})
		}
	}
	if err != nil {
		return id, err
	}
	// A restored council may name a relay that has long been replaced. Only the receipt for the one that last worked is of use.
	if got, known := answer.Identity.Receipt, c.snapshot().Relays; got == nil || id.Receipt != nil && len(known) > 0 && got.Relay != known[0].Key {
		answer.Identity.Receipt = id.Receipt
	}
	c.update(func() {
		if c.wallet.Identity.Seed == id.Seed {
			c.wallet.Identity = c.wallet.Identity.Updated(answer.Identity)
		}
	})
	c.wg.Go(c.save)
	return answer.Identity, nil
}

// askStanding puts a question to the council. Before it takes an answer on which the client would pay, it shows its receipt.
func (c *Client) askStanding(ctx context.Context, q discover.Question) (discover.Standing, error) {
	s, err := c.servers.AskStanding(ctx, q)
	forsaken := errors.Is(err, discover.ErrUnknown) || err == nil && s.Prospect == message.NoneWillCome && !s.Left
	if !forsaken || q.Identity.Receipt == nil || !c.councilIsLone() {
		return s, err
	}
	id, failed := c.checkIn(ctx, q.Identity)
	if failed != nil || err == nil && id.Home == q.Identity.Home {
		return s, failed
	}
	q.Identity, q.Tickets = id, nil
	return c.servers.AskStanding(ctx, q)
}
