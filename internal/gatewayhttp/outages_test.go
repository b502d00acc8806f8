package gatewayhttp

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/schedule"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

// An ailing address resets some handshakes, and leaves the others waiting until it is well.
type ailing struct {
	*border
	well chan struct{}
	open atomic.Int32

	mu  sync.Mutex
	rng *rand.Rand
}

type ailingConn struct {
	net.Conn
	of      *ailing
	reset   bool
	closing sync.Once
	closed  chan struct{}
}

func (a *ailing) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := a.border.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open.Add(1)
	return &ailingConn{Conn: conn, of: a, reset: a.rng.IntN(2) == 0, closed: make(chan struct{})}, nil
}

func (c *ailingConn) Read(p []byte) (int, error) {
	select {
	case <-c.of.well:
		return c.Conn.Read(p)
	default:
	}
	if c.reset {
		return 0, syscall.ECONNRESET
	}
	select {
	case <-c.of.well:
		return c.Conn.Read(p)
	case <-c.closed:
		return 0, net.ErrClosed
	}
}

func (c *ailingConn) Close() error {
	c.closing.Do(func() { close(c.closed); c.of.open.Add(-1) })
	return c.Conn.Close()
}

// Bug 4255: a way was begun again while it had an open trial, and each of those then ended the dial.
func TestLateHandshakesNeitherFreezeAClientNorLeak(t *testing.T) {
	for seed := range uint64(tier.Pick(40, 400)) {
		fakeclock.Run(t, func(t *testing.T) {
			a := &ailing{border: newBorder(t, "192.0.2.1"), well: make(chan struct{}), rng: rand.New(rand.NewPCG(seed, 4255))}
			a.judge = func(netip.Addr, string) error { return nil }
			outage := time.Duration(5+a.rng.IntN(85)) * time.Second
			fronts := []record.Gateway{a.named("a.abroad"), a.named("b.abroad")}
			fronts[0].IP, fronts[1].IP = a.addrs[0], a.addrs[0]
			c := NewCensored(fronts[0], a.dial, a.experience())
			c.SetFronts(fronts)
			time.AfterFunc(outage, func() { close(a.well) })
			ctx, cancel := context.WithTimeout(t.Context(), outage+4*time.Minute)
			defer cancel()
			for _, err := c.Ask(ctx, &message.Ping{}); err != nil; _, err = c.Ask(ctx, &message.Ping{}) {
				if time.Sleep(time.Second); ctx.Err() != nil {
					t.Fatalf("seed %d: it never gets in: %v", seed, err)
				}
			}
			c.Close()
			time.Sleep(2 * time.Second)
			if n := a.open.Load(); n != 0 {
				t.Errorf("seed %d: %d connections are left open", seed, n)
			}
		})
	}
}

// An alerting connection answers a hello with BusyAlert.
func alerting() net.Conn {
	near, far := net.Pipe()
	go io.Copy(io.Discard, far)
	go io.WriteString(far, BusyAlert)
	return noAddress{near}
}

type noAddress struct{ net.Conn }

func (noAddress) RemoteAddr() net.Addr { return new(net.TCPAddr) }

// Bug 4257: DNS is used only once every gateway is lost.
func TestOnlyAGatewaysOwnRefusalKeepsItFromBeingLost(t *testing.T) {
	refusal := func(status int, wait, page string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", wait)
			w.WriteHeader(status)
			io.WriteString(w, page)
		}
	}
	for name, site := range map[string]http.HandlerFunc{
		"its own": refusal(503, "2", ""), "a page": refusal(503, "2", "no origin"), "no wait": refusal(503, "", ""),
		"a ban": refusal(429, "60", ""), "Cloudflare's": refusal(522, "120", "no origin"), "an alert": nil,
	} {
		fakeclock.Run(t, func(t *testing.T) {
			front, dial := serveEach(t, map[string]http.HandlerFunc{"a.abroad:443": site})
			if site == nil {
				dial = func(context.Context, string) (net.Conn, error) { return alerting(), nil }
			}
			e := new(Experience)
			c := NewCensored(front, dial, e)
			defer c.Close()
			lostAfter := func(d time.Duration) bool {
				for began := time.Now(); time.Since(began) < d; time.Sleep(time.Second) {
					c.Ask(t.Context(), &message.Ping{})
				}
				return !e.LostAt(front.URL).IsZero() && e.Obstacle() != schedule.NoFault
			}
			if soon, later := lostAfter(25*time.Second), lostAfter(10*time.Second); soon || later != (name != "its own") {
				t.Errorf("%s: lost within 25 s is %v, and within 35 s %v", name, soon, later)
			}
		})
	}
}

// Bug 4258: Caddy refuses a name that it lacks with that alert, and a border can send it too.
func TestAnAlertOnlyPutsThePublicResolversOff(t *testing.T) {
	for pin, want := range map[record.Hash]time.Duration{{}: 3 * time.Second, {1}: 30 * time.Second} {
		fakeclock.Run(t, func(t *testing.T) {
			began, resolvedAfter := time.Now(), new(atomic.Int64)
			dial := func(_ context.Context, addr string) (net.Conn, error) {
				if addr == "a.abroad:443" {
					return alerting(), nil
				}
				resolvedAfter.CompareAndSwap(0, int64(time.Since(began)))
				return nil, syscall.ECONNRESET
			}
			answersInAMinute(t, dial, new(Experience), record.Gateway{URL: "https://gateway.example/", Front: "a.abroad", Pin: pin})
			if got := time.Duration(resolvedAfter.Load()); got < want || got > want+5*time.Second {
				t.Errorf("a public resolver is asked after %v, and not %v", got, want)
			}
		})
	}
}

// Bug 4256: Cloudflare gives its own pages a wait of a minute or two.
func TestAFrontsErrorIsNoReasonToWait(t *testing.T) {
	for _, status := range []int{502, 504, 520, 522} {
		fakeclock.Run(t, func(t *testing.T) {
			began := time.Now()
			front, dial := serveEach(t, map[string]http.HandlerFunc{"a.abroad:443": func(w http.ResponseWriter, r *http.Request) {
				if time.Since(began) > 10*time.Second {
					answerAsAGateway(w, r)
					return
				}
				w.Header().Set("Retry-After", "60")
				w.WriteHeader(status)
			}})
			c := NewLifeline(front, dial, new(Experience))
			defer c.Close()
			for _, err := c.Ask(t.Context(), &message.Ping{}); err != nil; _, err = c.Ask(t.Context(), &message.Ping{}) {
				if busy, ok := err.(*BusyError); ok {
					t.Fatalf("%d: %v", status, busy)
				}
				time.Sleep(time.Second)
			}
		})
	}
}
