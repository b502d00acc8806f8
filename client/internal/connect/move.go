package connect

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/record"
)

// This file carries out what package ask/client asks of the council. Each of ask, move and
// settle runs in a goroutine of its own, and the rest are called with the lock held.

func (c *Client) ask(ctx context.Context, id machine.ID, q discover.Question) {
	s, err := c.askStanding(ctx, q)
	if c.cfg.OnStanding != nil {
		c.cfg.OnStanding(q.Identity, s)
	}
	if err != nil {
		c.found(q.Identity, s.Relays, false)
		c.update(func() { c.step(machine.Done{ID: id, Failure: failure(err)}) })
		return
	}
	c.update(func() {
		c.step(machine.Told{
			ID: id, Summary: s.Summary, HearsSTUN: c.hearsSTUN.Load(),
			Fact: s.Fact, Relays: saved.Remember(s.Relays), Sealed: slices.Contains(s.Sealed, s.Relay),
		})
	})
}

// offer notes that a voucher is about to be sent. The move does not wait for the disk: if the note is lost, members say that the identity has been left.
func (c *Client) offer(req discover.HomeRequest) {
	if key := req.Offer.Voucher.Key; req.Identity != nil && c.wallet.Offered != key {
		c.wallet.Offered = key
		c.wg.Go(c.save)
	}
}

// offered returns the spare that was sent in a move and may have been spent, or nil.
func (c *Client) offered() *wallet.Spare {
	w := c.wallet
	if i := slices.IndexFunc(w.Spares, func(s wallet.Spare) bool { return s.Voucher.Key == w.Offered }); i >= 0 && !w.Private {
		return &w.Spares[i]
	}
	return nil
}

// mayBeSpent returns the spares that a move may have spent. If one is known to have, that is any of them, or one that was never saved: the note may be lost or stale.
func (c *Client) mayBeSpent(left bool) []wallet.Spare {
	if spare := c.offered(); spare != nil && !left {
		return []wallet.Spare{*spare}
	} else if left {
		return slices.Concat(c.wallet.Spares, c.unrecordedSpares())
	}
	return nil
}

// move offers a voucher, once it is sure that none of some others has bought a home already.
func (c *Client) move(ctx context.Context, id machine.ID, req discover.HomeRequest, others []wallet.Spare) {
	found, err := c.findHome(ctx, req.Identity, others)
	if found {
		return
	}
	c.update(func() {
		err = cmp.Or(err, ctx.Err())
		if err != nil {
			c.step(machine.Done{ID: id, Failure: failure(err)})
		} else {
			c.offer(req)
		}
	})
	if err != nil {
		return
	}
	answer, err := c.requestHome(ctx, req)
	if errors.Is(err, discover.ErrUnknown) && req.Identity != nil {
		req.Identity, req.Tickets = nil, nil // The council has forgotten it, so the client joins as a newcomer.
		answer, err = c.requestHome(ctx, req)
	}
	c.update(func() {
		f := failure(err)
		if f != nil && f.Reason == string(discover.NoHome) {
			c.noteNoHome()
		}
		switch {
		case f == nil:
			c.moved(*req.Offer, answer)
			return
		case f.Refused:
			c.refused(*req.Offer)
			c.wg.Go(c.save)
			f.RetryAfter = 0
		case f.Unknown || errors.Is(err, discover.ErrRefused):
			c.setAside(*req.Offer)
		case f.Reason == string(discover.NoHome) && f.RetryAfter >= ladder.LongHint: // Another rung may have one.
			c.wallet.Climb.PutOff(c.servers.Epoch(), c.effortOf(*req.Offer))
			c.needsMoreEffort = true
		}
		c.step(machine.Done{ID: id, Failure: f})
	})
}

// findHome checks in as the identities that some spares would have bought, and adopts the first that has a home.
// That carries no voucher, so it spends none. Without an error, the council has said of each that it has none.
func (c *Client) findHome(ctx context.Context, from *wallet.Identity, spares []wallet.Spare) (found bool, unanswered error) {
	for _, spare := range spares {
		asked := time.Now()
		answer, err := c.servers.RequestHome(ctx, discover.HomeRequest{Identity: &wallet.Identity{Seed: spare.Seed}})
		if err != nil {
			if !errors.Is(err, discover.ErrUnknown) {
				unanswered = err
			}
			continue
		}
		if c.cfg.OnHomeRequest != nil {
			c.cfg.OnHomeRequest(discover.HomeRequest{Identity: from, Offer: &spare}, answer, nil, time.Since(asked))
		}
		c.update(func() { c.moved(spare, answer) })
		// A check-in brings no relays, and the gateways may be blocked by the time that they are needed.
		c.lookup(c.ctx, answer.Identity, func(relays []record.Relay) { c.found(answer.Identity, relays, false) })
		return true, nil
	}
	return false, unanswered
}

func (c *Client) settle(ctx context.Context, a machine.Settle, from *wallet.Identity, spares []wallet.Spare) {
	found, unanswered := c.findHome(ctx, from, spares)
	if found {
		return
	}
	c.update(func() {
		if a.Final && unanswered == nil && ctx.Err() == nil {
			c.wallet.Offered = record.Key{}
			c.wg.Go(c.save)
		}
		c.step(machine.Done{ID: a.ID, Failure: failure(unanswered)})
	})
}

// moved adopts a new identity, unless an earlier answer to the same voucher has done so.
func (c *Client) moved(spent wallet.Spare, answer discover.Answer) {
	w := c.wallet
	adopted := w.Identity != nil && w.Identity.Seed == spent.Seed
	if adopted || c.ctx.Err() != nil {
		return // The voucher gives the same home when it is next offered.
	}
	c.dropSpare(spent)
	if w.Puzzle != nil && w.Puzzle.Seed == spent.Seed {
		w.Puzzle = nil
	}
	w.Climb.Moved(c.servers.Epoch(), c.effortOf(spent))
	w.Identity, w.Offered, w.SpareDue, c.needsMoreEffort = answer.Identity, record.Key{}, c.nextSpareTime(), false
	c.refusedSince, c.tickets = time.Time{}, usedTickets{asked: host.Steady()}
	c.step(machine.Moved{Relays: saved.Remember(answer.Relays)})
}
