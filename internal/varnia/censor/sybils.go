package censor

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

// Config is what the censor's clients have to work with.
type Config struct {
	Scenario *scenario.Scenario
	Start    time.Time // the scenario's time zero
	Network  *record.Network
	// Host reaches the outside past every block.
	Host    *host.Host
	Eye     *Eye
	History *history.Writer

	// Source is like Host, but dials from the nth of the censor's addresses.
	Source func(n int) *host.Host
	// Fillers are the relays that it enrols for fill_portal, and Sink is a server
	// of its own that holds connections open.
	Fillers []clienttest.Relay
	Sink    netip.AddrPort

	// Wallet returns the state of one of the first Founders(Scenario) Sybils.
	Wallet func(i int) *clienttest.Wallet
	// Silence knocks a relay offline for a time. It is for knock_out, and must not block.
	Silence func(relay netip.AddrPort, d time.Duration)
}

// Founders is how many of the censor's puzzles are identities at time zero.
func Founders(s *scenario.Scenario) int {
	if s.Censor.Uses(scenario.Ride) {
		return s.Censor.Identities - s.Censor.Identities*3/5
	}
	return s.Censor.Identities
}

const (
	// roundsPerSecond bounds the Sybils' work together, so that they run on about a core.
	roundsPerSecond = 25
)

// A campaign is all the censor's clients, and what they know in common.
type campaign struct {
	Config
	ctx      context.Context
	wg       sync.WaitGroup
	clock    *host.Clock
	entries  []entry
	anywhere *clienttest.Gateways
	filler   *filler

	mu     sync.Mutex
	relays map[netip.AddrPort]bool
	sybils []*sybil
}

// An entry is one gateway, with no other to fall back on.
type entry struct {
	*gatewayhttp.Client
	only *clienttest.Gateways
}

// Run runs the Sybils from the scenario's time zero until ctx ends. The strategies
// that need the border or the nodes, follow, cluster and rejoin, are its caller's.
func Run(ctx context.Context, cfg Config) {
	c := &campaign{
		Config: cfg, ctx: ctx, clock: cfg.Host.NewClock(), filler: newFiller(),
		anywhere: clienttest.NewGateways(cfg.Host, cfg.Network.Roster().Gateways...), relays: map[netip.AddrPort]bool{},
	}
	defer c.anywhere.Close()
	for _, g := range cfg.Network.Roster().Gateways {
		e := entry{gatewayhttp.New(g, cfg.Host.Dial), clienttest.NewGateways(cfg.Host, g)}
		defer e.Close()
		defer e.only.Close()
		c.entries = append(c.entries, e)
	}
	if !c.sleepUntil(cfg.Start) {
		return
	}
	// All tell what they know before any sets to work, or a wave could find a busy censor with only some of that.
	for i := range Founders(cfg.Scenario) {
		w := cfg.Wallet(i)
		s := c.enlist(w.Identity)
		for _, relay := range w.Relays {
			s.learn(relay)
		}
	}
	for _, s := range c.sybils { // Nothing else enlists yet.
		c.wg.Go(s.run)
	}
	if cfg.Scenario.Censor.Uses(scenario.FillPortal) {
		c.wg.Go(c.noteFilling)
	}
	for _, relay := range cfg.Fillers {
		c.wg.Go(func() { c.fill(relay, 4*loadedSessions, sessionStreams) })
	}
	c.wg.Go(c.buyDaily)
	c.wg.Go(c.ride)
	c.wg.Wait()
}

func (c *campaign) wake() time.Time { return c.Start.Add(c.Scenario.Censor.Wake.Duration) }

// uses reports whether a strategy is in force now.
func (c *campaign) uses(s scenario.Strategy) bool {
	return c.Scenario.Censor.Uses(s) && !time.Now().Before(c.wake())
}

// begin is when the Sybils start to use what they have.
func (c *campaign) begin() time.Time {
	if c.Scenario.Censor.Uses(scenario.Stockpile) {
		return c.wake()
	}
	return c.Start
}

func (c *campaign) sleepUntil(t time.Time) bool {
	timer := time.NewTimer(time.Until(t))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-c.ctx.Done():
	}
	return c.ctx.Err() == nil
}

func (c *campaign) sleep(d time.Duration) bool { return c.sleepUntil(time.Now().Add(d)) }

// period is the mean time between one Sybil's rounds.
func (c *campaign) period() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(min(c.Network.Params().Lease/4, 30*time.Second), time.Duration(len(c.sybils))*time.Second/roundsPerSecond)
}

// anySybil returns one of the censor's identities, or nil.
func (c *campaign) anySybil() *clienttest.Identity {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.sybils) == 0 {
		return nil
	}
	return c.sybils[rand.IntN(len(c.sybils))].id
}

// exploit sets every strategy that works on a known relay to work on it, once.
func (c *campaign) exploit(by history.Member, relay clienttest.Relay) {
	addr := relay.Contact.Addr
	c.mu.Lock()
	fresh := !c.relays[addr]
	c.relays[addr] = true
	c.mu.Unlock()
	if !fresh {
		return
	}
	if c.Scenario.Censor.Uses(scenario.FillPortal) {
		c.wg.Go(func() { c.fillKnown(relay) })
	}
	c.wg.Go(func() {
		if c.sleepUntil(c.wake()) && c.uses(scenario.Probe) {
			c.probe(by, relay)
		}
		// The relay is let up in between, so that the home is tested with it back as well.
		for c.uses(scenario.KnockOut) && c.ctx.Err() == nil {
			length := c.Scenario.Censor.KnockFor.Duration
			c.Silence(addr, length)
			c.sleep(length + length/4)
		}
	})
}
