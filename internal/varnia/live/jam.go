package live

import (
	"context"
	"net"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/varnia/censor"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

const (
	// jammers is how many relays are jammed at a time, each by a process of its own.
	jammers = 3
	// jamFor is long enough for a portal to give a relay up, if it is going to.
	jamFor = 20 * time.Second
	// jamSources is how many addresses the connections come from.
	jamSources = 1000
)

// runJammer jams in turn the known relays of one portion. Relays are portioned among
// processes in the same way, so that no two that are jammed share a limit on open files.
func (c *country) runJammer(ctx context.Context, portion plan.Portion) error {
	var (
		turns  = map[*plan.Member]int{}
		opened int
		spent  time.Duration
	)
	for ok := c.sleepUntil(ctx, c.Scenario.Censor.Wake.Duration); ok; ok = c.sleepUntil(ctx, c.now()+100*time.Millisecond) {
		target := c.nextToJam(portion, turns)
		if target == nil {
			continue
		}
		turns[target]++
		began, addr := time.Now(), target.Addr.String()
		turn, cancel := context.WithTimeout(ctx, jamFor)
		// A border link would cost more than the relay spends, and add nothing.
		datagrams := c.takesDatagrams(target)
		opened += censor.Jam(turn, func(ctx context.Context, n int) (net.Conn, error) {
			from := &host.Host{Bind: c.CensorSource(n % jamSources)}
			if datagrams {
				return censor.Knock(ctx, from, addr)
			}
			return from.Dial(ctx, addr)
		})
		cancel()
		spent += time.Since(began)
	}
	if spent > 0 {
		c.note("A jammer opened %.0f connections a second, of the %d intended, at %d relays in turn.",
			float64(opened)/spent.Seconds(), censor.JamRate, len(turns))
	}
	return nil
}

// nextToJam returns the known, working relay that has had the fewest turns, or nil.
func (c *country) nextToJam(portion plan.Portion, turns map[*plan.Member]int) (next *plan.Member) {
	for _, m := range c.Members(scenario.Relay) {
		worthJamming := !m.Hostile && c.news.knows(m) && !c.unusable(m, c.now())
		_, local := c.Layout.Volunteer(m.Origin.Index)
		if worthJamming && portion.Has(local) && (next == nil || turns[m] < turns[next]) {
			next = m
		}
	}
	return next
}
