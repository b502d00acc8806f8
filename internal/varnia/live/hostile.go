package live

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/lifeline"
	"example.com/hopscotch/internal/node"
	"example.com/hopscotch/internal/varnia/censor"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/hostile"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

// hostileServers lists the censor's nodes, gateways and lifelines on this machine.
func (c *country) hostileServers() []*plan.Member {
	all := slices.Concat(c.local(scenario.Node), c.local(scenario.Gateway), c.local(scenario.Lifeline))
	return slices.DeleteFunc(all, func(m *plan.Member) bool { return !m.Hostile })
}

func (c *country) runHostile(ctx context.Context, _ plan.Portion) error {
	eye := c.newEye()
	defer eye.Close()
	var lives sync.WaitGroup
	for _, m := range c.hostileServers() {
		lives.Go(func() {
			c.live(ctx, m, &routine{dir: c.dirOf(m), run: func(ctx context.Context) error { return c.runHostileServer(ctx, m, eye) }})
		})
	}
	lives.Wait()
	return nil
}

func (c *country) runHostileServer(ctx context.Context, m *plan.Member, eye *censor.Eye) error {
	conduct := hostile.Conduct{
		Behaviours: c.Scenario.Censor.Behaviours, Wake: c.at(c.Scenario.Censor.Wake.Duration),
		Seed: c.Rand("conduct of "+string(m.Role), m.Index).Int64(),
		Loot: c.news.registrations,
		Saw:  func(plaintext []byte) { eye.Saw(who(m), plaintext) },
	}
	if m.Flood {
		conduct.Behaviours = []scenario.Behaviour{scenario.Mistime}
	}
	dir, seed, tapped, log := c.dirOf(m), c.SeedOf(m), eye.Tap(who(m), c.hostOf(m)), packedLog(m)
	switch m.Role {
	case scenario.Lifeline:
		return hostile.RunLifeline(ctx, lifeline.Config{
			Dir: dir, Seed: seed, Network: c.Network, Host: tapped, Log: log, Listen: m.Addr.String(), PortalListen: m.Inner.String(),
		}, conduct)
	case scenario.Gateway:
		return hostile.RunGateway(ctx, gateway.Config{Dir: dir, Seed: seed, Network: c.Network, Host: tapped, Log: log, Listen: m.Addr.String()}, conduct)
	}
	return hostile.RunNode(ctx, node.Config{Dir: dir, Seed: seed, Network: c.Network, Host: tapped, Log: log, Listen: m.Addr.String()}, conduct)
}

// censorHost dials from the nth of the censor's addresses. The censor is subject
// to no block and no delay, but a member that is cut off is cut off from it too.
func (c *country) censorHost(n int) *host.Host {
	return dialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
		to, err := c.destination(addr)
		if err != nil {
			return nil, err
		}
		from := &host.Host{Bind: c.CensorSource(n)}
		if !from.Bind.IsValid() {
			from.DialUDPFunc = dialFromCensorPort
		}
		return dialOver(ctx, c.bareLink(to), from, network, addr)
	}).host()
}

// The censor's ports lie above the members' and below those that systems choose.
const firstCensorPort, censorPorts = 16384, 8192

// dialFromCensorPort is for a censor that shares the clients' address. On a port that
// a client has just left, what a relay still sends there would look like an answer.
func dialFromCensorPort(ctx context.Context, addr string) (conn net.Conn, err error) {
	for range 16 {
		from := net.Dialer{LocalAddr: &net.UDPAddr{Port: firstCensorPort + rand.IntN(censorPorts)}}
		if conn, err = from.DialContext(ctx, "udp", addr); err == nil {
			break
		}
	}
	return conn, err
}

func (c *country) runCensor(ctx context.Context, _ plan.Portion) error {
	wallets := make([]*clienttest.Wallet, censor.Founders(c.Scenario))
	for i := range wallets {
		var err error
		if wallets[i], err = c.Wallet(c.Scenario.Population.Clients+i, 0); err != nil {
			return err
		}
	}
	eye := c.newEye()
	defer eye.Close()
	censor.Run(ctx, censor.Config{
		Scenario: c.Scenario, Start: c.Start, Network: c.Network, Host: c.censorHost(0), Eye: eye, History: c.history,
		Source: c.censorHost, Fillers: c.fillers(), Sink: c.sink(),
		Wallet: func(i int) *clienttest.Wallet { return wallets[i] },
		Silence: func(relay netip.AddrPort, d time.Duration) {
			f := plan.Fault{Kind: scenario.Partition, From: c.now(), Until: c.now() + d}
			if m := c.At(relay); m != nil && !m.Hostile {
				c.news.add(item{Addr: relay, At: f.From, Until: f.Until}, false)
				logged := c.fault(f)
				logged.Who, logged.Routine = []history.Member{who(m)}, true
				c.history.Log(logged)
			}
		},
	})
	return nil
}
