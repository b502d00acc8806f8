package live

import (
	"context"
	"encoding/base64"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/varnia/censor"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
	"example.com/hopscotch/internal/varnia/scribe"
)

// A packedRelay is one of the relays in this process.
type packedRelay struct {
	*plan.Member
	clients atomic.Int64
}

func (c *country) runRelays(ctx context.Context, portion plan.Portion) error {
	var (
		eye    *censor.Eye
		relays []*packedRelay
		lives  sync.WaitGroup
	)
	for _, m := range c.local(scenario.Relay) {
		_, local := c.Layout.Volunteer(m.Origin.Index)
		if !m.Fake && portion.Has(local) {
			relays = append(relays, &packedRelay{Member: m})
		}
	}
	if carried := c.carried() / portion.Of; c.Layout.Shared() && carried > carriedPerPart/2 {
		_, each := c.claims()
		lives.Go(func() { claimMemory(carried * each) })
	}
	first, spread := c.foundersArrive()
	for i, r := range relays {
		if r.Hostile && eye == nil {
			eye = c.newEye()
			defer eye.Close()
		}
		cfg := c.relayConfig(r, eye)
		lives.Go(func() {
			if c.sleepUntil(ctx, first+spread*time.Duration(i)/time.Duration(len(relays))) {
				c.live(ctx, r.Member, &routine{dir: cfg.Dir, run: func(ctx context.Context) error { return runRelay(ctx, cfg) }})
			}
		})
	}
	lives.Wait()
	c.logBusiest(relays)
	return nil
}

// carried returns about how many online clients this machine's relays carry.
func (c *country) carried() int {
	online := c.Scenario.Demand.Online * float64(c.Scenario.Population.Clients)
	if c.Layout.Inland == 0 && c.Layout.Shares != nil {
		return int(online * c.Layout.ShareOf(c.Machine))
	}
	return int(online) / c.Layout.Volunteers().Count
}

// foundersArrive returns when this machine's first relay starts, once portals are there, and over how long the rest do.
// Volunteers share no processor, so they must not come so fast as to fill this one: their retries would keep it full.
func (c *country) foundersArrive() (first, spread time.Duration) {
	const longest, each = 80 * time.Second, 60 * time.Millisecond // A portal gives a founder a minute.
	span := min(c.Warmup-onlineLead(c.Scenario, c.Layout, c.SlowMotion), longest)
	if spread = span / 4; c.Layout.Shared() {
		spread = min(max(spread, time.Duration(len(c.local(scenario.Relay)))*each), span*3/8)
	}
	return c.councilLoaded() + span/2 - spread, spread
}

func (c *country) relayConfig(r *packedRelay, eye *censor.Eye) relay.Config {
	cfg := relay.Config{
		Seed: c.SeedOf(r.Member), Enroller: c.PortalOf(r.Member).Addr.String(), PartTime: r.PartTime,
		Link:    uplink.Link{Network: c.Network.ID(), Operator: c.Operator().Signer().Key()},
		Carrier: c.CarrierOf(r.Member), Listen: r.Addr.String(), Advertise: r.Addr, Host: c.behindRouter(r.Member, c.hostOf(r.Member)), Log: packedLog(r.Member),
	}
	// Thousands of relays that sync their notes would hold up the nodes' one disk.
	if r.Origin != r.Member || slices.ContainsFunc(r.Faults, needsDisk) {
		cfg.Dir = c.dirOf(r.Member)
	}
	portals, own := c.Members(scenario.Portal), c.PortalOf(r.Member).Index
	for i := range min(len(portals), uplink.MaxEnrollers) {
		cfg.Link.Enrollers = append(cfg.Link.Enrollers, portals[(own+i)%len(portals)].Addr.String())
	}
	logWrite, carry := scribe.Relay(c.history, who(r.Member)), func(conn net.Conn) net.Conn { return conn }
	if r.Hostile && !r.Fake {
		cfg.Host = eye.Tap(who(r.Member), cfg.Host)
		behaviours, wake := c.Scenario.Censor.RelayBehaviours, c.at(c.Scenario.Censor.Wake.Duration)
		overhear := eye.Overhear(who(r.Member))
		cfg.Hooks.Portal = overhear
		if slices.Contains(behaviours, scenario.Deaf) {
			cfg.Hooks.Portal = func(conn net.Conn) net.Conn { return censor.Deafen(overhear(conn), wake) }
		}
		carry = eye.Carry(who(r.Member), behaviours, wake)
	}
	spared := func(net.Conn) bool { return r.Filler }
	if r.Hostile && !r.Filler && c.carriesProbes() {
		spared = c.isProbe()
	}
	cfg.Hooks.Client = func(conn net.Conn) net.Conn {
		r.clients.Add(1)
		if spared(conn) {
			return conn
		}
		return carry(conn)
	}
	cfg.Hooks.Write = func(w relay.Write) {
		if logWrite(w); r.Hostile && slices.Contains(c.Scenario.Censor.Behaviours, scenario.Inject) {
			c.news.add(item{Addr: r.Addr, Loot: base64.StdEncoding.EncodeToString(w.Registration)}, false)
		}
	}
	if cfg.Carrier == kinds.TLS && c.Scenario.Censor.Uses(scenario.Scan) {
		cfg.Hooks.Recognised = func(peer net.Addr) {
			c.history.Log(history.Recognised{At: time.Now(), Addr: r.Addr, From: peer.String()})
		}
	}
	cfg.Hooks.Status = scribe.Status(c.history, who(r.Member))
	return cfg
}

func needsDisk(f plan.Fault) bool {
	return f.Kind == scenario.DiskFull || f.Kind == scenario.Readdress || (f.Stops() && f.Until != plan.Never)
}

func (c *country) logBusiest(relays []*packedRelay) {
	var (
		load history.Load
		all  int64
	)
	for _, r := range relays {
		n := r.clients.Load()
		if all += n + 1; n >= load.Requests {
			load = history.Load{Who: who(r.Member), Requests: n}
		}
	}
	if len(relays) > 0 {
		cpu, peak := usage()
		load.CPU, load.PeakRSS = cpu/time.Duration(all)*time.Duration(load.Requests+1), peak/int64(len(relays))
		c.history.Log(load)
	}
}
