package connect

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/tunnel"
)

// Examine tries each step towards getting online, and reports on it. It spends and saves nothing. It
// returns whether a relay works or, for a client that has none yet, whether it could ask for one.
func Examine(ctx context.Context, cfg Config, report func(discover.Finding)) (ok bool, err error) {
	c, err := New(cfg)
	if err != nil {
		return false, err
	}
	defer c.Close()
	step := func(name string, works bool, fault string) bool {
		if works {
			fault = ""
		}
		report(discover.Finding{Step: name, Fault: fault})
		return works
	}
	if c.servers != nil {
		ok = c.servers.Examine(ctx, report)
	} else if ok = discover.ExamineLink(ctx, c.discovery(nil), *cfg.Link, report); ok || cfg.Private != nil {
		servers, err := c.fetchNetwork(ctx)
		c.update(func() { c.servers = servers })
		step("the link", err == nil, "nothing that it names has given the network's description")
	}
	if c.servers == nil {
		return false, nil
	}
	ok = ok && step("the council", c.servers.ConfirmRoster(ctx), string(discover.NoCouncil))
	c.update(c.rememberPrivateRelay)
	for i, relay := range c.snapshot().Relays {
		fault := c.examineRelay(ctx, relay)
		if ok = step(fmt.Sprintf("relay %d, on %v", i+1, kinds.Kind(relay.Contact.Carrier)), fault == "", fault); ok {
			break
		}
	}
	return ok, nil
}

func (c *Client) examineRelay(ctx context.Context, relay wallet.Relay) (fault string) {
	ctx, cancel := context.WithTimeout(ctx, discover.ExamineFor)
	defer cancel()
	var reached atomic.Int32
	conn, err := c.dialRelay(ctx, relay, 1, freezeGuess{}, func(stage tunnel.Stage) { reached.Store(max(reached.Load(), int32(stage))) })
	switch stage := tunnel.Stage(reached.Load()); {
	case err == nil:
		conn.Close()
		return ""
	case errors.Is(err, carrier.ErrNoSocket):
		return "it needs UDP, which this machine's proxy does not pass"
	case errors.As(err, new(*tunnel.FullError)):
		return "it has no room at the moment"
	case stage == tunnel.ReachedNothing:
		return "nothing answers at its address, so it is blocked or switched off"
	case stage == tunnel.ReachedAddress:
		return "connections are cut as they begin, so this line may block its kind of traffic"
	}
	return "it answers, but the portal behind it does not"
}
