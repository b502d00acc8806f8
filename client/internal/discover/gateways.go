package discover

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/gatewaydns"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/schedule"
)

// A Tunnel reaches the gateways through the client's relay, hidden from the censor.
type Tunnel interface {
	// Up reports whether it runs through a relay that is not in doubt.
	Up() bool
	// OnLifeline reports whether it runs through a lifeline, which is slow, and so is a last resort.
	OnLifeline() bool
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// Gateways sends requests through whichever gateway works, as [schedule.Gateways] decides. It is safe for concurrent use.
type Gateways struct {
	line       *line.Meter
	tunnel     Tunnel
	experience *gatewayhttp.Experience
	censored   bool                // that is a person's, and not this set's own
	dns        *gatewaydns.Channel // nil unless the user has agreed to it
	workers    sync.WaitGroup
	report     atomic.Pointer[report]

	mu      sync.Mutex
	list    func() []listing
	listed  []listing         // what that returned when the routes were made
	routes  map[string]*route // by URL
	ranking schedule.Gateways
	closed  bool
	passed  time.Time // see notePassed
	noted   time.Time // when, by host.Steady
	told    time.Time // what the routes have of that
	unheard int       // wide pings in a row that nobody has answered
}

// A report is the time and the newest roster's version, according to the last gateway
// that answered. It is unverified, so it only guides which epoch or roster to ask for.
type report struct {
	time     time.Time
	received time.Time // by host.Steady
	roster   uint32
}

// A route is one gateway, with a direct path to it and one through the tunnel.
type route struct {
	schedule.Route
	set               *Gateways
	direct, tunnelled path
	zone              record.Zone // under the lock of set
	rechecking        atomic.Bool // see byDNS
}

type path struct {
	*gatewayhttp.Client
	route *route
	zone  record.Zone // is set if it goes by DNS
}

func (p path) isDirect() bool { return p != p.route.tunnelled }

// NewGateways returns a set that must be closed. The tunnel may be nil.
func NewGateways(meter *line.Meter, tunnel Tunnel, gateways []record.Gateway) *Gateways {
	return newGateways(meter, Config{Tunnel: tunnel}, fixed(gateways))
}

func newGateways(meter *line.Meter, cfg Config, list func() []listing) *Gateways {
	g := &Gateways{line: meter, tunnel: cfg.Tunnel, dns: cfg.DNS, list: list, routes: map[string]*route{}, noted: host.Steady()}
	g.experience, g.censored = cmp.Or(cfg.Experience, new(gatewayhttp.Experience)), cfg.Experience != nil
	g.experience.SetMeter(meter)
	if cfg.Clock != nil {
		g.experience.SetClock(cfg.Clock.Now)
	}
	g.report.Store(new(report))
	g.setRoutes(list())
	return g
}

// setRoutes comes before each request, and seldom has anything to do. The lock must be held.
func (g *Gateways) setRoutes(listed []listing) {
	same := len(listed) == len(g.listed) && (len(listed) == 0 || &listed[0] == &g.listed[0])
	if !same {
		g.relist(listed)
	}
	if passed := g.passedByNow(); !same || passed.Sub(g.told) > time.Minute {
		g.told = passed
		for _, r := range g.routes {
			r.direct.SetPassed(passed)
			r.tunnelled.SetPassed(passed)
		}
	}
}

// relist keeps the order of the gateways that are still listed. New ones follow in a random order.
func (g *Gateways) relist(listed []listing) {
	g.listed = listed
	for url, r := range g.routes {
		if !slices.ContainsFunc(listed, func(l listing) bool { return l.URL == url }) {
			r.direct.Close()
			r.tunnelled.Close()
			g.ranking.Remove(&r.Route)
			delete(g.routes, url)
		}
	}
	for _, i := range rand.Perm(len(listed)) {
		l := listed[i]
		if g.routes[l.URL] == nil {
			g.addRoute(l.Gateway)
		}
		r := g.routes[l.URL]
		r.zone = l.fronts[0].Zone
		r.direct.SetFronts(l.fronts)
		r.tunnelled.SetFronts(gatewayhttp.ServerFronts(l.Gateway)) // A signed one might have been given to this client alone, and so name it to the portal.
	}
}

func (g *Gateways) addRoute(gateway record.Gateway) {
	r, newDirect := &route{set: g}, gatewayhttp.NewPlain
	if g.censored {
		newDirect = gatewayhttp.NewCensored
	}
	throughTunnel := func(ctx context.Context, addr string) (net.Conn, error) { return g.tunnel.Dial(ctx, addr) }
	r.direct = path{Client: newDirect(gateway, g.line.Dial, g.experience), route: r}
	r.tunnelled = path{Client: gatewayhttp.NewTunnelled(gateway, throughTunnel, g.experience), route: r}
	r.Route = schedule.Route{URL: gateway.URL, Direct: r.direct.Target(), Tunnelled: r.tunnelled.Target()}
	g.routes[r.URL] = r
	g.ranking.Add(&r.Route)
}

// refresh brings the routes up to date. Unless the request is hidden, that includes whether to go by DNS.
func (g *Gateways) refresh(hidden bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.setRoutes(g.list())
	g.ranking.ByDNS = nil
	if !hidden {
		g.ranking.ByDNS = g.byDNS()
	}
}

// plan lets f use the ranking and its races.
func (g *Gateways) plan(f func(schedule.View)) {
	v := schedule.View{Line: g.line.Read(), Tunnel: g.tunnelUp(), Lifeline: g.tunnel != nil && g.tunnel.OnLifeline()}
	g.mu.Lock()
	defer g.mu.Unlock()
	v.Now = time.Now()
	g.experience.Locked(func() { f(v) })
}

// pathOf is called within plan.
func (g *Gateways) pathOf(p schedule.Path) path {
	switch r := g.routes[p.URL]; p.Via {
	case schedule.Tunnel:
		return r.tunnelled
	case schedule.DNS:
		return path{r.direct.Client, r, r.zone}
	default:
		return r.direct
	}
}

// notePassed records a time that has come, by which fronts' certificates are judged. It must have the
// council's word, or the link's. One portal, which can set the clock, could otherwise cut the client off from the council.
func (g *Gateways) notePassed(t time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.After(g.passedByNow()) {
		g.passed, g.noted, g.told = t, host.Steady(), time.Time{}
	}
}

// passedByNow adds the time that has gone by since notePassed. The lock must be held.
func (g *Gateways) passedByNow() time.Time { return g.passed.Add(host.Steady().Sub(g.noted)) }

// beside returns a set of other gateways, which must be closed. It has g's line, tunnel and knowledge of the time.
func (g *Gateways) beside(others []record.Gateway) *Gateways {
	cfg := Config{Tunnel: g.tunnel, DNS: g.dns}
	if g.censored {
		cfg.Experience = g.experience
	}
	set := newGateways(g.line, cfg, fixed(others))
	g.mu.Lock()
	defer g.mu.Unlock()
	set.notePassed(g.passedByNow())
	return set
}

// Close ends every connection and every request.
func (g *Gateways) Close() {
	g.mu.Lock()
	g.list, g.closed = fixed(nil), true
	g.setRoutes(nil)
	g.mu.Unlock()
	g.workers.Wait()
}

// reset gives up the direct connections.
func (g *Gateways) reset() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range g.routes {
		r.direct.Reset()
	}
}

// resetTunnelled gives up the others.
func (g *Gateways) resetTunnelled() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range g.routes {
		r.tunnelled.Reset()
	}
}

// start runs work in a goroutine that Close waits for. If Close has begun it reports false instead.
func (g *Gateways) start(work func()) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.closed {
		g.workers.Go(work)
	}
	return !g.closed
}

func (g *Gateways) tunnelUp() bool { return g.tunnel != nil && g.tunnel.Up() }

func (g *Gateways) hiding() (hiding bool) {
	g.plan(func(v schedule.View) { hiding = g.ranking.Hiding(v) })
	return hiding
}

func (g *Gateways) distrustTunnel() { g.plan(g.ranking.DistrustTunnel) }

// pathsTo is [schedule.Gateways.Paths].
func (g *Gateways) pathsTo(n int, hidden bool) (paths []path) {
	g.refresh(hidden)
	g.plan(func(v schedule.View) {
		for _, p := range g.ranking.Paths(v, n, hidden) {
			paths = append(paths, g.pathOf(p))
		}
	})
	return paths
}

// urls returns one of the orders of the gateways.
func (g *Gateways) urls(hidden bool) (urls []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range g.ranking.Order(hidden) {
		urls = append(urls, r.URL)
	}
	return urls
}

func (g *Gateways) reorder(hidden bool, url string, to int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.ranking.Move(hidden, url, to)
}

// promote and promoteNth make a gateway the first choice, and demoteFirst makes that the last.
func (g *Gateways) promote(url string) { g.reorder(g.hiding(), url, 0) }
func (g *Gateways) promoteNth(n int)   { g.plan(func(v schedule.View) { g.ranking.MoveNth(v, n, 0) }) }
func (g *Gateways) demoteFirst() {
	g.plan(func(v schedule.View) { g.ranking.MoveNth(v, 0, record.MaxGateways) })
}

// rotate follows a query whose rounds have all failed, since gateways may be withholding answers. Another
// must then get the last round. With few gateways the rounds themselves have seen to that.
func (g *Gateways) rotate() {
	g.plan(func(v schedule.View) {
		g.ranking.BypassMissed(v.Now)
		if len(g.routes) > maxRounds {
			g.ranking.MoveNth(v, 0, record.MaxGateways)
		}
	})
}

// reportedTime returns the present time according to the last gateway to answer, or else fallback.
func (g *Gateways) reportedTime(fallback time.Time) time.Time {
	if r := g.report.Load(); !r.time.IsZero() {
		return r.time.Add(host.Steady().Sub(r.received))
	}
	return fallback
}
