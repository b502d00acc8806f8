package testbed_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proxy/flows"
	"example.com/hopscotch/internal/server/frontdoor"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// A udpCall is what the answers to twenty datagrams a second have shown.
type udpCall struct {
	mu      sync.Mutex
	exits   map[string]bool
	last    time.Time
	longest time.Duration // between two
}

// beginCall sends through a table of flows, as the proxy and the TUN do, until hangUp is called.
func beginCall(w *testbed.World, p *testbed.Person) (_ *udpCall, hangUp func()) {
	call, site := &udpCall{exits: map[string]bool{}, last: time.Now()}, w.UDPSite()
	table := &flows.Table{Dial: p.Client.DialContext, Failed: func(error) {}}
	ctx, cancel := context.WithCancel(w.T.Context())
	var sending sync.WaitGroup
	sending.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			table.Send(ctx, "app", site, []byte(strings.Repeat("a", 100)), call.hear)
		}
	})
	return call, func() {
		cancel()
		sending.Wait()
		table.Wait()
	}
}

func (c *udpCall) hear(answer []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, exit, _ := strings.Cut(string(answer), " ")
	c.exits[exit], c.longest, c.last = true, max(c.longest, time.Since(c.last)), time.Now()
}

// The new relay may be at the same portal or at another, so each case has several people.
func TestACallKeepsItsExitFromRelayToLifelineToRelay(t *testing.T) {
	t.Parallel()
	type line struct{ added, longestGap time.Duration }
	for _, carrier := range tier.Pick([]kinds.Kind{kinds.TCP}, []kinds.Kind{kinds.TCP, kinds.UDP, kinds.TLS}) {
		for _, l := range tier.Pick([]line{{0, 2500 * time.Millisecond}}, []line{{0, 2500 * time.Millisecond}, {time.Second, 25 * time.Second}}) {
			for i := range tier.Pick(1, 4) {
				run(t, fmt.Sprint(carrier, "+", l.added, "-", i), testbed.Plan{Lifelines: 1, Carrier: carrier, People: 4}, func(w *testbed.World) {
					p := w.People[i]
					w.Delay(l.added, p)
					p.Open()
					p.AwaitRelay(time.Minute)
					call, hangUp := beginCall(w, p)
					time.Sleep(10 * time.Second)
					w.Block(p.Relay())
					w.Await("the person is on the lifeline", time.Minute, func() bool { return p.Client.Status().Lifeline })
					p.AwaitRelay(2 * time.Minute)
					time.Sleep(20 * time.Second)
					hangUp()
					if gap := max(call.longest, time.Since(call.last)); len(call.exits) != 1 || gap > l.longestGap {
						w.T.Errorf("the call left from %v, and stopped for %v", call.exits, gap)
					}
				})
			}
		}
	}
}

func TestTrafficFlowsAgainWithinTwoSecondsOfABlock(t *testing.T) {
	t.Parallel()
	for _, carrier := range []kinds.Kind{kinds.TCP, kinds.UDP, kinds.TLS} {
		run(t, carrier.String(), testbed.Plan{Lifelines: 1, Carrier: carrier}, func(w *testbed.World) {
			p := w.People[0]
			p.LongestWait()
			w.Block(p.Relay())
			p.AwaitRelay(time.Minute)
			if wait := p.LongestWait(); wait > 2*time.Second {
				w.T.Errorf("a page took %v", wait)
			}
		})
	}
}

// One has the handshake with the portal, and the other the question and its answer.
func TestAnAnswerThroughALifelineTakesTwoRequests(t *testing.T) {
	t.Parallel()
	var answered atomic.Int64
	testbed.Run(t, wrapped(func(ctx context.Context, honest frontdoor.Job) []byte { defer answered.Add(1); return honest(ctx) }), func(w *testbed.World) {
		p := w.People[0]
		relay := p.Relay()
		p.Rest()
		time.Sleep(20 * time.Second)
		w.Block(relay)
		conn, err := p.Client.DialContext(w.T.Context(), "tcp", w.SecondSite(func(_ context.Context, c net.Conn) { io.Copy(c, c) }))
		if err != nil {
			w.T.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, "?")
		if _, err := conn.Read(make([]byte, 1)); err != nil || answered.Load() != 2 {
			w.T.Errorf("it took %d (%v)", answered.Load(), err)
		}
	})
}

func TestSomeoneWhoComesToADeadRelaysSuccessorCallsNoLifeline(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var requests atomic.Int64
	testbed.Run(t, wrapped(func(ctx context.Context, honest frontdoor.Job) []byte { requests.Add(1); return honest(ctx) }), func(w *testbed.World) {
		p := w.People[0]
		relay := p.Relay()
		p.Close()
		relay.PowerOff()
		time.Sleep(5 * time.Minute)
		p.Open()
		p.AwaitRelay(2 * time.Second)
		if requests.Load() > 0 {
			w.T.Errorf("it had %d requests", requests.Load())
		}
	})
}

// Without a lifeline it takes 7 s, and the page that shows it may come a second later.
func TestASlowLifelineDoesNotDelayAMove(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, delay := range []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second, time.Hour} {
		run(t, delay.String(), wrapped(func(ctx context.Context, honest frontdoor.Job) []byte {
			host.Sleep(ctx, delay)
			return honest(ctx)
		}), func(w *testbed.World) {
			p := w.People[0]
			w.Block(p.Relay())
			p.AwaitRelay(9 * time.Second)
		})
	}
}
