package live

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/hostile"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A flood is the part of a junk_flood that is aimed at one role.
type flood struct {
	role        scenario.Role
	targets     []*plan.Member
	from, until time.Duration
	messages    int
	strike      int // its place in the plan
}

func (c *country) floods() (all []flood) {
	for n, s := range c.Strikes {
		if s.Kind != scenario.JunkFlood {
			continue
		}
		for _, role := range scenario.Servers.Each() {
			targets := slices.DeleteFunc(slices.Clone(s.Who), func(m *plan.Member) bool { return m.Role != role })
			if len(targets) > 0 {
				all = append(all, flood{role, targets, s.From, s.Until, s.Messages * len(targets) / len(s.Who), n})
			}
		}
	}
	return all
}

// floodSenders returns how many processes this machine runs for the floods at their
// height. The machines that have clients send equal shares, which leaves the
// processors of the large ones to the servers that are flooded.
func (c *country) floodSenders() int {
	if !c.Layout.Towns().Has(c.Machine) {
		return 0
	}
	floods, most := c.floods(), 0
	for _, begun := range floods {
		rate := 0.0
		for _, f := range floods {
			if f.from <= begun.from && begun.from <= f.until {
				rate += float64(f.messages) / max(f.until-f.from, time.Second).Seconds()
			}
		}
		most = max(most, hostile.Senders(rate/float64(c.Layout.Towns().Count)))
	}
	return min(most, maxFloodParts)
}

// floodPortion places one of this machine's senders among those of all machines.
func (c *country) floodPortion(here plan.Portion) plan.Portion {
	machines := c.Layout.Towns().Count
	return plan.Portion{Index: here.Index*machines + c.Machine - c.Layout.Towns().First, Of: here.Of * machines}
}

func (c *country) runFloods(ctx context.Context, here plan.Portion) error {
	portion := c.floodPortion(here)
	var senders sync.WaitGroup
	for _, f := range c.floods() {
		cfg := hostile.FloodConfig{
			Role: f.role, Network: c.Network, Start: c.at(f.from), Lasts: f.until - f.from, Count: portion.Count(f.messages),
			Seed: int64(f.strike*portion.Of + portion.Index), Senders: portion.Of, Datagrams: map[string]bool{},
		}
		for _, m := range f.targets {
			cfg.Targets = append(cfg.Targets, m.Addr.String())
			cfg.Datagrams[m.Addr.String()] = c.takesDatagrams(m)
		}
		cfg.Dial = func(ctx context.Context, source int, addr string) (net.Conn, error) {
			if cfg.Datagrams[addr] {
				return c.censorHost(source).Sockets().DialUDP(ctx, addr)
			}
			return c.censorHost(source).Dial(ctx, addr)
		}
		senders.Go(func() {
			r := hostile.Flood(ctx, cfg)
			c.history.Log(history.Flooded{
				Role: f.role, At: f.from, Sent: r.Sent - r.Late, Skipped: r.Skipped + r.Late,
				Served: r.Served, Refused: r.Refused, Hinted: r.Hinted, Unanswered: r.Unanswered,
			})
		})
	}
	senders.Wait()
	return nil
}
