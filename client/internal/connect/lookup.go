package connect

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// checkInEvery is how often, in epochs, a client tells the council that its identity is still in use.
const checkInEvery = 28

// maxPutOff outlasts the holds of replicas that have restarted twice, and the seconds that they may take to find each other first.
const maxPutOff = 2*message.StoreEvery + 10*time.Second

// maxHolds ends the wait for replicas that keep saying that their hold is nearly over.
const maxHolds = 5 * time.Minute

// afterHold allows for a relay's write and a lookup's next try, once a hold is over.
const afterHold = 4 * time.Second

// persistFor is how long a lookup without the council waits for the replicas that it lacks. The next would
// first have to ask the time again, which can take half of P1's 30 s.
const persistFor = 25 * time.Second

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
	ctx, start := discover.Awaited(ctx), time.Now()
	var r discover.Result
	for range 2 {
		r, err = c.findChecked(ctx, id)
		r.Rechecked = time.Now()
		if !r.Lapsed() {
			break
		}
		r.Relays, r.Majority, err = nil, false, &discover.RetryError{After: lookup.DefaultHint, Cause: discover.Busy}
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
	r, err := c.find(ctx, id, early)
	c.noteLookup(id, r, err, start)
	return r, err
}

func (c *Client) noteLookup(id *wallet.Identity, r discover.Result, err error, start time.Time) {
	if r.Shard != nil && c.savedShard.Swap(r.Shard) != r.Shard {
		c.wg.Go(c.save) // Leases have been judged, so this is not waited for.
	}
	if c.cfg.OnLookup != nil {
		c.cfg.OnLookup(id, r, err, time.Since(start))
	}
}

// find calls early, if that is not nil, with the relays worth dialling as soon as
// they have verified. If the council cannot say the time, a portal is asked.
func (c *Client) find(ctx context.Context, id *wallet.Identity, early func([]record.Relay)) (discover.Result, error) {
	r, err := c.servers.Lookup(ctx, id, early)
	if !r.Unsure || ctx.Err() != nil {
		return r, err
	}
	w := c.newTellers(ctx)
	defer w.dismiss()
	if w.askTunnel(); early == nil { // Otherwise the caller is already dialling these relays.
		w.askThrough(r.Candidates, true)
	}
	w.await()
	return c.servers.LookupUnaided(ctx, id, time.Time{}, early)
}

// findChecked is find for relays that will be returned. It has the time checked, however good the clock looks.
//
// Without the council, each of the other tellers can take a third of P1's 30 s, and so can the replicas. So all are asked
// at once. Relays come only from a pass over the replicas that began after that, or a pause meanwhile would go unnoticed.
func (c *Client) findChecked(ctx context.Context, id *wallet.Identity) (discover.Result, error) {
	w := c.newTellers(ctx)
	defer w.dismiss()
	persistUntil := time.Now().Add(persistFor)
	askPortals := func(found []record.Relay) { w.askThrough(found, !c.clock.IsSet()) }
	shard := w.fetchShard(id)
	told, err := w.askUsual(func() { askPortals(nil) })
	if err != nil {
		return discover.Result{}, err
	} else if told {
		shard()
		w.dismiss()
		if r, err := c.find(ctx, id, nil); !r.Unsure || !c.servers.PollTime(ctx, discover.MaxLate, nil) {
			return r, err
		}
		return c.servers.LookupTimed(ctx, id, nil) // The council was too late for find.
	}
	w.askGateways()
	askPortals(nil)

	until, atLast, repeated := time.Now().Add(maxPutOff), time.Now().Add(maxHolds), false
	asked := 0 // how many tellers the last pass came after
	r, err := c.servers.Scout(w.untilTold(), id, askPortals)
	if w.council.Load() || errors.Is(err, context.Canceled) { // That pass began too soon to count, and may have been cut short.
		r = discover.Result{Unsure: true}
	}
	for ctx.Err() == nil {
		w.askThrough(r.Candidates, r.Unsure)
		retry, hinted := errors.AsType[*discover.RetryError](err)
		if r.PutOff { // It waits for the end of the replicas' hold, since the caller's next lookup would have to ask the time again.
			if r.Ending > 0 { // That would now take longer than the hold.
				until = machine.Earliest(machine.Latest(until, r.Judged.Add(r.Ending+afterHold)), atLast)
			}
			if !hinted || time.Until(until) < retry.After || outlasts(r, until) || !host.Sleep(ctx, retry.After) {
				return r, err
			}
		} else if hinted && retry.Cause == discover.NoQuorum && !repeated { // For the same reason, late replicas get one more pass.
			repeated = true
		} else if asked == w.asked || !r.Unsure && len(r.Relays) == 0 {
			// A council that is only late can still settle a doubt.
			if r, err = w.judge(r, err); !r.Unsure || w.council.Load() || !w.poll(ctx, discover.MaxLate) {
				return r, err
			}
		}
		w.await()
		asked = w.asked
		var next discover.Result
		var nextErr error
		if w.council.Load() {
			next, nextErr = c.servers.LookupTimed(ctx, id, askPortals)
		} else {
			next, nextErr = c.servers.LookupUnaided(ctx, id, persistUntil, askPortals)
		}
		if (r.PutOff || repeated && hinted) && ctx.Err() != nil { // The caller is still told when to come back.
			return r, err
		}
		r, err = next, nextErr
	}
	return discover.Result{}, ctx.Err()
}

// outlasts reports whether the hold that put a lookup off will not be over in time, as after a second restart. The lookup then
// gives up at once, so that the caller's next can ask the time during the hold. Late in a hold, a near thing is waited for.
func outlasts(r discover.Result, until time.Time) bool {
	left := until.Sub(r.Judged)
	return left < r.Hold || r.Hold > message.StoreEvery/2 && left < r.Hold+afterHold
}

// found gives the machine an identity's relays, unless the client has moved since.
func (c *Client) found(id *wallet.Identity, relays []record.Relay, all bool) {
	c.update(func() {
		if c.wallet.Identity.Seed == id.Seed {
			c.step(machine.Found{Relays: saved.Remember(relays), All: all})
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
	if c.checkInIsDue(id) {
		switch now, err := c.checkIn(c.ctx, id); {
		case now.Home != id.Home:
			l, lookupErr = c.lookup(c.ctx, now, nil)
		case id.Receipt != nil && !errors.Is(err, discover.ErrUnknown): // Any other can wait for the next refresh.
			lookupErr = errors.Join(lookupErr, err)
		}
	}
	err := c.servers.Prefetch(c.ctx)
	c.tunnel.Forget(c.servers.Network().Removed)
	c.found(id, l.Candidates, l.Majority)
	c.save()
	if w := c.snapshot(); !w.Private {
		_ = c.servers.PrefetchKeys(c.ctx, w.Identity) // There are days in which to try again.
	}
	return errors.Join(lookupErr, err)
}

// keepKey saves another key to the client's home.
func (c *Client) keepKey(fetched *wallet.Identity) {
	c.update(func() {
		if id := c.wallet.Identity; id != nil && id.Home == fetched.Home {
			c.wallet.Identity = id.WithKey(fetched.Key)
			c.wg.Go(c.save)
		}
	})
}
