package discover

import (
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
)

const (
	// guards is how many gateways a client sticks to while they work, as with Tor's
	// guards: each one that it contacts learns its address.
	guards = 2
	// maxGateways is how many one request may try, if the guards are late or fail.
	maxGateways = 4
	// hideAgain is how long after the tunnel has failed a request the direct paths are still used beside it.
	hideAgain = time.Minute
	// bypassFor is how long a guard is dialled directly, once it has been missed. It outlasts any wait before a retry.
	bypassFor = 20 * time.Minute
)

// A Tunnel reaches the gateways through the client's relay, hidden from the censor.
type Tunnel interface {
	// Up reports whether it runs through a relay that is not in doubt.
	Up() bool
	// OnLifeline reports whether it runs through a lifeline, which is slow, and so is a last resort.
	OnLifeline() bool
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// Gateways sends requests through whichever gateway works. It is safe for concurrent use.
type Gateways struct {
	line       *line.Meter
	tunnel     Tunnel
	experience *gatewayhttp.Experience // may be nil
	dns        *gatewaydns.Channel     // nil unless the user has agreed to it
	list       func() []listing
	workers    sync.WaitGroup
	sweep      sweep

	report  atomic.Pointer[report]
	refused atomic.Int64 // urgent requests in a row that were told "busy"

	mu     sync.Mutex
	routes []*route // the preferred first
	closed bool
	passed time.Time // see notePassed
	noted  time.Time // when, by host.Steady
	// hidden, if not nil, is the order in which to try them through the tunnel. It is kept
	// apart so that failures there do not change which gateways see the client's address.
	hidden       []*route
	tunnelFailed time.Time
	// waited is for how long the latest requests have been held up in all, as of waitedAt.
	waited   time.Duration
	waitedAt time.Time
	unswept  bool // a slow answer ended the last of them before every gateway had had a turn, so the next goes on with that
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
	gateway           record.Gateway // as it was first listed; only its URL is still certain
	direct, tunnelled path

	missed     atomic.Bool  // it has not answered the last request that was sent through the tunnel
	unreached  atomic.Bool  // nor the last attempt that was made directly
	rechecking atomic.Bool  // see byDNS
	turns      atomic.Int64 // that sweeps have given it since it last shook hands in one
	bypassed   time.Time    // see bypassMissed; under the lock of Gateways
}

type path struct {
	*gatewayhttp.Client
	route *route
	// These are set if it goes by DNS.
	set  *Gateways
	zone record.Zone
}

func (p path) isDirect() bool { return p != p.route.tunnelled }

// A listing is a gateway, and the fronts by which to reach it directly.
type listing struct {
	record.Gateway
	fronts []record.Gateway
}

// listedIn returns the gateways of the newest roster.
func listedIn(n *record.Network) []listing { return group(n.Roster().Gateways, n.FrontsOf) }

// byURL returns the gateways that some fronts lead to.
func byURL(fronts []record.Gateway) []listing {
	return group(fronts, func(g record.Gateway) []record.Gateway { return []record.Gateway{g.AsFront()} })
}

// group takes entries that share a URL for those of one gateway.
func group(entries []record.Gateway, frontsOf func(record.Gateway) []record.Gateway) (list []listing) {
	for _, g := range entries {
		i := slices.IndexFunc(list, func(l listing) bool { return l.URL == g.URL })
		if i < 0 {
			i, list = len(list), append(list, listing{Gateway: g})
		}
		list[i].fronts = append(list[i].fronts, frontsOf(g)...)
	}
	return list
}

// NewGateways returns a set that must be closed. Before each request it calls list
// for the current gateways. The tunnel may be nil.
func NewGateways(meter *line.Meter, tunnel Tunnel, list func() []record.Gateway) *Gateways {
	return newGateways(meter, Config{Tunnel: tunnel}, func() []listing { return byURL(list()) })
}

func newGateways(meter *line.Meter, cfg Config, list func() []listing) *Gateways {
	g := &Gateways{line: meter, tunnel: cfg.Tunnel, experience: cfg.Experience, dns: cfg.DNS, list: list, noted: host.Steady()}
	g.sweep.line = meter
	g.report.Store(new(report))
	g.setRoutes(list())
	return g
}

// setRoutes keeps the order of the gateways that are still listed. New ones follow
// in a random order. The lock must be held.
func (g *Gateways) setRoutes(listed []listing) {
	g.routes = slices.DeleteFunc(g.routes, func(r *route) bool {
		removed := !slices.ContainsFunc(listed, func(l listing) bool { return l.URL == r.gateway.URL })
		if removed {
			r.direct.Close()
			r.tunnelled.Close()
			g.hidden = nil
		}
		return removed
	})
	throughTunnel := func(ctx context.Context, addr string) (net.Conn, error) { return g.tunnel.Dial(ctx, addr) }
	for _, i := range rand.Perm(len(listed)) {
		l := listed[i]
		at := slices.IndexFunc(g.routes, func(r *route) bool { return r.gateway.URL == l.URL })
		if at < 0 {
			r := &route{gateway: l.Gateway}
			r.direct = path{Client: gatewayhttp.NewCensored(l.Gateway, g.line.Dial, g.experience), route: r}
			r.tunnelled = path{Client: gatewayhttp.NewTunnelled(l.Gateway, throughTunnel), route: r}
			at, g.routes, g.hidden = len(g.routes), append(g.routes, r), nil
		}
		r := g.routes[at]
		r.direct.SetFronts(l.fronts)
		r.tunnelled.SetFronts([]record.Gateway{l.Gateway}) // Any other might have been given to this client alone, and so name it to the portal.
		r.direct.SetPassed(g.passedByNow())
		r.tunnelled.SetPassed(g.passedByNow())
	}
}

// notePassed records a time that has come, by which fronts' certificates are judged. It must have the
// council's word, or the link's. One portal, which can set the clock, could otherwise cut the client off from the council.
func (g *Gateways) notePassed(t time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.After(g.passedByNow()) {
		g.passed, g.noted = t, host.Steady()
	}
}

// passedByNow adds the time that has gone by since notePassed. The lock must be held.
func (g *Gateways) passedByNow() time.Time { return g.passed.Add(host.Steady().Sub(g.noted)) }

// beside returns a set of other gateways, which must be closed. It has g's line, tunnel and knowledge of the time.
func (g *Gateways) beside(others []record.Gateway) *Gateways {
	set := newGateways(g.line, Config{Tunnel: g.tunnel, Experience: g.experience, DNS: g.dns}, func() []listing { return byURL(others) })
	g.mu.Lock()
	defer g.mu.Unlock()
	set.notePassed(g.passedByNow())
	return set
}

// Close ends every connection and every request.
func (g *Gateways) Close() {
	g.mu.Lock()
	g.list, g.closed = func() []listing { return nil }, true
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

// hiding reports whether requests are to go through the tunnel alone.
func (g *Gateways) hiding() bool {
	up := g.tunnelUp()
	g.mu.Lock()
	defer g.mu.Unlock()
	return up && time.Since(g.tunnelFailed) > hideAgain
}

// distrustTunnel notes that the tunnel does not work, if it seems to be up.
func (g *Gateways) distrustTunnel() {
	if g.tunnelUp() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.tunnelFailed = time.Now()
	}
}

// ranking returns the order for hidden requests, or for the others. The lock must be held.
func (g *Gateways) ranking(hidden bool) []*route {
	if !hidden {
		return g.routes
	}
	if g.hidden == nil {
		g.hidden = slices.Clone(g.routes)
	}
	return g.hidden
}

// paths lists the ways to try first, for a request that is not hidden.
func (g *Gateways) paths() []path { return g.pathsTo(maxGateways, false) }

// pathsTo lists the ways to the first n gateways: through the tunnel if the request is
// hidden, and otherwise directly, after the guards through any tunnel. One that is bypassed keeps its place,
// and is dialled before the tunnel is tried. The censor may leave no way to it but that.
func (g *Gateways) pathsTo(n int, hidden bool) []path {
	tunnelUp, lastResort := g.tunnelUp(), !hidden && g.tunnel != nil && g.tunnel.OnLifeline()
	g.mu.Lock()
	defer g.mu.Unlock()
	listed := g.list()
	g.setRoutes(listed)
	var first, direct []path
	for i, r := range g.ranking(hidden)[:min(n, len(g.routes))] {
		if hidden || tunnelUp && i < guards {
			if time.Since(r.bypassed) < bypassFor {
				first = append(first, r.direct, r.tunnelled)
				continue
			}
			first = append(first, r.tunnelled)
		}
		if !hidden {
			direct = append(direct, r.direct)
		}
	}
	if !hidden {
		if paths := g.byDNS(listed); paths != nil {
			direct = paths
		}
	}
	if lastResort { // It shows the client's address to none of them, so any may be tried.
		for _, r := range slices.Backward(g.routes[max(0, len(g.routes)-n):]) {
			direct = append(direct, r.tunnelled)
		}
	}
	return append(first, direct...)
}

// everyGateway lists one path to each gateway.
func (g *Gateways) everyGateway() []path {
	hidden := g.hiding()
	paths := slices.DeleteFunc(g.pathsTo(record.MaxGateways, hidden), func(p path) bool { return !hidden && !p.isDirect() })
	return slices.CompactFunc(paths, func(a, b path) bool { return a.route == b.route })
}

// endBypass follows a gateway's answer through the tunnel.
func (g *Gateways) endBypass(r *route) {
	g.mu.Lock()
	defer g.mu.Unlock()
	r.bypassed = time.Time{}
}

// bypassMissed follows a failure. The portal may be letting only hostile gateways answer, so a guard that was missed
// is dialled directly for a while. No other is, or a gateway could learn the client's address by ignoring portals.
// A guard that was missed both ways is of no use, and gives its place to the next.
func (g *Gateways) bypassMissed() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range slices.Clone(g.routes[:min(guards, len(g.routes))]) {
		switch missed, unreached := r.missed.Swap(false), r.unreached.Swap(false); {
		case missed && unreached && time.Since(r.bypassed) < bypassFor && len(g.routes) > guards:
			r.bypassed = time.Time{}
			g.routes = append(slices.DeleteFunc(g.routes, func(other *route) bool { return other == r }), r)
		case missed:
			r.bypassed = time.Now()
		}
	}
}

// order returns the gateways' URLs, the one that is preferred at present first.
func (g *Gateways) order() []string { return g.urls(g.hiding()) }

func (g *Gateways) urls(hidden bool) (urls []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range g.ranking(hidden) {
		urls = append(urls, r.gateway.URL)
	}
	return urls
}

// promote makes a gateway the first choice, and demote makes it the last.
func (g *Gateways) promote(url string) { g.reorder(g.hiding(), url, 0) }
func (g *Gateways) demote(url string)  { g.reorder(g.hiding(), url, record.MaxGateways) }

func (g *Gateways) reorder(hidden bool, url string, to int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	routes := g.ranking(hidden)
	if i := slices.IndexFunc(routes, func(r *route) bool { return r.gateway.URL == url }); i >= 0 {
		r := routes[i]
		copy(routes, slices.Insert(slices.Delete(slices.Clone(routes), i, i+1), min(to, len(routes)-1), r))
	}
}

func (g *Gateways) promoteNth(n int) {
	if urls := g.order(); n < len(urls) {
		g.promote(urls[n])
	}
}

func (g *Gateways) demoteFirst() {
	if urls := g.order(); len(urls) > 0 {
		g.demote(urls[0])
	}
}

// rotate follows a query whose rounds have all failed, since gateways may be withholding answers. Another
// must then get the last round. With few gateways the rounds themselves have seen to that.
func (g *Gateways) rotate() {
	g.bypassMissed()
	if len(g.order()) > maxRounds {
		g.demoteFirst()
	}
}

// reportedTime returns the present time according to the last gateway to answer, or else fallback.
func (g *Gateways) reportedTime(fallback time.Time) time.Time {
	if r := g.report.Load(); !r.time.IsZero() {
		return r.time.Add(host.Steady().Sub(r.received))
	}
	return fallback
}
