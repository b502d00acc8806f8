package discover

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
)

// lookupTimings are how long the gateway waits for replicas in each round.
// The first is short because the replicas not yet asked are a better bet than
// a slow one; the last is long enough for a replica set that is only far away.
var lookupTimings = [maxRounds]timing{
	{usual: 200 * time.Millisecond, most: 400 * time.Millisecond},
	{usual: 500 * time.Millisecond, most: time.Second},
	{usual: 500 * time.Millisecond, most: 2 * time.Second},
}

// MaxLate is the longest that the gateway waits for servers without which there is no answer.
const MaxLate = 5 * time.Second

// nextRound returns a round of a lookup, and which of the shard's replicas it asks. So many have replied already.
//
// Short rounds are wasted if the gateway is so far away that the replicas may be as far from it, or if they
// have just been. The first round then asks them all. That and any later round that lacks a majority waits for one.
//
// A short round that brings nothing is not sent to other gateways, which would have no longer. The next round is.
func (c *Client) nextRound(l *epochLookup, number, replied int) (*round, []int) {
	asks, want := l.tally.Next()
	r := &round{number: number, want: want, timing: lookupTimings[min(number, maxRounds-1)]}
	far := number == 0 && (c.Line().RTT() > lookupTimings[maxRounds-2].most || c.farReplicas.Load())
	if far {
		asks, _ = l.tally.Next()
	}
	r.mayBeSilent = true
	if lacking := l.Shard.Majority() - replied; lacking > 0 && (far || number > 0) {
		if number == 0 || number == maxRounds-1 {
			r.linger = r.timing.most
		}
		r.want, r.timing = lacking, timing{usual: lookupTimings[maxRounds-1].usual, most: MaxLate}
		r.mayBeSilent = replied > 0
	}
	r.timing.brief = true
	for _, i := range asks {
		r.servers = append(r.servers, l.Shard.Replicas()[i])
	}
	return r, asks
}

// shouldSweep reports whether the usual rounds have left a lookup short of replicas that another gateway may reach.
// If they or the gateways were busy, more requests would only add to that.
func (c *Client) shouldSweep(ctx context.Context, l *epochLookup) bool {
	unasked, _ := l.tally.Next()
	short := !l.done() && l.err == nil && l.tally.Lacking() > 0 && len(unasked) >= l.tally.Lacking()
	return short && !dueOf(ctx).IsZero() && len(c.gateways.urls(false)) > maxRounds
}

// sweep is nextRound for the one that goes through every gateway.
func (c *Client) sweep(l *epochLookup) (*round, []int) {
	r := &round{number: maxRounds, want: l.tally.Lacking(), timing: timing{most: MaxLate}, enough: func() bool { return l.tally.Lacking() <= 0 }}
	asks, _ := l.tally.Next()
	for _, i := range asks {
		r.servers = append(r.servers, l.Shard.Replicas()[i])
	}
	return r, asks
}

// maxEpochTries bounds how often one lookup starts again, as it learns more about the time.
const maxEpochTries = 4

// maxEarly is the longest that a lookup waits for its epoch to begin, or a lease to end, rather than being refused.
const maxEarly = 2 * time.Second

// maxPoll is the longest that a lookup waits for every gateway to tell the time.
const maxPoll = 10 * time.Second

// A Result is the outcome of a lookup.
type Result struct {
	Shard  *keyspace.Shard // nil if it got no further than asking for that
	Relays []record.Relay  // certainly unexpired, the newest first; none without a Majority
	// Candidates are the Relays, and those that may have expired or been withdrawn. The latter
	// may be dialled, but a lookup never returns them (P2 in docs/promises.md).
	Candidates []record.Relay
	Majority   bool // Relays has every registration that was saved
	Unsure     bool // there might be a Majority if the clock were set
	PutOff     bool // or once the replicas that said Retry are ready
	Bytes      int  // sent to and received from gateways, for the replicas
	// Hold is how long, as of Judged, the replicas that put it off say that may be. It is zero if they do not say.
	// For Ending, see [lookup.Result].
	Hold, Ending time.Duration
	// Judged is when the leases were last judged, by time.Now. Nothing is waited for after that.
	Judged time.Time
	// Rechecked is for a caller to note when it last asked whether they had Lapsed.
	Rechecked time.Time

	judgedBy []timebound.Sample // every time by which the leases had to be running
}

// Lapsed reports whether one of the Relays has lost most of its [lookup.Margin] since it was judged, as it can if the process stands still.
func (r Result) Lapsed() bool {
	now := host.Steady()
	return slices.ContainsFunc(r.judgedBy, func(s timebound.Sample) bool {
		return slices.ContainsFunc(r.Relays, func(relay record.Relay) bool { return !s.At(now).Before(relay.Expires().Add(-lookup.Margin / 2)) })
	})
}

// Latest returns the latest that the time can now be, by what the leases were judged by. It is zero if none were.
func (r Result) Latest() (latest time.Time) {
	for _, s := range r.judgedBy {
		if t := s.At(host.Steady()).Latest; t.After(latest) {
			latest = t
		}
	}
	return latest
}

// An epochLookup is a lookup in one epoch.
type epochLookup struct {
	Result
	id    *wallet.Identity
	tally *lookup.Tally // nil without a Shard
	state lookup.Result
	err   error // why the replicas could not be asked, or a key not be fetched

	lacking *bls.Key // see unseal

	basis
	gatewayTimes []timebound.Sample // of those that carried its rounds
	disputed     bool               // they alone say that a lease has ended
}

// A basis is what a lookup knows of the time, beyond the client's span.
type basis struct {
	confirmed bool // the council has just set the clock
	// allGateways is nil unless the council and the portals have been tried. It returns [Client.gatewayTimes].
	allGateways func() []timebound.Sample
	// until is how long to go on asking the replicas that have not replied, beyond the usual rounds.
	until time.Time
}

// Lookup finds the relays of an identity's home. Unless a majority of replicas
// answered and there are some, it also returns an error.
// Early, if not nil, is given the candidates as they verify.
func (c *Client) Lookup(ctx context.Context, id *wallet.Identity, early func([]record.Relay)) (Result, error) {
	// The council is asked the time at most once, and only if it is needed.
	councilSetsClock := sync.OnceValue(func() bool { return c.askTime(ctx) })
	l, epoch := new(epochLookup), c.Epoch()
	for range maxEpochTries {
		l = c.lookupIn(ctx, epoch, id, early, l.basis)
		next, reported := c.epochToAsk(l), c.reportedEpoch()
		// The client's clock may be in an epoch that the servers have forgotten. A gateway's word for that
		// is enough only if no replica answered.
		unheard := len(l.gatewayTimes) == 0
		unsure := l.Unsure || reported != epoch && !l.Majority && (unheard || councilSetsClock())
		again := false
		switch {
		case !unsure:
		case !c.clock.IsSet() && reported != epoch: // This finds a relay to dial even if the council is down.
			next = reported
		case councilSetsClock():
			// Judged by the right time, the replies may now make a majority, or may no longer.
			wasDone, repeated := l.state.Done(), l.confirmed
			l.confirmed = true
			l.evaluate(c)
			l.awaitEpoch(ctx, c)
			// If they still leave it in doubt they may only have been slow, which makes their times look late.
			next, again = c.epochToAsk(l), l.Unsure && !repeated || wasDone && !l.state.Done()
		case l.disputed:
			c.gateways.demoteFirst()
			again = true
		default:
			next, l.Unsure = reported, true
		}
		worthRepeating := next != epoch || again
		if l.Majority || ctx.Err() != nil || !worthRepeating {
			break
		}
		epoch = next
	}
	l.Unsure = l.Unsure && !councilSetsClock()
	return c.conclude(ctx, l)
}

// LookupUnaided is for when a Lookup was Unsure, and the portals have been tried too. It does not ask the
// council the time again. If the clock still leaves it in doubt, it goes by [lookup.Tally.Corroborated].
// Up to until, if that is not zero, it keeps asking replicas that it lacks for a majority.
func (c *Client) LookupUnaided(ctx context.Context, id *wallet.Identity, until time.Time, early func([]record.Relay)) (Result, error) {
	return c.withoutCouncil(ctx, id, early, basis{allGateways: sync.OnceValue(func() []timebound.Sample { return c.gatewayTimes(ctx) }), until: until})
}

// Scout is for when the council is silent, and the portals have yet to be tried. It asks nobody the time.
func (c *Client) Scout(ctx context.Context, id *wallet.Identity, early func([]record.Relay)) (Result, error) {
	return c.withoutCouncil(ctx, id, early, basis{allGateways: func() []timebound.Sample { return nil }})
}

// LookupTimed is for when the council has just set the clock, but is too slow to be asked again.
func (c *Client) LookupTimed(ctx context.Context, id *wallet.Identity, early func([]record.Relay)) (Result, error) {
	return c.withoutCouncil(ctx, id, early, basis{confirmed: true})
}

func (c *Client) withoutCouncil(ctx context.Context, id *wallet.Identity, early func([]record.Relay), unaided basis) (Result, error) {
	var l *epochLookup
	epoch := c.Epoch()
	for range maxEpochTries {
		l = c.lookupIn(ctx, epoch, id, early, unaided)
		next := c.reportedEpoch() // The span may be too wide to name one.
		if l.state.Stale && !l.Unsure {
			next = c.network.Params().EpochAt(l.state.Latest.Add(lookup.Margin))
		} else if !l.state.ReplicaTime.IsZero() {
			next = c.network.Params().EpochAt(l.state.ReplicaTime.Add(lookup.Margin))
		}
		if l.Majority || ctx.Err() != nil || next == epoch && !l.disputed {
			break
		}
		if epoch = next; l.disputed {
			c.gateways.demoteFirst()
		}
	}
	return c.conclude(ctx, l)
}

// conclude returns a lookup's outcome. If that has relays, nothing has been waited for since their leases were judged.
func (c *Client) conclude(ctx context.Context, l *epochLookup) (Result, error) {
	switch {
	case l.Majority && len(l.Relays) > 0:
		return l.Result, nil
	case ctx.Err() != nil:
		return l.Result, ctx.Err()
	case l.Majority:
		return l.Result, &RetryError{l.state.RetryAfter, NoRelay}
	case l.err != nil:
		return l.Result, l.err
	case l.Unsure:
		return l.Result, &RetryError{l.state.RetryAfter, NoTime}
	}
	c.updateRosters(ctx) // a record that did not verify may be signed under a newer roster
	c.gateways.rotate()
	return l.Result, &RetryError{l.state.RetryAfter, NoQuorum}
}

// epochToAsk returns the present epoch, or the next if that may be about to begin.
func (c *Client) epochToAsk(l *epochLookup) uint32 {
	return c.network.Params().EpochAt(c.clock.Span().Reaching(l.state.Latest).Latest.Add(lookup.Margin))
}

// reportedEpoch returns the present epoch according to a gateway, or by the client's clock if none has answered.
func (c *Client) reportedEpoch() uint32 {
	return c.network.Params().EpochAt(c.gateways.reportedTime(c.clock.Now()))
}

func (c *Client) lookupIn(ctx context.Context, epoch uint32, id *wallet.Identity, early func([]record.Relay), b basis) *epochLookup {
	l := c.askReplicas(ctx, epoch, id, early, b)
	if c.distrustRecalled(l) {
		l = c.askReplicas(ctx, epoch, id, early, b)
	}
	// A lease that is just ending may be neither returned nor left out. The replicas are asked again, since it may have been renewed.
	if lapse := l.state.Lapse; lapse > 0 && lapse <= maxEarly && host.Sleep(ctx, lapse+time.Millisecond) {
		l = c.askReplicas(ctx, epoch, id, early, b)
	}
	if l.lacking != nil {
		l.id, l.err = c.fetchKey(ctx, id, *l.lacking)
		l.offer(c, early)
	}
	return l
}

func (c *Client) askReplicas(ctx context.Context, epoch uint32, id *wallet.Identity, early func([]record.Relay), b basis) *epochLookup {
	l := &epochLookup{id: id, basis: b}
	if l.Shard, l.err = c.Shard(ctx, epoch, id.Home.Secret); l.err != nil {
		l.Unsure = !c.clock.IsSet()
		return l
	}
	replicas := l.Shard.Replicas()
	request := &message.Lookup{Epoch: epoch, RegionSecret: l.Shard.Epoch().RegionSecret(id.Home.Secret), Ahead: c.ahead.Load()}
	ahead := false
	defer func() { c.ahead.Store(ahead && !l.Majority) }()
	l.tally = lookup.New(c.network, l.Shard, request.RegionSecret, rand.Perm(len(replicas)))
	replied := 0
	ask := func(r *round, asks []int) error {
		r.request, r.epoch = request, epoch
		err := c.sendRound(ctx, r, func(i int, reply message.Reply, time timebound.Sample) {
			if !l.tally.Add(asks[i], reply, time.Sent, time.Received) {
				return
			}
			ahead = ahead || c.clock.Now().Sub(time.At(host.Steady()).Latest) > c.network.Params().Slack()/2
			if replied++; replied == l.Shard.Majority() {
				far := time.Received.Sub(time.Sent)-c.Line().RTT() > lookupTimings[maxRounds-2].most
				c.farReplicas.Store(far || r.enough == nil && r.number >= maxRounds-1)
			}
		})
		// Replicas that were only late get longer in the next round. If the gateways
		// are busy or out of reach, another round would not help.
		if !r.delivered {
			l.err = err
		}
		l.Bytes, l.gatewayTimes = l.Bytes+r.bytes, append(l.gatewayTimes, r.gatewayTimes...)
		l.offer(c, early)
		return err
	}
	var began time.Time // the last round
	for number, silent := 0, false; !l.done() && !silent; number++ {
		if number >= maxRounds && !(l.persists(replied) && host.Sleep(ctx, lookup.DefaultHint-time.Since(began))) {
			break
		}
		began = time.Now()
		r, asks := c.nextRound(l, number, replied)
		if len(asks) == 0 {
			break
		}
		silent = ask(r, asks) != nil // Each gateway has waited for as long as any will.
		if (silent || number == maxRounds-1) && c.shouldSweep(ctx, l) {
			ask(c.sweep(l))
		}
	}
	l.awaitEpoch(ctx, c)
	return l
}

// offer is evaluate, which also gives early any candidates.
func (l *epochLookup) offer(c *Client, early func([]record.Relay)) {
	l.evaluate(c)
	if early != nil && len(l.Candidates) > 0 {
		early(l.Candidates)
		l.evaluate(c) // That may have taken time.
	}
}

// persists reports whether to wait for more replicas, now that some have replied. To begin again would throw those replies away.
func (l *epochLookup) persists(replied int) bool {
	return replied > 0 && replied < l.Shard.Majority() && l.err == nil && time.Now().Before(l.until)
}

// awaitEpoch waits out the last moments before the epoch has certainly begun, and judges the replies again.
func (l *epochLookup) awaitEpoch(ctx context.Context, c *Client) {
	for l.state.Early > 0 && l.state.Early <= maxEarly && host.Sleep(ctx, l.state.Early+time.Millisecond) {
		l.evaluate(c)
	}
}

// done reports whether to ask no more replicas. An unaided lookup needs a majority even to learn the time.
func (l *epochLookup) done() bool {
	return l.state.Done() && !(l.allGateways != nil && l.state.ReplicaTime.IsZero())
}

// evaluate updates the Result from the replies so far, and the present state of the clock.
func (l *epochLookup) evaluate(c *Client) {
	if l.tally == nil {
		return
	}
	// Decrypting takes time, so the leases are judged again after it.
	for range 2 {
		l.Judged = time.Now()
		l.judge(c)
		l.Candidates, l.lacking = c.unseal(l.id, l.state.Candidates)
	}
	l.Majority, l.Unsure, l.Relays = l.state.Majority && !l.disputed && l.lacking == nil, l.state.Unsure || l.disputed, nil
	if l.PutOff, l.Hold, l.Ending = l.state.PutOff, l.state.Hold, l.state.Ending; l.Majority { // Fewer replicas may all have missed a withdrawal.
		l.Relays = l.Candidates
	}
}

// judge sets state and disputed.
func (l *epochLookup) judge(c *Client) {
	now, span := host.Steady(), c.clock.Span()
	l.state = l.tally.Result(now, span)
	if l.allGateways != nil && l.state.Unsure {
		if narrowed := l.tally.Narrowed(now, span, c.clock.Now()); narrowed.Known() {
			span, l.state = narrowed, l.tally.Result(now, narrowed)
		} else if l.tally.Bears(now, c.ownTime()) { // Only then is it worth showing its address to every gateway.
			gateways := l.allGateways()
			now = host.Steady()
			if span = l.tally.Corroborated(now, c.ownTime(), gateways); span.Known() {
				l.state = l.tally.Result(now, span)
			}
		}
	}
	l.judgedBy = []timebound.Sample{{Said: timebound.Exactly(l.state.LeasesBy), Sent: now, Received: now}}
	l.disputed = l.state.Majority && !l.confirmed && l.tally.Disputed(now, span, l.gatewayTimes)
}

// ownTime returns the client's span or, if it has none, its wall clock.
func (c *Client) ownTime() timebound.Span {
	if span := c.clock.Span(); span.Known() {
		return span
	}
	return timebound.Exactly(c.clock.Wall())
}

// gatewayTimes asks every gateway the time. It returns nil unless all answer, since the one that
// does not may be the only honest one.
func (c *Client) gatewayTimes(ctx context.Context) []timebound.Sample {
	var times []timebound.Sample
	all := c.gateways.poll(ctx, message.AskRosters(c.network), 0, func(a *attempt) bool {
		times = append(times, a.sample(a.reply))
		return a.err == nil
	})
	if !all {
		return nil
	}
	return times
}
