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

	"example.com/hopscotch/internal/front"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/line"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/record"
)

// guards is how many gateways a client keeps to while they work. Each one that it
// uses learns its address.
const guards = 2

// maxPaths is how many gateways one post may try, if the guards are late or of no use.
const maxPaths = 4

// Gateways posts requests through whichever gateway works. It is safe for concurrent use.
type Gateways struct {
	*line.Meter // for all that crosses the border, relays' connections too
	tunnel      Tunnel

	mu      sync.Mutex
	routes  []*route // the preferred first
	heard   *timebound.Witness
	roster  uint32    // the newest version that a gateway has claimed
	waiting time.Time // since when posts have gone without a useful answer; zero if they have not
	wg      sync.WaitGroup
}

// A Tunnel is a way to the gateways that the censor does not see, while it is up.
type Tunnel interface {
	Up() bool
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

type route struct {
	gateway           record.Gateway
	direct, tunnelled *path
}

type path struct {
	*front.Client
	route   *route
	dialing atomic.Pointer[time.Time] // when the dial that is under way began, if there is one
	reached atomic.Pointer[time.Time] // when the last dial got through, if it did
}

// NewGateways returns a set with no gateways in it yet. The tunnel may be nil.
func NewGateways(h *host.Host, tunnel Tunnel) *Gateways {
	return &Gateways{Meter: line.NewMeter(h.Dial), tunnel: tunnel}
}

// Use replaces the gateways. Those already in use keep their turn; of the new
// ones, the preferred URLs come first and the rest follow in a random order.
func (g *Gateways) Use(gateways []record.Gateway, preferred []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	fresh := slices.Clone(gateways)
	rand.Shuffle(len(fresh), func(i, j int) { fresh[i], fresh[j] = fresh[j], fresh[i] })
	rank := func(gw record.Gateway) uint { return uint(slices.Index(preferred, gw.URL)) } // absent sorts last
	slices.SortStableFunc(fresh, func(a, b record.Gateway) int { return cmp.Compare(rank(a), rank(b)) })

	g.routes = slices.DeleteFunc(g.routes, func(r *route) bool {
		if slices.Contains(fresh, r.gateway) {
			return false
		}
		r.close()
		return true
	})
	for _, gw := range fresh {
		if !slices.ContainsFunc(g.routes, func(r *route) bool { return r.gateway == gw }) {
			g.add(gw)
		}
	}
}

func (g *Gateways) add(gw record.Gateway) {
	r := &route{gateway: gw}
	r.direct = r.newPath(g.Dial)
	if g.tunnel != nil {
		r.tunnelled = r.newPath(g.tunnel.Dial)
	}
	g.routes = append(g.routes, r)
}

func (r *route) newPath(dial front.Dialer) *path {
	p := &path{route: r}
	p.Client = front.New(r.gateway, func(ctx context.Context, addr string) (net.Conn, error) {
		p.reached.Store(nil)
		p.dialing.Store(new(time.Now()))
		defer p.dialing.Store(nil)
		conn, err := dial(ctx, addr)
		if err == nil {
			p.reached.Store(new(time.Now()))
		}
		return conn, err
	})
	return p
}

func (r *route) close() {
	r.direct.Close()
	if r.tunnelled != nil {
		r.tunnelled.Close()
	}
}

// Close ends every connection and every post.
func (g *Gateways) Close() {
	g.Use(nil, nil)
	g.wg.Wait()
}

// Preferred returns the URLs of the gateways that the client keeps to.
func (g *Gateways) Preferred() (urls []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range g.routes[:min(guards, len(g.routes))] {
		urls = append(urls, r.gateway.URL)
	}
	return urls
}

// Failing reports whether posts have been of no use for longer than a slow line explains.
func (g *Gateways) Failing() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.waiting.IsZero() && time.Since(g.waiting) > line.Patience(g.RTT())
}

// noteWaiting notes that a post has begun, and reports whether no other was owed an answer.
func (g *Gateways) noteWaiting() (first bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	first = g.waiting.IsZero()
	if first {
		g.waiting = time.Now()
	}
	return first
}

func (g *Gateways) clearWaiting() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waiting = time.Time{}
}

// rumours returns the time and the roster version by the last gateway's word.
// They say where to look, and prove nothing.
func (g *Gateways) rumours() (now time.Time, roster uint32) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.heard == nil {
		return time.Time{}, 0
	}
	return g.heard.At(host.Steady()).Earliest, g.roster
}

// paths lists the ways to try for one post: the guards through the tunnel, and then
// up to maxPaths gateways directly.
func (g *Gateways) paths() (paths []*path) {
	up := g.tunnel != nil && g.tunnel.Up()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range g.routes[:min(guards, len(g.routes))] {
		if up {
			paths = append(paths, r.tunnelled)
		}
	}
	for _, r := range g.routes[:min(maxPaths, len(g.routes))] {
		paths = append(paths, r.direct)
	}
	return paths
}

// move puts a route at another place in the order of preference. Any past the end is the last.
func (g *Gateways) move(r *route, to int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.Index(g.routes, r); i >= 0 {
		g.routes = slices.Delete(g.routes, i, i+1)
		g.routes = slices.Insert(g.routes, min(to, len(g.routes)), r)
	}
}

// replaceGuard puts the second guard last, after every path has failed. A few
// hostile gateways could otherwise keep a client from all the rest.
func (g *Gateways) replaceGuard() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.routes) > guards {
		g.routes = slices.Concat(g.routes[:1], g.routes[guards:], g.routes[1:guards])
	}
}

// swap makes the other guard the first choice, after an answer that was of no
// use: the fault may have been the gateway's.
func (g *Gateways) swap() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.routes) >= guards {
		g.routes[0], g.routes[1] = g.routes[1], g.routes[0]
	}
}
