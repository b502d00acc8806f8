package live

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/hopscotch/internal/varnia/border"
	"example.com/hopscotch/internal/varnia/censor"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/profile"
	"example.com/hopscotch/internal/varnia/scenario"
)

// The kinds of process that varnia runs beside the servers.
const (
	vouchersPart = "vouchers"
	proxyPart    = "proxy"
	relaysPart   = "relays"
	clientsPart  = "clients"
	hostilePart  = "hostile"
	censorPart   = "censor"
	floodPart    = "flood"
	fakesPart    = "fakes"
	jamPart      = "jam"
	scanPart     = "scan"
)

// How much one part takes on, so that it stays well within 20,000 open files.
const (
	proxiedPerPart = 4000
	relaysPerPart  = 500
	carriedPerPart = 2500 // online clients, by one part's relays
	clientsPerPart = 25_000
	// A crowd that nobody helps stays open and keeps trying, all of it at once. A
	// part has only a few processors, however many the machine has idle.
	crowdPerPart   = 750
	maxClientParts = 8
	onlinePerPart  = 1000 // a third of whom may be cut off at one moment
	maxFloodParts  = 16
)

// RunPart is the whole of one of the processes that Run starts.
func RunPart(ctx context.Context, args []string) error {
	if len(args) != 3 {
		return errors.New("this command is only for varnia itself to run")
	}
	state, kind := args[0], args[1]
	run := map[string]func(*country, context.Context, plan.Portion) error{
		vouchersPart: (*country).runJamVouchers,
		proxyPart:    (*country).runProxy, relaysPart: (*country).runRelays, clientsPart: (*country).runClients,
		hostilePart: (*country).runHostile, censorPart: (*country).runCensor, floodPart: (*country).runFloods,
		fakesPart: (*country).runFakes, jamPart: (*country).runJammer, scanPart: (*country).runScanner,
	}[kind]
	index, err := strconv.Atoi(args[2])
	if err != nil || run == nil {
		return fmt.Errorf("there is no part %q", args[1:])
	}
	c, err := enterCountry(state, kind+"-"+args[2])
	if err != nil {
		return err
	}
	go profile.Obey()
	listener := newCrew(context.WithoutCancel(ctx))
	if kind == clientsPart {
		listener.Go(func() { c.stalls.Watch(listener.ctx) })
	}
	if kind == clientsPart || kind == relaysPart {
		listener.Go(func() { c.collectBeforeWave(listener.ctx) })
	}
	if c.needsNews(kind) {
		listener.Go(func() {
			if !c.news.follow(listener.ctx) {
				c.void("A process never reached the censor's news, so it blocked nothing.")
			}
		})
	}
	ctx, c.abandon = context.WithCancelCause(ctx)
	c.replayer = c.newReplayer(ctx)
	err = run(c, ctx, plan.Portion{Index: index, Of: c.parts(kind)})
	if cause := context.Cause(ctx); errors.Is(cause, errCannotRun) {
		err = cause
	}
	c.replayer.stop()
	listener.stop()
	return errors.Join(err, c.history.Close())
}

// parts returns how many processes of a kind this machine runs.
func (c *country) parts(kind string) int {
	s, count := c.Scenario, func(yes bool) int {
		if yes {
			return 1
		}
		return 0
	}
	switch kind {
	case proxyPart:
		filled := count(s.Censor.Uses(scenario.FillPortal)) * len(c.local(scenario.Portal))
		return 1 + c.proxied()/proxiedPerPart + filled*proxiesPerFilledPortal
	case relaysPart:
		needed := (len(c.local(scenario.Relay)) - len(c.fakes()) + relaysPerPart - 1) / relaysPerPart
		if needed > 0 {
			needed = max(needed, c.carried()/carriedPerPart)
		}
		if s.Censor.Uses(scenario.JamRelays) {
			return (needed + jammers - 1) / jammers * jammers
		}
		return needed
	case jamPart:
		return count(c.Machine == 0 && s.Censor.Uses(scenario.JamRelays)) * jammers
	case scanPart:
		return count(c.Machine == 0 && s.Censor.Uses(scenario.Scan))
	case fakesPart:
		return count(len(c.fakes()) > 0)
	case clientsPart:
		if c.Layout.Shares != nil {
			return c.Layout.Shares[c.Machine]
		}
		return count(c.Layout.Towns().Has(c.Machine)) * clientParts(s, c.Layout)
	case vouchersPart:
		return count(c.Machine == 0 && s.Censor.Uses(scenario.JamVouchers))
	case hostilePart:
		return count(len(c.hostileServers()) > 0)
	case censorPart:
		return count(c.Machine == 0 && (s.Censor.Identities+s.Censor.IdentitiesPerDay > 0 || s.Censor.Uses(scenario.FillPortal)))
	}
	return c.floodSenders()
}

// clientParts returns how many processes a machine needs for an even share of the clients.
func clientParts(s *scenario.Scenario, l plan.Layout) int {
	here := s.Population.Clients / l.Towns().Count
	forCrowds := crowdsIn(s) / l.Towns().Count / crowdPerPart
	forAsks := min(1+max(here/clientsPerPart, forCrowds), maxClientParts)
	forOnline := int(s.Demand.Online*float64(here)) / onlinePerPart
	if l.Shared() {
		forOnline++ // Or a machine with nearly two parts' worth would use half of its processors.
	}
	return max(forAsks, forOnline)
}

// crowdsIn returns how many people ask in all of a scenario's crowds.
func crowdsIn(s *scenario.Scenario) (people int) {
	for _, o := range s.Timeline() {
		if o.Event.Do == scenario.Crowd {
			people += o.Event.Count
		}
	}
	return people
}

// proxied estimates the connections that this machine's servers keep open.
func (c *country) proxied() int {
	const perNode = 20
	callers := len(c.local(scenario.Gateway)) + len(c.local(scenario.Portal)) + len(c.local(scenario.Council))
	// Each online client may reach a gateway through its tunnel, and some download.
	online := c.Scenario.Demand.Online * float64(c.Scenario.Population.Clients) * (1 + downloading)
	streams := int(online) * len(c.local(scenario.Portal)) / c.Layout.Portals
	return perNode*len(c.local(scenario.Node)) + callers*len(c.Members(scenario.Node)) + streams
}

func (c *country) needsNews(kind string) bool {
	switch {
	case c.Scenario.Censor.Uses(scenario.KnockOut), c.Scenario.Censor.Uses(scenario.Scan):
		return true
	case kind == relaysPart:
		return slices.ContainsFunc(c.local(scenario.Relay), func(m *plan.Member) bool { return m.Hostile })
	}
	return kind != proxyPart && kind != floodPart
}

// runProxy carries the connections of this machine's server processes. All the
// proxy's parts listen on the same addresses, and the kernel shares the load.
func (c *country) runProxy(ctx context.Context, _ plan.Portion) error {
	common := c.Layout.Proxy(c.Machine)
	var addrs []netip.AddrPort
	for _, m := range c.local(scenario.Servers) {
		if m.Proxy.IsValid() && m.Proxy != common {
			addrs = append(addrs, m.Proxy)
		}
	}
	proxies, ctx := errgroup.WithContext(ctx)
	route := c.newRouter()
	local := net.ListenConfig{Control: sharePort, KeepAlive: -1} // Its callers are on this machine.
	local.SetMultipathTCP(false)
	for _, addr := range append(addrs, common) { // The machine waits for the last.
		ln, err := local.Listen(ctx, "tcp", addr.String())
		if err != nil {
			return err
		}
		proxies.Go(func() error { return border.ServeProxy(ctx, ln, route) })
	}
	return proxies.Wait()
}

func (c *country) newRouter() border.Router {
	var seen sync.Map // of a relay and an address that it was dialled from
	return func(ctx context.Context, user string, from netip.Addr, network, addr string) (net.Conn, error) {
		m := c.Named(user)
		if m == nil {
			return nil, errors.New("no such member")
		}
		if addr == c.sink().String() {
			return dialSink(), nil
		}
		if isSTUN(addr) && network == "udp" {
			link := c.linkOf(m, nil, addr)
			link.Record = nil
			return link.DialUDP(ctx, dialSTUN)
		}
		if addr == c.Web.String() && network == "tcp" {
			return c.linkOf(m, nil, addr).Dial(ctx, dialWeb)
		}
		if to, _ := c.destination(addr); to != nil && to.Role == scenario.Relay {
			if _, again := seen.LoadOrStore([2]any{to, from}, true); !again {
				c.history.Log(history.Learned{At: time.Now(), By: who(to), Addr: netip.AddrPortFrom(from, 0), How: "was dialled from it"})
			}
		}
		return c.dialAs(ctx, m, from, network, addr)
	}
}

// newEye returns an Eye that seeks every address that is meant to be secret, and
// tells the censor's news of whatever hostile members learn.
func (c *country) newEye() *censor.Eye {
	eye := censor.NewEye(c.history, func(addr netip.AddrPort) { c.news.add(item{Addr: addr, At: c.now()}, false) })
	for _, m := range c.Members(scenario.Relay) {
		eye.Seek(m.Addr)
	}
	for _, m := range c.Members(scenario.Portal) {
		eye.Seek(m.Inner)
	}
	for _, source := range c.Sources() {
		eye.Seek(netip.AddrPortFrom(source, 0))
	}
	return eye
}

// usage returns what this process has used so far.
func usage() (cpu time.Duration, peak int64) { return ownCPU(), peakResident(os.Getpid()) }
