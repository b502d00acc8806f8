package gateway

import (
	"context"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/front"
	"example.com/hopscotch/internal/host"
)

const (
	governorTick = 50 * time.Millisecond
	// maxLag is how long ready work may wait for a processor. A post waits
	// about six times, or ten with its handshake.
	maxLag = 25 * time.Millisecond

	// Rates a second for each core. The floors are about a sixth of what a
	// core can do, so that a lag with some other cause sheds nothing needed.
	handshakeFloor = 200
	postFloor      = 500
	// hintRate bounds the work of saying no, which is a fifth of saying yes.
	hintRate = 1500
)

// A governor keeps the gateway from taking on more than its processors can
// finish. Without one every post is served, but too late for its client.
//
// It turns away new connections first, because they cost the most and because
// those already open belong to people who are half way to a relay.
type governor struct {
	handshakes, posts *valve
	hints             *rate.Limiter
}

func newGovernor() *governor {
	cores := float64(runtime.GOMAXPROCS(0))
	return &governor{
		handshakes: newValve(cores * handshakeFloor),
		posts:      newValve(cores * postFloor),
		hints:      rate.NewLimiter(rate.Limit(cores*hintRate), int(cores*hintRate/10)),
	}
}

func (g *governor) run(ctx context.Context) {
	for last := time.Now(); ; {
		lag, err := host.Lag(ctx, governorTick)
		if err != nil {
			return
		}
		now := time.Now()
		g.adjust(lag, now.Sub(last))
		last = now
	}
}

// adjust moves the valves, given the lag now and the time since it last did.
func (g *governor) adjust(lag, elapsed time.Duration) {
	handshakes, posts := g.handshakes.flow(elapsed), g.posts.flow(elapsed)
	cut := 0.9
	if lag > 4*maxLag {
		cut = 0.6
	}
	switch {
	case lag <= maxLag:
		g.handshakes.open(handshakes)
		g.posts.open(posts)
	case handshakes > 1.2*g.handshakes.floor:
		g.handshakes.set(cut * min(handshakes, g.handshakes.limit()))
	default:
		g.handshakes.set(0)
		g.posts.set(cut * min(posts, g.posts.limit()))
	}
}

// A valve admits work at a rate that the governor sets.
type valve struct {
	floor    float64
	limiter  *rate.Limiter
	admitted atomic.Int64
}

// idleOpening is how many times its floor an idle valve admits.
const idleOpening = 5

func newValve(floor float64) *valve {
	v := &valve{floor: floor, limiter: rate.NewLimiter(rate.Inf, 0)}
	v.set(idleOpening * floor)
	return v
}

func (v *valve) admit() bool {
	ok := v.limiter.Allow()
	if ok {
		v.admitted.Add(1)
	}
	return ok
}

func (v *valve) flow(elapsed time.Duration) float64 {
	return float64(v.admitted.Swap(0)) / elapsed.Seconds()
}

func (v *valve) limit() float64 { return float64(v.limiter.Limit()) }

// open raises the rate a little, but not so far above the flow that a sudden
// crowd would be let in all at once.
func (v *valve) open(flow float64) {
	v.set(min(v.limit()+max(v.limit()/20, v.floor/4), max(2*flow, idleOpening*v.floor)))
}

func (v *valve) set(perSecond float64) {
	perSecond = max(perSecond, v.floor)
	v.limiter.SetLimit(rate.Limit(perSecond))
	v.limiter.SetBurst(int(perSecond * governorTick.Seconds()))
}

// A turnstile is a listener that turns connections away before their handshake.
type turnstile struct {
	net.Listener
	valve  *valve
	turned func()
}

func (t turnstile) Accept() (net.Conn, error) {
	for {
		conn, err := t.Listener.Accept()
		if err != nil || t.valve.admit() {
			return conn, err
		}
		conn.Write([]byte(front.BusyAlert)) // a new socket's buffer is empty, so this cannot block
		conn.Close()
		t.turned()
	}
}
