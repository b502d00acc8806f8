package errand

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/front"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/lookup"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

const (
	// guards is how many gateways a client keeps to while they work. Each one
	// that it uses learns its address.
	guards = 2

	// The round trip that timeouts are built on: before it is measured, and at least.
	assumedRTT = 200 * time.Millisecond
	leastRTT   = 50 * time.Millisecond

	// postPatience is how long a gateway gets beyond the time that its work may take.
	postPatience = 8 * time.Second
)

// Gateways posts requests through whichever gateway works. It is safe for concurrent use.
type Gateways struct {
	host   *host.Host
	tunnel Tunnel
	rtt    atomic.Int64 // the quickest TCP handshake so far

	mu     sync.Mutex
	routes []*route // the preferred first
	kept   []record.Gateway
	heard  *timebound.Witness
	roster uint32 // the newest version that a gateway has claimed
	wg     sync.WaitGroup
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
	reached atomic.Bool // the last dial got through
}

// NewGateways returns a set with no gateways in it yet. The tunnel may be nil.
func NewGateways(h *host.Host, tunnel Tunnel) *Gateways { return &Gateways{host: h, tunnel: tunnel} }

// Keep adds some gateways to every later Use. Those of a link may be newer than
// any roster that the client has been shown, and the only ones that it can reach.
func (g *Gateways) Keep(gateways []record.Gateway) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.kept = gateways
}

// Use replaces the gateways. Those already in use keep their turn; of the new
// ones, the preferred URLs come first and the rest follow in a random order.
func (g *Gateways) Use(gateways []record.Gateway, preferred []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	fresh := slices.Concat(gateways, g.kept)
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
		p.reached.Store(false)
		conn, err := dial(ctx, addr)
		if err == nil {
			p.reached.Store(true)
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
	g.Keep(nil)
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

// Dial connects across the border, and learns the round trip from doing so.
func (g *Gateways) Dial(ctx context.Context, addr string) (net.Conn, error) {
	start := time.Now()
	conn, err := g.host.Dial(ctx, addr)
	if took, best := int64(time.Since(start)), g.rtt.Load(); err == nil && (best == 0 || took < best) {
		g.rtt.Store(took)
	}
	return conn, err
}

// RTT returns the round trip across the border.
func (g *Gateways) RTT() time.Duration {
	if rtt := time.Duration(g.rtt.Load()); rtt != 0 {
		return min(max(rtt, leastRTT), 10*assumedRTT)
	}
	return assumedRTT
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

// paths lists the ways to try for one post: the guards, through the tunnel
// first, and one gateway more in case neither can be reached.
func (g *Gateways) paths() (paths []*path) {
	up := g.tunnel != nil && g.tunnel.Up()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range g.routes[:min(guards, len(g.routes))] {
		if up {
			paths = append(paths, r.tunnelled)
		}
	}
	for _, r := range g.routes[:min(guards+1, len(g.routes))] {
		paths = append(paths, r.direct)
	}
	return paths
}

// move gives a route another turn; any place past the end is the last.
func (g *Gateways) move(r *route, to int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.Index(g.routes, r); i >= 0 {
		g.routes = slices.Delete(g.routes, i, i+1)
		g.routes = slices.Insert(g.routes, min(to, len(g.routes)), r)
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

// An exchange is a gateway's answer to a post.
type exchange struct {
	path           *path
	reply          message.Reply
	sent, received time.Time
	size           int
	err            error
}

func (p *path) post(ctx context.Context, body []byte) exchange {
	x := exchange{path: p, sent: host.Steady()}
	answer, err := p.Post(ctx, body)
	x.received, x.size, x.err = host.Steady(), len(body)+len(answer), err
	if busy, ok := errors.AsType[*front.BusyError](err); ok {
		x.reply, x.err = message.Later(busy.RetryAfter, ""), nil
	} else if err == nil {
		x.err = wire.Unmarshal(answer, &x.reply)
	}
	return x
}

// A timing says how long the servers behind a gateway take over a request.
type timing struct{ usual, most time.Duration }

// post sends a request through one gateway, and through the next whenever one
// fails or is slow, until accept takes an answer. Accept runs on the caller's goroutine.
func (g *Gateways) post(ctx context.Context, request message.Request, t timing, accept func(exchange) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		body     = wire.Marshal(message.NewPost(request))
		paths    = g.paths()
		results  = make(chan exchange, len(paths))
		hedge    = time.NewTimer(0)
		launched time.Time
		next     int
		open     int
		useless  int
		hints    []time.Duration
	)
	defer hedge.Stop()
	for open > 0 || next < len(paths) {
		select {
		case <-ctx.Done():
			return ctx.Err()

		case <-hedge.C:
			if open > 0 {
				if wait := g.hedgeAfter(paths[next-1], t) - time.Since(launched); wait > 0 {
					hedge.Reset(wait)
					continue
				}
			}
			if next < len(paths) {
				p := paths[next]
				next, open, launched = next+1, open+1, time.Now()
				g.wg.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, t.most+postPatience)
					defer cancel()
					results <- p.post(ctx, body)
				})
				hedge.Reset(3 * g.RTT())
			}

		case x := <-results:
			open--
			if x.err == nil {
				g.note(x)
				if accept(x) == nil {
					g.move(x.path.route, 0)
					return nil
				}
				if x.reply.Status == message.Retry {
					hints = append(hints, x.reply.RetryAfter)
				}
				// If both guards answer, the trouble lies beyond them, and more posts only add to it.
				if useless++; useless == guards {
					paths = paths[:next]
				}
			} else if ctx.Err() == nil && x.path == x.path.route.direct {
				g.move(x.path.route, record.MaxGateways)
			}
			hedge.Reset(0)
		}
	}
	if useless == 0 {
		return &RetryError{After: lookup.DefaultHint, Cause: Offline}
	}
	return &RetryError{After: min(lookup.Hint(hints, min(guards, len(paths))), lookup.MaxHint), Cause: Busy}
}

// hedgeAfter is how long to wait on one path before trying another as well.
func (g *Gateways) hedgeAfter(p *path, t timing) time.Duration {
	if !p.reached.Load() {
		return 3 * g.RTT()
	}
	return 4*g.RTT() + t.usual
}

func (g *Gateways) note(x exchange) {
	if x.reply.Time.UnixMilli() <= 0 { // a front's refusal, or a gateway that has only just started
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.heard = &timebound.Witness{Said: timebound.Exactly(x.reply.Time), Sent: x.sent, Received: x.received}
	g.roster = x.reply.Roster
}
