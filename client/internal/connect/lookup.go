package connect

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/tunnel"
)

// checkInEvery is how often, in epochs, a client tells the council that its identity is still in use.
const checkInEvery = 28

// maxDialForTime leaves most of P1's 30 s for the rest of a lookup.
const maxDialForTime = 15 * time.Second

// maxPutOff outlasts the hold of replicas that have restarted, and the seconds that they may take to find each other first.
const maxPutOff = message.StoreEvery + 8*time.Second

// afterHold allows for a relay's write and a lookup's next try, once a hold is over.
const afterHold = 4 * time.Second

// ErrNoIdentity is the result of a lookup by a client that has never connected.
var ErrNoIdentity = errors.New("this client has no identity yet: connect first")

// Lookup makes one verified lookup. Unless a majority of replicas answered and
// there is a relay, it returns an error and no relays.
func (c *Client) Lookup(ctx context.Context) (discover.Result, error) {
	c.mu.Lock()
	id, servers := c.wallet.Identity, c.servers
	c.mu.Unlock()
	if id == nil || servers == nil { // A private link gives an identity before its network has been fetched.
		return discover.Result{}, ErrNoIdentity
	}
	ctx, leave, err := c.enter(ctx)
	if err != nil {
		return discover.Result{}, err
	}
	defer leave()
	start := time.Now()
	var r discover.Result
	doubts, err := c.servers.CheckTime(ctx)
	if err == nil {
		r, err = doubts.Apply(c.find(ctx, id, nil, doubts))
	}
	c.noteLookup(id, r, err, start)
	if err != nil && c.ctx.Err() != nil {
		err = ErrClosed
	}
	return r, err
}

// lookup is for relays that will only be dialled. An expired one costs just the dial, so it spares the council a question.
func (c *Client) lookup(ctx context.Context, id *wallet.Identity, early func([]record.Relay)) (discover.Result, error) {
	start := time.Now()
	r, err := c.find(ctx, id, early, nil)
	c.noteLookup(id, r, err, start)
	return r, err
}

func (c *Client) noteLookup(id *wallet.Identity, r discover.Result, err error, start time.Time) {
	if c.cfg.OnLookup != nil {
		c.cfg.OnLookup(id, r, err, time.Since(start))
	}
}

// find calls early, if that is not nil, with the relays worth dialling as soon as
// they have verified. If the council cannot say the time, a portal is asked.
// With doubts that is so however good the clock looks, since a portal is the one witness that gateways cannot silence.
func (c *Client) find(ctx context.Context, id *wallet.Identity, early func([]record.Relay), doubts *discover.Doubts) (discover.Result, error) {
	r, err := c.servers.Lookup(ctx, id, early)
	told, tried := false, map[record.Key]bool{}
	askPortal := func() {
		if told = c.askPortalTime(ctx, c.tunnel, doubts); !told && early == nil { // Otherwise the caller is already dialling these relays.
			told = c.dialForTime(ctx, r.Candidates, tried, doubts, timeToDial(c.servers.Line().RTT(), r.Unsure))
		}
	}
	// Without the council, asking the time takes most of what the replicas' hold leaves of P1's 30 s.
	// So a lookup asks during the hold, and then waits for its end: the caller's next would have to ask again.
	if doubts != nil && r.PutOff && ctx.Err() == nil {
		until := time.Now().Add(maxPutOff)
		askPortal()
		r, err = c.outwait(ctx, id, until, r, err)
		if told || !slices.ContainsFunc(r.Candidates, func(relay record.Relay) bool { return !tried[relay.Grant().Relay] }) {
			return r, err
		}
	}
	if (r.Unsure || doubts != nil && len(r.Relays) > 0) && ctx.Err() == nil {
		askPortal()
		r, err = c.servers.LookupUnaided(ctx, id, early)
	}
	return r, err
}

// outwait repeats a lookup that was put off, as its hints say. If time runs out, it returns the last refusal.
func (c *Client) outwait(ctx context.Context, id *wallet.Identity, until time.Time, r discover.Result, err error) (discover.Result, error) {
	for r.PutOff {
		retry, ok := errors.AsType[*discover.RetryError](err)
		if !ok || time.Until(until) < retry.After || outlasts(r, until) || !host.Sleep(ctx, retry.After) {
			break
		}
		next, nextErr := c.servers.LookupUnaided(ctx, id, nil)
		if ctx.Err() != nil {
			break
		}
		r, err = next, nextErr
	}
	return r, err
}

// outlasts reports whether the hold that put a lookup off will not be over in time, as after a second restart. The lookup then
// gives up at once, so that the caller's next can ask the time during the hold. Late in a hold, a near thing is waited for.
func outlasts(r discover.Result, until time.Time) bool {
	left := until.Sub(r.Judged)
	return left < r.Hold || r.Hold > message.StoreEvery/2 && left < r.Hold+afterHold
}

// askPortalTime sets the clock from the portal at the end of a tunnel, which has proved that it
// belongs to an operator in the roster. It is only one server, so it cannot narrow the span.
func (c *Client) askPortalTime(ctx context.Context, t *tunnel.Client, doubts *discover.Doubts) bool {
	if t.Status().State != tunnel.Up {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, line.Patience(c.servers.Line().RTT()))
	defer cancel()
	sent := host.Steady()
	said, err := t.Time(ctx)
	received := host.Steady()
	if err != nil || !said.Known() {
		return false
	}
	doubts.Add(timebound.Sample{Said: timebound.Exactly(said.Earliest), Sent: sent, Received: received})
	return c.clock.Advance(timebound.Sample{Said: said, Sent: sent, Received: received})
}

// timeToDial is the limit on dialForTime. A lookup that is sure of its relays must fit in what the replicas' hold leaves
// of P1's 30 s, so it allows only for the dialer's guesses and the round trips of one handshake.
func timeToDial(rtt time.Duration, unsure bool) time.Duration {
	if unsure {
		return min(line.Patience(rtt), maxDialForTime)
	}
	return min(max((carrier.Timestamps+1)*time.Second, 8*rtt), maxDialForTime)
}

// dialForTime tries the relays found and then those known, unless they have been tried, until the portal behind one has told the time.
// They share one time limit, so that blocked relays cannot keep the lookup from going on without them.
func (c *Client) dialForTime(ctx context.Context, found []record.Relay, tried map[record.Key]bool, doubts *discover.Doubts, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var attempts sync.WaitGroup
	var told atomic.Bool
	before := len(tried)
	for _, relay := range append(wallet.Remember(found), c.snapshot().Relays...) {
		if tried[relay.Key] {
			continue
		}
		// A relay silently ignores a dial whose timestamp is wrong, and this clock is in doubt.
		// So each of the dialer's guesses is tried, a second apart.
		first := len(tried) - before
		tried[relay.Key] = true
		for i := range carrier.Timestamps {
			attempts.Go(func() {
				if host.Sleep(ctx, time.Duration(first+i)*time.Second) && c.askTimeThrough(ctx, relay, i+1, doubts) {
					told.Store(true)
					cancel()
				}
			})
		}
	}
	attempts.Wait()
	return told.Load()
}

func (c *Client) askTimeThrough(ctx context.Context, relay wallet.Relay, attempt int, doubts *discover.Doubts) bool {
	conn, err := c.dialRelay(ctx, relay, attempt, nil)
	if err != nil {
		return false
	}
	t := tunnel.Over(conn)
	defer t.Close()
	return c.askPortalTime(ctx, t, doubts)
}

// found gives the machine an identity's relays, unless the client has moved since.
func (c *Client) found(id *wallet.Identity, relays []record.Relay, all bool) {
	c.update(func() {
		if c.wallet.Identity.Seed == id.Seed {
			c.step(machine.Found{Relays: wallet.Remember(relays), All: all})
		}
	})
}

// requestHome sends a home request, and passes its outcome to OnHomeRequest.
func (c *Client) requestHome(ctx context.Context, req discover.HomeRequest) (discover.Answer, error) {
	start := time.Now()
	answer, err := c.servers.RequestHome(ctx, req)
	if c.cfg.OnHomeRequest != nil {
		c.cfg.OnHomeRequest(req, answer, err, time.Since(start))
	}
	return answer, err
}

// keepFresh calls refresh at least once an epoch, through the tunnel. It wakes a dormant client for that.
func (c *Client) keepFresh() {
	var backoff machine.Backoff
	c.await(c.ctx, c.up)
	// The first wait lets the user's own first request go ahead. Both use one
	// connection, so a lost packet of either would delay the other.
	wait := max(2*time.Second, 8*c.servers.Line().RTT()) + rand.N(3*time.Second)
	for host.Sleep(c.ctx, wait) && c.Connect(c.ctx) == nil {
		if f := failure(c.refresh()); f != nil {
			wait = 10 * backoff.After(f.RetryAfter, rand.Int64N)
			continue
		}
		params := c.servers.Network().Params()
		wait = params.End(c.servers.Epoch()).Sub(c.clock.Now()) + rand.N(params.Epoch/2)
		backoff, wait = machine.Backoff{}, min(wait, time.Hour+rand.N(time.Hour))
	}
}

// refresh updates the clock, the home's relays and the rosters, and checks in if that is due.
func (c *Client) refresh() error {
	id := c.snapshot().Identity
	c.askPortalTime(c.ctx, c.tunnel, nil)
	l, lookupErr := c.lookup(c.ctx, id, nil)
	// A check-in that lies ahead was made before a restore set the time back, and the council has lost it.
	if epoch := c.servers.Epoch(); !c.snapshot().Private && (epoch >= id.CheckedIn+checkInEvery || epoch < id.CheckedIn) {
		answer, err := c.requestHome(c.ctx, discover.HomeRequest{Identity: id})
		c.update(func() {
			if err == nil && c.wallet.Identity.Seed == id.Seed {
				c.wallet.Identity = answer.Identity
			}
		})
	}
	err := c.servers.Prefetch(c.ctx)
	c.tunnel.Forget(c.servers.Network().Removed)
	c.found(id, l.Candidates, l.Majority)
	c.save()
	return errors.Join(lookupErr, err)
}
