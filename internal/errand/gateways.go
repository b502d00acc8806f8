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
	"example.com/hopscotch/internal/line"
	"example.com/hopscotch/internal/lookup"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// guards is how many gateways a client keeps to while they work. Each one that it
// uses learns its address.
const guards = 2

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
	reached atomic.Bool               // the last dial got through
	dialing atomic.Pointer[time.Time] // when the dial that is under way began, if there is one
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
		p.reached.Store(false)
		p.dialing.Store(new(time.Now()))
		defer p.dialing.Store(nil)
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
	if first = g.waiting.IsZero(); first {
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

func (p *path) post(ctx context.Context, body []byte, work time.Duration) exchange {
	x := exchange{path: p, sent: host.Steady()}
	answer, err := p.Post(ctx, body, work)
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

// An attempt is a post that is under way on one path.
type attempt struct {
	path  *path
	began time.Time
}

// post sends a request through one gateway, and through the next whenever one
// fails or is late, until accept takes an answer. Accept runs on the caller's goroutine.
func (g *Gateways) post(ctx context.Context, request message.Request, t timing, accept func(exchange) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		body    = wire.Marshal(message.NewPost(request))
		untried = g.paths()
		quorum  = min(guards, len(untried))
		results = make(chan exchange, len(untried))
		open    []attempt
		useless int
		hints   []time.Duration
	)
	first := g.noteWaiting()
	for len(open) > 0 || len(untried) > 0 {
		onTime := slices.ContainsFunc(open, func(a attempt) bool { return !g.late(a, t) })
		if !onTime && len(untried) > 0 {
			p := untried[0]
			untried, open = untried[1:], append(open, attempt{p, time.Now()})
			g.wg.Go(func() { results <- p.post(ctx, body, t.most) })
			continue
		}
		// Another gateway has answered over the same line, so that is not what holds these up.
		if useless > 0 && len(untried) == 0 && time.Since(open[len(open)-1].began) > t.most+line.Patience(g.RTT()) {
			break
		}

		select {
		case <-ctx.Done():
			if first && !g.Failing() { // it was no fault of the gateways
				g.clearWaiting()
			}
			return ctx.Err()
		case <-time.After(g.RTT() / 2): // fine enough, as every limit is some round trips long
		case x := <-results:
			open = slices.DeleteFunc(open, func(a attempt) bool { return a.path == x.path })
			if x.err != nil {
				if ctx.Err() == nil && x.path == x.path.route.direct {
					g.move(x.path.route, record.MaxGateways)
				}
				continue
			}
			g.note(x)
			if accept(x) == nil {
				g.move(x.path.route, 0)
				g.clearWaiting()
				return nil
			}
			if x.reply.Status == message.Retry {
				hints = append(hints, x.reply.RetryAfter)
			}
			// If both guards answer, the trouble lies beyond them, and more posts only add to it.
			useless++
			if useless == guards {
				untried = nil
			}
		}
	}
	if useless == 0 {
		return &RetryError{After: lookup.DefaultHint, Cause: Offline}
	}
	return &RetryError{After: min(lookup.Hint(hints, quorum), lookup.MaxHint), Cause: Busy}
}

// late reports whether another path is worth trying beside an attempt.
func (g *Gateways) late(a attempt, t timing) bool {
	if !a.path.reached.Load() {
		// A dial outlives its post. Once it is late, it holds up no later post.
		began := a.began
		if dialed := a.path.dialing.Load(); dialed != nil && dialed.Before(began) {
			began = *dialed
		}
		return time.Since(began) > 3*g.RTT()
	}
	return g.Late(time.Since(a.began), 4*g.RTT()+t.usual)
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
