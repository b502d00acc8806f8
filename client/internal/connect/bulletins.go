package connect

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/bulletin"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/schedule"
	"example.com/hopscotch/internal/tunnel"
)

const (
	// A client reads its portal's bulletins at random intervals, so that they are no fingerprint.
	minBulletinGap, maxBulletinGap = 25 * time.Second, 45 * time.Second
	// privateFirst is how long a private link's relay has to answer, before a gateway is shown the client's address.
	privateFirst = 5 * time.Second
)

// followBulletins keeps the rosters and fronts up to date while there is a relay. It neither wakes a dormant client nor keeps one awake.
func (c *Client) followBulletins() {
	var reader bulletin.Reader
	const settle = 5 * time.Second // lets the user's own first requests go ahead
	for c.await(c.ctx, c.onRelay) == nil && host.Sleep(c.ctx, settle+rand.N(maxBulletinGap-minBulletinGap)) {
		if changed, _ := reader.CatchUp(c.servers.Network(), bulletinsAt(c.ctx, c.tunnel)); changed { // After a failure it asks again.
			c.tunnel.Forget(c.servers.Network().Removed)
			c.save()
		}
		host.Sleep(c.ctx, minBulletinGap-settle)
	}
}

func bulletinsAt(ctx context.Context, t *tunnel.Client) bulletin.Source {
	return func(name string) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, maxBulletinGap)
		defer cancel()
		return t.Bulletin(ctx, name, bulletin.MaxSize)
	}
}

// fetchNetwork asks the link's gateways. If the link names a private relay it asks that first, and goes on asking it meanwhile.
func (c *Client) fetchNetwork(ctx context.Context) (servers *discover.Client, err error) {
	if c.cfg.Private == nil || c.cfg.Private.Relay == nil {
		return discover.Bootstrap(ctx, c.discovery(nil), *c.cfg.Link)
	}
	fetched := c.askPrivateRelay(ctx, func(ctx context.Context) bool {
		servers, err = discover.Bootstrap(ctx, c.discovery(nil), *c.cfg.Link)
		return err == nil
	})
	if err != nil && fetched != nil {
		return discover.New(c.discovery(fetched)), nil
	}
	return servers, err
}

// askPrivateRelay returns the network as a private link's relay gives it, or nil. After
// privateFirst it also calls instead, and gives up early if that succeeds.
func (c *Client) askPrivateRelay(ctx context.Context, instead func(context.Context) bool) *record.Network {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var fetched atomic.Pointer[record.Network]
	var attempts sync.WaitGroup
	for i := range 2 * carrier.Timestamps { // A relay ignores a wrong timestamp, and at first any.
		attempts.Go(func() {
			if host.Sleep(ctx, time.Duration(i)*privateFirst/carrier.Timestamps) {
				if network, err := c.fetchPrivately(ctx, i+1); err == nil {
					fetched.Store(network)
					cancel()
				}
			}
		})
	}
	host.Sleep(ctx, privateFirst)
	if instead(ctx) {
		cancel()
	}
	attempts.Wait()
	return fetched.Load()
}

// learnPrivateOperator fetches new rosters, if a private link names an operator that the saved ones have never listed.
// It goes on for as long as neither that relay nor any gateway can be reached.
func (c *Client) learnPrivateOperator() {
	link, network := c.cfg.Private, c.servers.Network()
	for link != nil && link.Relay != nil && !c.isOperator(link.Relay.Operator) && !network.Removed(link.Relay.Operator) {
		if fetched := c.askPrivateRelay(c.presentNetwork(), c.servers.ConfirmRoster); fetched != nil {
			_ = network.Extend(fetched.Rosters(0)...) // or else the relay is not used
			network.AddFronts(fetched.Fronts()...)
			network.AddCountersigned(fetched.Countersigned())
			return
		}
		if c.experience.Obstacle() == schedule.NoFault || !host.Sleep(c.ctx, privateFirst) {
			return
		}
	}
}

// settlePrivateOperator is for a link that names another operator than the wallet has for its relay. Either
// may be the older. So while the wallet's is dialled as usual, it tries the link's, until either answers.
func (c *Client) settlePrivateOperator() {
	link, known := c.cfg.Private, c.snapshot().Relays
	if link == nil || link.Relay == nil || !c.isOperator(link.Relay.Operator) {
		return
	}
	i := slices.IndexFunc(known, func(r wallet.Relay) bool { return r.Key == link.Relay.Key && r.Operator != link.Relay.Operator })
	if i < 0 {
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	c.wg.Go(func() {
		defer cancel()
		c.await(ctx, c.onRelay)
	})
	for pause := time.Duration(0); host.Sleep(ctx, pause); pause = min(pause+privateFirst, time.Minute) {
		if c.askPrivateRelay(ctx, func(context.Context) bool { return false }) != nil {
			c.outdated.Store(&known[i])
			return
		}
	}
}

// operatorOf returns the one that a relay leads to.
func (c *Client) operatorOf(relay wallet.Relay) record.Key {
	if old := c.outdated.Load(); old != nil && old.Key == relay.Key && old.Operator == relay.Operator {
		return c.cfg.Private.Relay.Operator
	}
	return relay.Operator
}

func (c *Client) isOperator(key record.Key) bool {
	return slices.ContainsFunc(c.servers.Network().Roster().Portals, func(p record.Portal) bool { return p.Operator == key })
}

// fetchPrivately gets the network through the relay that a private link names, with no gateway. Attempts count from 1.
func (c *Client) fetchPrivately(ctx context.Context, attempt int) (*record.Network, error) {
	link := c.cfg.Private
	dialing, cancel := context.WithTimeout(ctx, 2*privateFirst)
	defer cancel()
	dialer := carrier.Dialer{Sockets: c.cfg.Host.Sockets(), Now: c.clock.Now, Span: c.clock.Span, Attempt: attempt}
	conn, err := tunnel.Dial(dialing, dialer, tunnel.RouteTo(link.Relay.Contact, link.Relay.Operator), nil)
	if err != nil {
		return nil, err
	}
	t := tunnel.Over(conn)
	defer t.Close()
	return bulletin.Fetch(link.Network, bulletinsAt(ctx, t))
}

// rememberPrivateRelay takes a private link's word for its relay. The link may be
// forged, so the relay must lead to one of the network's operators. The lock must be held.
func (c *Client) rememberPrivateRelay() {
	if link := c.cfg.Private; link != nil && link.Relay != nil && c.isOperator(link.Relay.Operator) {
		c.wallet.AddRelay(*link.Relay)
	}
}
