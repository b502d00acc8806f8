package discover

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/schedule"
)

// An openTunnel reaches every gateway, unless it refuses.
type openTunnel struct{ refuses atomic.Bool }

func (t *openTunnel) Up() bool         { return true }
func (t *openTunnel) OnLifeline() bool { return false }

func (t *openTunnel) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if t.refuses.Load() {
		return nil, net.ErrClosed
	}
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

// connected gives the world a client that has a tunnel, and counts its direct dials.
func (w *world) connected(t *testing.T) (tunnel *openTunnel, direct *atomic.Int32) {
	tunnel, direct = new(openTunnel), new(atomic.Int32)
	h := &host.Host{DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
		direct.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}
	w.client = New(Config{Host: h, Clock: h.NewClock(), Tunnel: tunnel, Network: w.Network})
	t.Cleanup(w.client.Close)
	return tunnel, direct
}

func TestAConnectedClientHidesItsAddressWhileTheCouncilIsDown(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 7)
	w.tamper = func(_ int, outcomes []message.Outcome) { clear(outcomes) }
	_, direct := w.connected(t)
	guards := w.client.Guards()
	for range 3 {
		if w.client.askTime(t.Context()) {
			t.Fatal("the council answered")
		}
		if now := w.client.Guards(); !slices.Equal(now, guards) {
			t.Error("its next start will show its address to other gateways")
		}
	}
	if n := direct.Load(); n > 0 {
		t.Errorf("it dialled %d gateways directly", n)
	}
}

func TestATunnelThatReachesNoGatewayStopsNoRequest(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 7)
	tunnel, _ := w.connected(t)
	tunnel.refuses.Store(true)
	if _, err := w.client.Header(t.Context(), 0); err != nil {
		t.Error(err)
	}
}

// A narrowTunnel has a portal that lets only one gateway be reached. It refuses the others, or forges their alert for "busy".
type narrowTunnel struct {
	only   string // a URL
	forges bool
	down   atomic.Bool
}

func (*narrowTunnel) OnLifeline() bool { return false }
func (t *narrowTunnel) Up() bool       { return !t.down.Load() }

func (t *narrowTunnel) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if strings.HasSuffix(t.only, addr) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	} else if !t.forges {
		return nil, net.ErrClosed
	}
	near, far := net.Pipe()
	go io.Copy(io.Discard, far)
	go far.Write([]byte{21, 3, 3, 0, 2, 2, 80})
	return near, nil
}

// The client's second guard is honest, and can be reached directly.
func TestAPortalCannotKeepAClientFromHonestGateways(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		forges bool
		passOn int // how many members' replies the first guard passes on, or -1 if the portal hides that one too
	}{
		"it says that all are busy":                       {true, -1},
		"it lets through one that withholds every reply":  {false, 0},
		"it lets through one that withholds all but one":  {false, 1},
		"it does that, and says that the others are busy": {true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, tunnel := newWorld(t, 4, 7), &narrowTunnel{forges: test.forges}
			dialled := w.connectedBy(t, tunnel)
			guards := w.client.Guards()
			if test.passOn >= 0 {
				tunnel.only = guards[0]
				w.tamper = func(nth int, outcomes []message.Outcome) {
					if nth == 0 && len(outcomes) == 4 {
						clear(outcomes[test.passOn:])
					} else if nth == 0 {
						clear(outcomes)
					}
				}
			}
			for failures := 0; !w.client.askTime(t.Context()); failures++ {
				if failures == 7 {
					t.Fatal("it never hears the council")
				}
			}
			wantOnly(t, guards, dialled)
		})
	}
}

// A gateway that ignores portals must not get the address that way.
func TestOnlyGuardsAreDialledForBeingOutOfATunnelsReach(t *testing.T) {
	t.Parallel()
	w, tunnel := newWorld(t, 4, 7), new(narrowTunnel)
	w.tamper = func(_ int, outcomes []message.Outcome) { clear(outcomes) }
	dialled := w.connectedBy(t, tunnel)
	guards := w.client.Guards()
	tunnel.only = guards[0]
	for range 8 {
		w.client.askTime(t.Context())
	}
	wantOnly(t, guards[1:], dialled)
	if n := len(w.client.gateways.everyGateway()); n != 7 {
		t.Errorf("a poll would ask %d gateways of 7", n)
	}
}

func wantOnly(t *testing.T, urls []string, dialled *sync.Map) {
	t.Helper()
	for addr := range dialled.Range {
		if !slices.Contains(urls, "https://"+addr.(string)) {
			t.Errorf("it showed its address to %s", addr)
		}
	}
}

// connectedBy gives the world a client that has a tunnel, and returns the addresses that it dials directly.
func (w *world) connectedBy(t *testing.T, tunnel Tunnel) *sync.Map {
	dialled := new(sync.Map)
	h := &host.Host{DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
		dialled.Store(addr, true)
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}
	w.client = New(Config{Host: h, Clock: h.NewClock(), Tunnel: tunnel, Network: w.Network})
	t.Cleanup(w.client.Close)
	return dialled
}

// A busyTunnel is honest, and leads to gateways that are overloaded until they are let be.
type busyTunnel struct{ over atomic.Bool }

func (*busyTunnel) Up() bool         { return true }
func (*busyTunnel) OnLifeline() bool { return false }

func (t *busyTunnel) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if t.over.Load() {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	return (&narrowTunnel{forges: true}).Dial(ctx, addr)
}

// The censor has blocked the gateways since the client connected, so only the tunnel leads to them.
func TestBlockedGuardsAreReachedAfterABusyMoment(t *testing.T) {
	t.Parallel()
	for _, gateways := range []int{1, 2} {
		w, tunnel := newWorld(t, 4, gateways), new(busyTunnel)
		h := &host.Host{DialFunc: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }}
		w.client = New(Config{Host: h, Clock: h.NewClock(), Tunnel: tunnel, Network: w.Network})
		t.Cleanup(w.client.Close)
		if w.client.askTime(t.Context()) {
			t.Fatal("the gateways were not busy")
		}
		tunnel.over.Store(true)
		if !w.client.askTime(t.Context()) {
			t.Errorf("with %d gateways, it does not hear the council", gateways)
		}
		if paths := w.client.gateways.everyGateway(); len(paths) != gateways || !slices.ContainsFunc(paths, func(p path) bool { return !p.isDirect() }) {
			t.Errorf("with %d gateways, a poll would not use the tunnel", gateways)
		}
	}
}

// Two "busy" answers end a request. A guard that is asked both ways must not supply both.
func TestAGuardThatIsBusyBothWaysCountsOnce(t *testing.T) {
	t.Parallel()
	w, tunnel := newWorld(t, 4, 2), &narrowTunnel{forges: true}
	h := &host.Host{DialFunc: tunnel.Dial}
	w.client = New(Config{Host: h, Clock: h.NewClock(), Tunnel: tunnel, Network: w.Network})
	t.Cleanup(w.client.Close)
	g := w.client.gateways
	tunnel.only = g.urls(false)[1]
	bypassFirst(g)
	if err := g.connect(t.Context()); err != nil {
		t.Error(err)
	}
}

// The only honest gateway is a guard that was busy for a moment, and that the censor blocks.
func TestAPollReachesABypassedGuardThatIsBlocked(t *testing.T) {
	t.Parallel()
	for name, dial := range map[string]func(context.Context, string) (net.Conn, error){
		"by resets": func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed },
		"by drops":  func(ctx context.Context, _ string) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() },
	} {
		w, h := newWorld(t, 4, 2), &host.Host{DialFunc: dial}
		w.client = New(Config{Host: h, Clock: h.NewClock(), Tunnel: new(openTunnel), Network: w.Network})
		t.Cleanup(w.client.Close)
		g := w.client.gateways
		bypassFirst(g)
		answers := 0
		g.poll(t.Context(), &message.AskUpdate{}, 0, func(a *attempt) bool {
			answers++
			if a.err != nil {
				t.Errorf("blocked %s, a gateway is missed: %v", name, a.err)
			}
			return true
		})
		if answers != 2 {
			t.Errorf("blocked %s, two gateways count as %d", name, answers)
		}
	}
}

// This is as far as bug 210 goes. Both of the client's guards are hostile. Five other gateways are honest, and can be reached directly.
// It cannot tell that from gateways that want its address, so it is refused for as long as the tunnel stays up.
func TestAPortalHidesTheOtherGatewaysOnlyWhileItCarriesTheClient(t *testing.T) {
	t.Parallel()
	w, tunnel := newWorld(t, 4, 7), new(narrowTunnel)
	var guards []string
	h := &host.Host{DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
		if !tunnel.down.Load() && !slices.Contains(guards, "https://"+addr) {
			t.Errorf("it shows its address to %s", addr)
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}
	w.client = New(Config{Host: h, Clock: h.NewClock(), Tunnel: tunnel, Network: w.Network})
	t.Cleanup(w.client.Close)
	guards = w.client.Guards()
	tunnel.only = guards[0]
	w.tamper = func(nth int, outcomes []message.Outcome) {
		if nth < 2 {
			clear(outcomes)
		}
	}
	for range 8 {
		if w.client.askTime(t.Context()) {
			t.Fatal("it heard the council")
		}
	}
	tunnel.down.Store(true)
	for failures := 0; !w.client.askTime(t.Context()); failures++ {
		if failures == 7 {
			t.Fatal("it never hears the council")
		}
	}
}

// The line is down for a minute. Then TCP connects, and the gateways have 3 s in which to finish a handshake.
func TestAClientWhoseLineComesBackDialsFewGateways(t *testing.T) {
	for late := range 15 {
		synctest.Test(t, func(t *testing.T) {
			var listed []record.Gateway
			for i := range 16 {
				listed = append(listed, record.Gateway{URL: fmt.Sprintf("https://g%d.example/", i)})
			}
			back := time.Now().Add(time.Minute + time.Duration(late)*time.Second)
			ctx, cancel := context.WithDeadline(t.Context(), back.Add(3*time.Second))
			defer cancel()
			var reached atomic.Int32
			g := NewGateways(line.NewMeter(func(ctx context.Context, _ string) (net.Conn, error) {
				if !host.Sleep(ctx, time.Until(back)) {
					return nil, ctx.Err()
				}
				reached.Add(1)
				conn, far := net.Pipe()
				go io.Copy(io.Discard, far)
				return conn, nil
			}), nil, listed)
			defer g.Close()
			for host.Sleep(ctx, time.Second) {
				g.connect(ctx)
			}
			// Dials that timed out have made room for others, which may be waiting too.
			if n := reached.Load(); n > 2*schedule.Usual {
				t.Errorf("back after %d s: %d gateways saw its address", 60+late, n)
			}
		})
	}
}

type lifelineTunnel struct {
	openTunnel
	dials atomic.Int32
}

func (*lifelineTunnel) Up() bool         { return false }
func (*lifelineTunnel) OnLifeline() bool { return true }

func (t *lifelineTunnel) Dial(ctx context.Context, addr string) (net.Conn, error) {
	t.dials.Add(1)
	return t.openTunnel.Dial(ctx, addr)
}

func TestTheLifelineIsTheLastWayToAGateway(t *testing.T) {
	t.Parallel()
	for _, blocked := range []bool{false, true} {
		w, tunnel := newWorld(t, 4, 6), new(lifelineTunnel)
		h := &host.Host{DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
			if blocked {
				<-ctx.Done()
			}
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}}
		w.client = New(Config{Host: h, Clock: h.NewClock(), Tunnel: tunnel, Network: w.Network})
		defer w.client.Close()
		if _, err := w.redeem(t); err != nil || (tunnel.dials.Load() > 0) != blocked {
			t.Errorf("with the gateways blocked, %v: %d dials through the lifeline, and %v", blocked, tunnel.dials.Load(), err)
		}
	}
}

// The client's first guard is hostile and its second is down. One other gateway takes that one's place.
func TestAPortalCannotHideTheOtherGateways(t *testing.T) {
	t.Parallel()
	w, tunnel := newWorld(t, 4, 7), new(narrowTunnel)
	var guards []string
	dialled := new(sync.Map)
	h := &host.Host{DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
		if dialled.Store(addr, true); strings.HasSuffix(guards[1], addr) {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}
	w.client = New(Config{Host: h, Clock: h.NewClock(), Tunnel: tunnel, Network: w.Network})
	t.Cleanup(w.client.Close)
	guards = w.client.Guards()
	withNext := w.client.gateways.urls(false)[:3]
	tunnel.only = guards[0]
	w.tamper = func(nth int, outcomes []message.Outcome) {
		if nth == 0 {
			clear(outcomes)
		}
	}
	for failures := 0; !w.client.askTime(t.Context()); failures++ {
		if failures == 7 {
			t.Fatal("it never hears the council")
		}
	}
	wantOnly(t, withNext, dialled)
}

func TestAPortalAndBothGuardsCannotHideTheOtherGateways(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 210, "it never hears the council")
	w, tunnel := newWorld(t, 4, 7), new(narrowTunnel)
	w.connectedBy(t, tunnel)
	tunnel.only = w.client.Guards()[0]
	w.tamper = func(nth int, outcomes []message.Outcome) {
		if nth < schedule.Guards {
			clear(outcomes)
		}
	}
	for failures := 0; !w.client.askTime(t.Context()); failures++ {
		if failures == 7 {
			t.Fatal("it never hears the council")
		}
	}
}

// bypassFirst has the first guard miss a request through the tunnel.
func bypassFirst(g *Gateways) {
	g.plan(func(v schedule.View) {
		v.Tunnel = true
		g.ranking.Race(schedule.Request{}, v).Step(v)
		g.ranking.BypassMissed(v.Now)
	})
}

// A frontlessTunnel is an egress for which the roster's front has left its CDN.
type frontlessTunnel struct{ openTunnel }

func (t *frontlessTunnel) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if strings.HasPrefix(addr, "gone.abroad:") {
		return nil, net.ErrClosed
	}
	return t.openTunnel.Dial(ctx, addr)
}

// Bug 4254: fronts change with no amendment, so the roster's may be gone.
func TestAConnectedClientHidesItsAddressAfterAChangeOfFronts(t *testing.T) {
	t.Parallel()
	roster, direct := *newWorld(t, 4, 1).Roster(), new(atomic.Int32)
	gateway := roster.Gateways[0]
	gateway.Front = "gone.abroad"
	meter := line.NewMeter(func(context.Context, string) (net.Conn, error) {
		direct.Add(1)
		return nil, net.ErrClosed
	})
	g := NewGateways(meter, new(frontlessTunnel), []record.Gateway{gateway})
	defer g.Close()
	if _, err := g.pathsTo(1, true)[0].Ask(t.Context(), &message.Ping{}); err != nil || direct.Load() > 0 {
		t.Errorf("through the tunnel: %v, with %d direct dials", err, direct.Load())
	}
}
