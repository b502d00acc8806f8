package discover

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
)

const (
	// guards is how many gateways a client keeps to while they work. Each one that it
	// uses learns its address.
	guards = 2
	// maxGateways is how many one request may try, if the guards are late or of no use.
	maxGateways = 4
)

// A Tunnel is a way to the gateways that the censor does not see, while it is up.
type Tunnel interface {
	Up() bool
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// Gateways requests requests through whichever gateway works. It is safe for concurrent use.
type Gateways struct {
	line   *line.Meter
	tunnel Tunnel
	list   func() []record.Gateway
	tries  sync.WaitGroup

	rumour atomic.Pointer[rumour]

	mu     sync.Mutex
	routes []*route // the preferred first
}

// A rumour is what the last gateway to answer said of the time and the newest
// roster. It says where to look, and proves nothing.
type rumour struct {
	time     time.Time
	received time.Time // by host.Steady
	roster   uint32
}

// A route is one gateway, with the two paths to it.
type route struct {
	gateway           record.Gateway
	direct, tunnelled path
}

type path struct {
	*gatewayhttp.Client
	route *route
}

// NewGateways returns the set of whichever gateways list gives at the time of each
// request. The tunnel may be nil. The set must be closed.
func NewGateways(meter *line.Meter, tunnel Tunnel, list func() []record.Gateway) *Gateways {
	g := &Gateways{line: meter, tunnel: tunnel, list: list}
	g.rumour.Store(new(rumour))
	g.setRoutes(list())
	return g
}

// setRoutes keeps the order of the gateways that are still listed. New ones follow
// in a random order. The lock must be held.
func (g *Gateways) setRoutes(listed []record.Gateway) {
	g.routes = slices.DeleteFunc(g.routes, func(r *route) bool {
		removed := !slices.Contains(listed, r.gateway)
		if removed {
			r.direct.Close()
			r.tunnelled.Close()
		}
		return removed
	})
	throughTunnel := func(ctx context.Context, addr string) (net.Conn, error) { return g.tunnel.Dial(ctx, addr) }
	for _, i := range rand.Perm(len(listed)) {
		if !slices.ContainsFunc(g.routes, func(r *route) bool { return r.gateway == listed[i] }) {
			r := &route{gateway: listed[i]}
			r.direct = path{gatewayhttp.New(r.gateway, g.line.Dial), r}
			r.tunnelled = path{gatewayhttp.New(r.gateway, throughTunnel), r}
			g.routes = append(g.routes, r)
		}
	}
}

// Close ends every connection and every request.
func (g *Gateways) Close() {
	g.mu.Lock()
	g.list = func() []record.Gateway { return nil }
	g.setRoutes(nil)
	g.mu.Unlock()
	g.tries.Wait()
}

// paths lists the ways to try for one request: the guards through the tunnel, and then
// up to maxGateways directly.
func (g *Gateways) paths() []path {
	tunnelUp := g.tunnel != nil && g.tunnel.Up()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.setRoutes(g.list())
	var tunnelled, direct []path
	for i, r := range g.routes[:min(maxGateways, len(g.routes))] {
		if tunnelUp && i < guards {
			tunnelled = append(tunnelled, r.tunnelled)
		}
		direct = append(direct, r.direct)
	}
	return append(tunnelled, direct...)
}

// order returns the gateways' URLs, the preferred first.
func (g *Gateways) order() (urls []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range g.routes {
		urls = append(urls, r.gateway.URL)
	}
	return urls
}

// The two ends of the order of preference.
const first, last = 0, record.MaxGateways

// move puts a gateway at another place in the order of preference.
func (g *Gateways) move(url string, to int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.IndexFunc(g.routes, func(r *route) bool { return r.gateway.URL == url }); i >= 0 {
		r := g.routes[i]
		g.routes = slices.Delete(g.routes, i, i+1)
		g.routes = slices.Insert(g.routes, min(to, len(g.routes)), r)
	}
}

// moveNth is like move, for the gateway that is now in some place, if there is one.
func (g *Gateways) moveNth(n, to int) {
	if urls := g.order(); n < len(urls) {
		g.move(urls[n], to)
	}
}

// rumouredTime returns the present time by a gateway's word, or else fallback.
func (g *Gateways) rumouredTime(fallback time.Time) time.Time {
	if r := g.rumour.Load(); !r.time.IsZero() {
		return r.time.Add(host.Steady().Sub(r.received))
	}
	return fallback
}
