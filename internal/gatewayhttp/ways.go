package gatewayhttp

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
)

const (
	// The next way is tried once those under way have had no answer for so long.
	// One that involves a public resolver waits longer, since it shows the client's address to one more party.
	nextAfter, resolveAfter = time.Second, 3 * time.Second
	// suspectAfter is how long the last way may be silent before the gateway is reported as out of reach.
	suspectAfter = 5 * time.Second
	// leaveBusyAfter also bounds the handshakes that a real overload adds.
	leaveBusyAfter = 10 * time.Second
)

// A Method is how a front's address is found.
type Method uint8

const (
	ByName    Method = iota // as a browser would, or with no need to
	ByAddress               // from the link or the roster
	ByHTTPS                 // from a public resolver
)

func (m Method) String() string {
	return [...]string{"by name", "by its saved address", "by a public resolver"}[m]
}

// A Way is one thing to try, to reach a gateway.
type Way struct {
	Front  record.Gateway
	Method Method
}

func (w Way) hash() record.Hash {
	front := w.Front.Hash()
	return record.Sum("way", front[:], []byte{byte(w.Method)})
}

// Ways lists those through some fronts, in the order to try them on a line of which nothing is known.
func Ways(fronts []record.Gateway, resolve bool) []Way {
	var ways, last []Way
	for _, front := range fronts {
		if front = front.AsFront(); slices.Contains(ways, Way{front, ByName}) {
			continue
		}
		ways = append(ways, Way{front, ByName})
		if front.IP.IsValid() {
			ways = append(ways, Way{front, ByAddress})
		}
		if resolve && PublicName(front) != "" {
			last = append(last, Way{front, ByHTTPS})
		}
	}
	return append(ways, last...)
}

// SetFronts replaces the fronts, and closes the connections to any others. There must be one.
func (c *Client) SetFronts(fronts []record.Gateway) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Equal(fronts, c.fronts) {
		return
	}
	c.fronts, c.ways = fronts, Ways(fronts, c.censored)
	c.conns = slices.DeleteFunc(c.conns, func(cn *conn) bool {
		if c.lacks(cn.way.Front) {
			go cn.Close()
		}
		return c.lacks(cn.way.Front)
	})
}

// lacks reports whether a front is not one of the gateway's. The lock must be held.
func (c *Client) lacks(front record.Gateway) bool {
	return !slices.ContainsFunc(c.ways, func(w Way) bool { return w.Front == front })
}

// shun puts last a way that shakes hands and then fails, and leaves it if another then comes first.
func (c *Client) shun(cn *conn) {
	if c.experience.shunned.add(cn.way); c.order()[0] != cn.way {
		cn.stalled.Store(true)
	}
}

// noteAnswer shuns a way that has long said only "busy", since a front also says that when it has lost its gateway.
func (c *Client) noteAnswer(cn *conn, busy bool) {
	if c.experience.succeeded(cn.way); c.experience.shunned.busyFor(cn.way, busy) >= leaveBusyAfter {
		c.shun(cn)
	}
}

// order returns the ways, the most promising first. Other fronts come before the other ways to one that has failed.
func (c *Client) order() []Way {
	c.mu.Lock()
	defer c.mu.Unlock()
	shunned, fronts := c.experience.shunned.list(), map[record.Gateway]int{}
	for i, w := range shunned {
		fronts[w.Front] = i + 1
	}
	blame := func(w Way) int {
		if w.Method == ByHTTPS && c.experience.rank(w) < 0 { // A gateway that is down is no reason to ask a public resolver.
			return len(shunned)
		}
		return slices.Index(shunned, w)
	}
	return slices.SortedStableFunc(slices.Values(c.ways), func(a, b Way) int {
		return cmp.Or(fronts[a.Front]-fronts[b.Front], blame(a)-blame(b), c.experience.rank(b)-c.experience.rank(a))
	})
}

// A trial is a dial on one way.
type trial struct {
	conn    *conn
	began   time.Time
	reached atomic.Pointer[time.Time] // when TCP's handshake ended
	err     error                     // once it has ended
}

// silence is for how long it has had no answer, less what a line that connected so slowly may need.
func (t *trial) silence() time.Duration {
	if reached := t.reached.Load(); reached != nil {
		return t.conn.progress.Silence(*reached) - 3*reached.Sub(t.began)
	}
	return time.Since(t.began)
}

// connect tries one way, and adds the next whenever all that are open are silent, until one
// has shaken hands. It adds none while no caller waits, as when another gateway has answered.
func (c *Client) connect(session context.Context) (*conn, error) {
	dial := &Dial{Began: time.Now()}
	c.dialing.Store(dial)
	defer c.dialing.Store(new(Dial))
	ctx, cancel := context.WithCancel(session)
	defer cancel()
	var open []*trial
	var worst Fault // of those that have ended, the one that got furthest
	var err error
	var lastBegun time.Time
	order := c.order()
	for untried, ended := order, make(chan *trial); ; {
		patience := suspectAfter
		if len(untried) > 0 {
			if patience = nextAfter; untried[0].Method == ByHTTPS {
				patience = resolveAfter
			}
		}
		var wait time.Duration
		fault := worst
		for _, t := range open {
			wait, fault = max(wait, patience-t.silence()), max(fault, t.faultOf(nil))
		}
		switch {
		case wait > 0:
		case len(untried) == 0:
			c.experience.failed(c.url, dial.Began, fault)
		case len(open) == 0 && err != nil && patience == resolveAfter && lastBegun.Sub(dial.Began) < resolveAfter && time.Since(lastBegun) < resolveAfter:
			// The others have failed at once, as when a front restarts. They get that long too.
			if c.experience.failed(c.url, dial.Began, fault); worst == Overloaded || !host.Sleep(ctx, nextAfter) || c.waiting.Load() == 0 {
				return nil, err
			}
			untried = order
			continue
		case c.waiting.Load() > 0 || len(open) == 0 && err == nil:
			open, untried = append(open, c.begin(ctx, untried[0], dial, ended)), untried[1:]
			lastBegun = time.Now()
			continue
		}
		if len(open) == 0 {
			return nil, err
		}
		select {
		case <-ctx.Done():
			return nil, net.ErrClosed
		case <-time.After(cmp.Or(wait, nextAfter)):
		case t := <-ended:
			if t.err == nil {
				if c.censored {
					t.conn.noteTried(order)
				}
				return t.conn, nil
			}
			open = slices.DeleteFunc(open, func(o *trial) bool { return o == t })
			if fault := t.faultOf(t.err); fault > worst {
				worst, err = fault, t.err
			}
		}
	}
}

// begin starts a trial, which is sent on ended unless ctx ends first.
func (c *Client) begin(ctx context.Context, way Way, dial *Dial, ended chan<- *trial) *trial {
	t := newTrial(way)
	go func() {
		t.err = c.open(ctx, t, func() { c.dialing.CompareAndSwap(dial, &Dial{dial.Began, time.Now()}) })
		if ctx.Err() == nil {
			select {
			case ended <- t:
				return
			case <-ctx.Done():
			}
		}
		if t.err == nil {
			t.conn.Close()
		}
	}()
	return t
}

func newTrial(way Way) *trial {
	return &trial{conn: &conn{way: way, padding: newPadding()}, began: time.Now()}
}
