package discover

import (
	"context"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// Bootstrap is New for a network of which only the link is known. It fetches the rosters.
// That is all that the link's gateways are asked, unless the newest roster lists them.
func Bootstrap(ctx context.Context, cfg Config, link record.Link) (*Client, error) {
	c, joined := &Client{clock: cfg.Clock}, false
	c.gateways = NewGateways(line.NewMeter(cfg.Host.Dial), cfg.Tunnel, func() []record.Gateway {
		if joined {
			return c.network.Roster().Gateways
		}
		return link.Gateways
	})
	err := c.gateways.post(ctx, &message.AskUpdate{}, timing{}, func(x *try) (err error) {
		var b message.Update
		if err = x.reply.Decode(&b); err == nil {
			c.network, err = record.NamedNetwork(link.Network, b.Rosters)
		}
		return err
	})
	if err != nil {
		c.Close()
		return nil, err
	}
	c.UpdateRosters(ctx) // a long chain takes more than one request
	joined = true
	return c, nil
}

// update asks one of g's gateways for new rosters, and for any headers that ask names.
// It tries other gateways until accept takes an answer.
func (c *Client) update(ctx context.Context, g *Gateways, ask message.AskUpdate, accept func(*message.Update) error) error {
	ask.Roster = c.network.Roster().Version + 1
	return g.post(ctx, &ask, timing{}, func(x *try) error {
		var b message.Update
		if err := x.reply.Decode(&b); err != nil {
			return err
		}
		if err := c.network.Extend(b.Rosters...); err != nil {
			return err
		}
		return accept(&b)
	})
}

// extend asks g's gateways for new rosters, until one has any. It reports whether
// one had, and whether any answered.
func (c *Client) extend(ctx context.Context, g *Gateways) (grew, answered bool) {
	have := c.network.Roster().Version
	err := c.update(ctx, g, message.AskUpdate{}, func(*message.Update) error {
		answered = true
		if c.network.Roster().Version == have {
			return errLacking
		}
		return nil
	})
	return err == nil, answered
}

// UpdateRosters tries to fetch new rosters, if a gateway or the council has said that there are any.
func (c *Client) UpdateRosters(ctx context.Context) {
	for c.behind() || c.gateways.rumour.Load().roster > c.network.Roster().Version {
		if grew, _ := c.extend(ctx, c.gateways); !grew {
			return
		}
	}
}

// behind reports whether the council has a roster that the client has not been shown.
func (c *Client) behind() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newest > c.network.Roster().Version
}

// A LinkFault is what is wrong with the link that a client was given. Either way
// the client does without the gateway in question.
type LinkFault string

const (
	LinkStale    LinkFault = "stale"    // it names a gateway that the council has removed
	LinkUnsigned LinkFault = "unsigned" // it names one that no roster known to the client has listed
)

// WatchLink reports what is wrong with a link, or "" if nothing is, as often as it learns
// more. It returns once that is settled, or ctx ends.
//
// A gateway that no roster lists is either newer than the client's rosters, or a forger's.
// The council can say which, since its replies name the newest roster. If the listed
// gateways do not bring its word and that roster, the unlisted one is asked for rosters,
// and for nothing else. That shows it the client's address, but a fresh link is how
// someone whose gateways are all blocked gets back in.
func (c *Client) WatchLink(ctx context.Context, link record.Link, report func(LinkFault)) {
	for ctx.Err() == nil {
		patience := line.Patience(c.Line().RTT())
		_, unlisted := c.judge(link)
		if len(unlisted) == 0 || c.confirmRoster(ctx, patience) {
			fault, _ := c.judge(link)
			report(fault)
			return
		}
		g := NewGateways(c.Line(), c.gateways.tunnel, func() []record.Gateway { return unlisted })
		grew, answered := c.extend(ctx, g)
		g.Close()
		if fault, _ := c.judge(link); answered {
			report(fault)
		}
		if !grew {
			host.Sleep(ctx, patience)
		}
	}
}

// confirmRoster reports whether the council confirms, in time, that the client has its newest roster.
func (c *Client) confirmRoster(ctx context.Context, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for ok := true; ok; ok = host.Sleep(ctx, time.Second) {
		if c.askTime(ctx) && !c.behind() {
			return true
		}
	}
	return false
}

// judge also returns the link's gateways that no roster has listed.
func (c *Client) judge(link record.Link) (fault LinkFault, unlisted []record.Gateway) {
	for _, g := range link.Gateways {
		switch now, ever := c.network.Listed(g); {
		case !ever:
			fault, unlisted = LinkUnsigned, append(unlisted, g)
		case !now && fault == "":
			fault = LinkStale
		}
	}
	return fault, unlisted
}
