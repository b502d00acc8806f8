package connect

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
)

// offerChecks are how long after an offer has brought no home the client asks whether it was spent all the same.
// The first finds one whose answer was lost. The others come after members have ceased to accept a move, and a complaint.
var offerChecks = [...]time.Duration{5 * time.Second, 40 * time.Second, 3 * time.Minute}

// An openOffer is one that brought no home. It cannot be taken back, so it may yet be spent.
type openOffer struct {
	req        discover.HomeRequest
	ended, due time.Time       // when the request did, and when to ask next
	backoff    machine.Backoff // while the council does not answer
}

// noteOffer is called with the lock held, when a request has brought no home.
func (c *Client) noteOffer(req discover.HomeRequest) {
	if now := time.Now(); req.Offer != nil && req.Identity != nil {
		c.offers[req.Offer.Seed] = openOffer{req: req, ended: now, due: now.Add(offerChecks[0])}
	}
}

// followOffers takes the home that an offer has bought after the client had stopped waiting, since the council
// has then dropped the old identity. It asks only while the tunnel is up: a client that still needs to move offers again.
func (c *Client) followOffers() {
	for c.await(c.ctx, func() bool { return c.up() && len(c.offers) > 0 }) == nil {
		if o, ok := c.dueOffer(); ok {
			c.askAfter(o)
		} else {
			host.Sleep(c.ctx, time.Second)
		}
	}
}

// dueOffer forgets the offers that no longer matter, and returns one that it is time to ask about.
func (c *Client) dueOffer() (_ openOffer, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.offers, func(_ record.Seed, o openOffer) bool { return !c.matters(o) })
	for _, o := range c.offers {
		if !time.Now().Before(o.due) {
			return o, true
		}
	}
	return openOffer{}, false
}

// matters reports whether the client still has the voucher, and the identity that it would leave. The lock must be held.
func (c *Client) matters(o openOffer) bool {
	held := slices.ContainsFunc(c.wallet.Spares, func(s wallet.Spare) bool { return s.Seed == o.req.Offer.Seed })
	return held && c.wallet.Identity.Seed == o.req.Identity.Seed
}

// askAfter checks in as the identity that an offer would have bought. That carries no voucher, so it spends none.
func (c *Client) askAfter(o openOffer) {
	seed, asked := o.req.Offer.Seed, time.Now()
	answer, err := c.servers.RequestHome(c.ctx, discover.HomeRequest{Identity: &wallet.Identity{Seed: seed}})
	if err == nil && c.cfg.OnHomeRequest != nil {
		c.cfg.OnHomeRequest(o.req, answer, nil, time.Since(asked))
	}
	next := slices.IndexFunc(offerChecks[:], func(d time.Duration) bool { return o.ended.Add(d).After(asked) })
	c.update(func() {
		switch {
		case !c.matters(o):
		case err == nil:
			c.moved(*o.req.Offer, answer)
		case !c.offers[seed].ended.Equal(o.ended): // It has been offered again meanwhile.
		case !errors.Is(err, discover.ErrUnknown):
			o.due = time.Now().Add(offerChecks[0] + o.backoff.After(failure(err).RetryAfter, rand.Int64N))
			c.offers[seed] = o
		case next >= 0:
			o.due = o.ended.Add(offerChecks[next])
			c.offers[seed] = o
		default:
			delete(c.offers, seed)
		}
	})
	if err == nil { // A check-in brings no relays, and the gateways may be blocked by the time that they are needed.
		c.lookup(c.ctx, answer.Identity, func(relays []record.Relay) { c.found(answer.Identity, relays, false) })
	}
}
