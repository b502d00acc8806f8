package lifelinehttp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/testbed/tier"
)

// A node of a CDN has few connections to the lifeline. Beyond them it refuses and asks for a long wait, or queues.
type node struct {
	server   *Server
	addr     netip.Addr
	conns    chan struct{}
	queues   bool
	requests atomic.Int64
}

type nodeKey struct{}

func (*node) Close()          {}
func (*node) MayFreeze() bool { return false }

func (n *node) Post(ctx context.Context, body []byte, _ time.Duration) ([]byte, error) {
	const toClient, toLifeline = 40 * time.Millisecond, 10 * time.Millisecond
	n.requests.Add(1)
	host.Sleep(ctx, toClient)
	defer host.Sleep(ctx, toClient)
	if len(body) > gatewayhttp.MaxWhole-numberSize-tagSize {
		return nil, errors.New("403 Forbidden")
	}
	select {
	case n.conns <- struct{}{}:
	default:
		if !n.queues {
			return nil, &gatewayhttp.BusyError{RetryAfter: 10 * time.Second, Stated: true, Doubtful: true}
		}
		n.conns <- struct{}{}
	}
	defer func() { <-n.conns }()
	host.Sleep(ctx, toLifeline)
	defer host.Sleep(ctx, toLifeline)
	serve, err := n.server.Parse(body)
	if err != nil {
		return nil, err
	}
	return serve(context.WithValue(ctx, nodeKey{}, n.addr)), ctx.Err()
}

// A crowd uses one lifeline, whose portal echoes, on a fake clock.
type crowd struct {
	*testing.T
	server *Server
	tasks  sync.WaitGroup
	nodes  byte
}

func withCrowd(t *testing.T, test func(*crowd)) {
	synctest.Test(t, func(t *testing.T) {
		c := &crowd{T: t}
		c.server = NewServer(func(context.Context, []byte, func()) (Upstream, error) {
			near, far := net.Pipe()
			c.tasks.Go(func() { io.Copy(far, far) })
			return paced{near, rate.NewLimiter(256e3, 128<<10)}, nil
		}, func(ctx context.Context) netip.Addr { return ctx.Value(nodeKey{}).(netip.Addr) })
		t.Cleanup(c.tasks.Wait)
		t.Cleanup(c.server.Close)
		test(c)
	})
}

func (c *crowd) node(conns int, queues bool) *node {
	c.nodes++
	return &node{server: c.server, addr: netip.AddrFrom4([4]byte{192, 0, 2, c.nodes}), conns: make(chan struct{}, conns), queues: queues}
}

// each has everyone act at some moment within spread, and returns the longest that it took any.
func (c *crowd) each(people int, spread time.Duration, act func(person int)) time.Duration {
	took := make([]time.Duration, people)
	var all sync.WaitGroup
	for i := range people {
		all.Go(func() {
			time.Sleep(spread * time.Duration(i) / time.Duration(people))
			began := time.Now()
			act(i)
			took[i] = time.Since(began)
		})
	}
	all.Wait()
	return slices.Max(took)
}

func (c *crowd) join(n *node) *Conn {
	for hint := new(Hint); ; time.Sleep(time.Second) {
		if conn, err := Open(c.Context(), Heeding(n, hint), nil, []byte("hi")); err == nil {
			c.tasks.Go(func() { conn.Run(c.Context()) })
			io.ReadFull(conn, make([]byte, 2))
			return conn
		}
	}
}

func (c *crowd) echo(conn *Conn, size int) {
	sent, got := noise(3, size), make([]byte, size)
	c.tasks.Go(func() { conn.Write(sent) })
	if _, err := io.ReadFull(conn, got); err != nil || !slices.Equal(got, sent) {
		c.Errorf("the echo failed: %v", err)
	}
}

func TestACrowdIsServedThroughFewConnections(t *testing.T) {
	tier.Slow(t)
	for _, size := range []struct {
		conns, people int
		arrival       time.Duration
	}{{16, 20, time.Second}, {16, 60, time.Second}, {16, 60, time.Minute}, {6, 12, time.Second}, {200, 600, 2 * time.Second}} {
		for _, queues := range []bool{false, true} {
			t.Run(fmt.Sprint(size, queues), func(t *testing.T) {
				withCrowd(t, func(c *crowd) {
					full, roomy, conns := c.node(size.conns, queues), c.node(1000, false), make([]*Conn, size.people)
					c.each(30, time.Second, func(int) { c.join(roomy) })
					joining := c.each(size.people, size.arrival, func(i int) { conns[i] = c.join(full) })
					var echoing time.Duration
					for _, idle := range []time.Duration{0, 3 * time.Second, 11 * time.Second, 47 * time.Second} {
						time.Sleep(idle)
						echoing = max(echoing, c.each(size.people, 2*time.Second, func(i int) { c.echo(conns[i], 1000) }))
					}
					t.Log(joining, echoing, full.requests.Load())
					if joining > 4*time.Second || echoing > 4*time.Second {
						c.Errorf("joining took %v, and an echo %v", joining, echoing)
					}
				})
			})
		}
	}
}

func TestPeopleAtTheirFullRateLeaveConnectionsForOthers(t *testing.T) {
	tier.Slow(t)
	withCrowd(t, func(c *crowd) {
		n, conns := c.node(16, true), make([]*Conn, 20)
		c.each(len(conns), time.Second, func(i int) { conns[i] = c.join(n) })
		var light time.Duration
		heavy := c.each(len(conns), 0, func(i int) {
			if i > 0 {
				c.echo(conns[i], 1e6)
				return
			}
			for range 5 {
				time.Sleep(time.Second)
				light = max(light, c.each(1, 0, func(int) { c.echo(conns[0], 100) }))
			}
		})
		if t.Log(light, heavy); light > time.Second || heavy > 20*time.Second {
			t.Errorf("a small echo took %v, and the large ones %v", light, heavy)
		}
	})
}

func TestAFrontWithNoLimitIsNotPolled(t *testing.T) {
	tier.Slow(t)
	for _, people := range []int{3, 30, 300} {
		withCrowd(t, func(c *crowd) {
			n := c.node(1000, false)
			c.each(people, 10*time.Second, func(int) { c.echo(c.join(n), 50_000) })
			time.Sleep(10 * time.Second)
			n.requests.Store(0)
			time.Sleep(100 * time.Second)
			if got := n.requests.Load(); got > int64(11*people+900) {
				t.Errorf("%d idle people made %d requests in 100 s", people, got)
			} else {
				t.Log(people, got)
			}
		})
	}
}

// Bug 4398. A share of the budget pays for about 290 requests.
func TestIdlePeopleBehindAFrontsLimitPollSeldom(t *testing.T) {
	tier.Slow(t)
	withCrowd(t, func(c *crowd) {
		const people = 60
		n, conns := c.node(16, true), make([]*Conn, people)
		c.each(people, time.Second, func(i int) { conns[i] = c.join(n) })
		time.Sleep(5 * time.Minute)
		each := n.requests.Load() / people
		echoing := c.each(people, 2*time.Second, func(i int) { c.echo(conns[i], 1000) })
		t.Log(each, echoing)
		if each > 70 || echoing > 4*time.Second {
			t.Errorf("each made %d requests in five minutes, and an echo then took %v", each, echoing)
		}
	})
}

func TestManySmallWritesShareARequest(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		n := c.node(1000, false)
		conn := c.join(n)
		c.tasks.Go(func() { io.Copy(io.Discard, conn) })
		for range 500 {
			conn.Write(make([]byte, 100))
			time.Sleep(20 * time.Millisecond)
		}
		if got := n.requests.Load(); got > 230 {
			t.Errorf("ten seconds of a call took %d requests", got)
		}
	})
}

// A refusing front passes requests on, unless it has a refusal for them.
type refusing struct {
	Poster
	refusal  atomic.Pointer[error]
	refusals atomic.Int64
}

func (r *refusing) Post(ctx context.Context, body []byte, hold time.Duration) ([]byte, error) {
	if err := r.refusal.Load(); err != nil {
		r.refusals.Add(1)
		host.Sleep(ctx, 50*time.Millisecond)
		return nil, *err
	}
	return r.Poster.Post(ctx, body, hold)
}

func TestAFrontThatRefusesIsNotPressed(t *testing.T) {
	for name, want := range map[string]struct {
		refusal error
		tries   int64
	}{
		"any status":       {errors.New("the gateway answered 421 Misdirected Request"), 2},
		"busy":             {&gatewayhttp.BusyError{RetryAfter: 2 * time.Second}, 3},
		"with a time":      {&gatewayhttp.BusyError{RetryAfter: 20 * time.Second, Stated: true}, 1},
		"its front's time": {&gatewayhttp.BusyError{RetryAfter: 5 * time.Second, Stated: true, Doubtful: true}, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			front, began := new(refusing), time.Now()
			front.refusal.Store(&want.refusal)
			_, err := Open(t.Context(), Heeding(front, new(Hint)), nil, nil)
			if err == nil || front.refusals.Load() != want.tries || time.Since(began) > time.Second {
				t.Errorf("%s: %v after %d tries in %v", name, err, front.refusals.Load(), time.Since(began))
			}
		})
	}
}

func TestAStreamWaitsAsLongAsItsFrontAsks(t *testing.T) {
	for _, doubtful := range []bool{false, true} {
		withCrowd(t, func(c *crowd) {
			front, hint := &refusing{Poster: c.node(10, false)}, new(Hint)
			conn, err := Open(c.Context(), Heeding(front, hint), nil, nil)
			if err != nil {
				c.Fatal(err)
			}
			c.tasks.Go(func() { conn.Run(c.Context()) })
			c.echo(conn, 100)
			front.refusal.Store(new(error(&gatewayhttp.BusyError{RetryAfter: 30 * time.Second, Stated: true, Doubtful: doubtful})))
			conn.Write([]byte("x"))
			time.Sleep(2 * gatewayhttp.DoubtFor)
			front.refusals.Store(0)
			if time.Sleep(15 * time.Second); front.refusals.Load() > 0 || hint.Left() == 0 {
				c.Errorf("it sent %d requests meanwhile, and has %v left", front.refusals.Load(), hint.Left())
			}
			front.refusal.Store(nil)
			if _, err := conn.Read(make([]byte, 1)); err != nil {
				c.Error(err)
			}
		})
	}
}

func TestAShortReplyToNewsTakesNoRequestOfItsOwn(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		n := c.node(1000, false)
		conn := c.join(n)
		before, b := n.requests.Load(), make([]byte, 30)
		const exchanges = 100
		for range exchanges {
			conn.Write(b)
			if _, err := io.ReadFull(conn, b); err != nil {
				t.Fatal(err)
			}
		}
		if got := n.requests.Load() - before; got > exchanges+3 {
			t.Errorf("%d exchanges took %d requests", exchanges, got)
		}
	})
}

// Their number stops rising because all have come, and not at any limit.
func TestAWaveThatHasAllArrivedIsNotPolled(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		const people, echoes = 100, 6
		n := c.node(1000, false)
		c.each(people, 2*time.Second, func(int) {
			conn := c.join(n)
			for range echoes {
				time.Sleep(time.Second)
				c.echo(conn, 200)
			}
		})
		got := n.requests.Load()
		if got > people*(2+3*echoes) {
			t.Errorf("%d people made %d requests for %d echoes each", people, got, echoes)
		}
	})
}
