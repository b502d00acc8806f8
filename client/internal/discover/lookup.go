package discover

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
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

// maxEpochTries bounds how often one lookup starts again, as it learns more about the time.
const maxEpochTries = 4

// A Result is the outcome of a lookup. Its relays have verified even if it failed.
type Result struct {
	Shard  *keyspace.Shard // nil if it got no further than asking for that
	Relays []record.Relay  // certainly unexpired, the newest first
	// Candidates are the Relays, and those that may have expired, for all the clock can tell. The latter
	// may be dialled, but P2 forbids returning them from a lookup.
	Candidates []record.Relay
	Majority   bool // Relays has every registration that was saved
	Unsure     bool // there might be a Majority if the clock were set
	Bytes      int  // sent to and received from gateways, for the replicas
}

// An epochLookup is a lookup in one epoch.
type epochLookup struct {
	Result
	id    *wallet.Identity
	tally *lookup.Tally // nil without a Shard
	state lookup.Result
	err   error // why the replicas could not be asked
}

// Lookup finds the relays of an identity's home. Unless a majority of replicas
// answered and there are some, it also returns an error.
// Early, if not nil, is given the candidates as they verify.
func (c *Client) Lookup(ctx context.Context, id *wallet.Identity, early func([]record.Relay)) (Result, error) {
	// The council is asked the time at most once, and only if it is needed.
	councilSetsClock := sync.OnceValue(func() bool { return c.askTime(ctx) })
	var s *epochLookup
	epoch := c.Epoch()
	for range maxEpochTries {
		s = c.lookupIn(ctx, epoch, id, early)
		next, reported := c.epochToAsk(), c.reportedEpoch()
		// If the shard could not be had, the client's clock may be in the wrong epoch.
		unsure := s.Unsure || (s.Shard == nil && reported != epoch)
		stoppedEarly := false
		switch {
		case !unsure:
		case !c.clock.IsSet() && reported != epoch: // This finds a relay to dial even if the council is down.
			next = reported
		case councilSetsClock():
			// With the right time the replies may make a majority, or one may no longer count.
			wasDone := s.state.Done()
			s.evaluate(c)
			next, stoppedEarly = c.epochToAsk(), wasDone && !s.state.Done()
		default:
			next, s.Unsure = reported, true
		}
		worthRepeating := next != epoch || stoppedEarly
		if s.Majority || ctx.Err() != nil || !worthRepeating {
			break
		}
		epoch = next
	}
	s.Unsure = s.Unsure && !councilSetsClock()

	switch {
	case s.Majority && len(s.Relays) > 0:
		return s.Result, nil
	case ctx.Err() != nil:
		return s.Result, ctx.Err()
	case s.Majority:
		return s.Result, &RetryError{s.state.RetryAfter, NoRelay}
	case s.err != nil:
		return s.Result, s.err
	case s.Unsure:
		return s.Result, &RetryError{s.state.RetryAfter, NoTime}
	}
	c.updateRosters(ctx)     // a record that did not verify may be signed under a newer roster
	c.gateways.demoteFirst() // or the gateways may be withholding answers
	return s.Result, &RetryError{s.state.RetryAfter, NoQuorum}
}

// epochToAsk returns the present epoch, or the next if that may be about to begin.
func (c *Client) epochToAsk() uint32 {
	return c.network.Params().EpochAt(c.clock.Span().Latest.Add(lookup.Margin))
}

// reportedEpoch returns the present epoch according to a gateway, or by the client's clock if none has answered.
func (c *Client) reportedEpoch() uint32 {
	return c.network.Params().EpochAt(c.gateways.reportedTime(c.clock.Now()))
}

func (c *Client) lookupIn(ctx context.Context, epoch uint32, id *wallet.Identity, early func([]record.Relay)) *epochLookup {
	s := &epochLookup{id: id}
	if s.Shard, s.err = c.Shard(ctx, epoch, id.Home.Secret); s.err != nil {
		s.Unsure = !c.clock.IsSet()
		return s
	}
	replicas := s.Shard.Replicas()
	request := &message.Lookup{Epoch: epoch, RegionSecret: s.Shard.Epoch().RegionSecret(id.Home.Secret)}
	s.tally = lookup.New(c.network, s.Shard, request.RegionSecret, rand.Perm(len(replicas)))
	for number := 0; number < maxRounds && !s.state.Done() && s.err == nil; number++ {
		asks, want := s.tally.Next()
		if len(asks) == 0 {
			break
		}
		r := &round{number: number, request: request, epoch: epoch, want: want, timing: lookupTimings[number]}
		for _, i := range asks {
			r.servers = append(r.servers, replicas[i])
		}
		err := c.sendRound(ctx, r, func(i int, reply message.Reply, time timebound.Sample) {
			s.tally.Add(asks[i], reply, time.Sent, time.Received)
		})
		// Replicas that were only late get longer in the next round. If the gateways
		// are busy or out of reach, another round would not help.
		if !r.delivered {
			s.err = err
		}
		s.Bytes += r.bytes
		s.evaluate(c)
		if early != nil && len(s.Candidates) > 0 {
			early(s.Candidates)
		}
	}
	return s
}

// evaluate updates the Result from the replies so far, and the present state of the clock.
func (s *epochLookup) evaluate(c *Client) {
	if s.tally == nil {
		return
	}
	s.state = s.tally.Result(host.Steady(), c.clock.Span())
	s.Majority, s.Unsure = s.state.Majority, s.state.Unsure
	s.Candidates = unseal(s.id, s.state.Candidates)
	s.Relays = slices.DeleteFunc(slices.Clone(s.Candidates), func(r record.Relay) bool { return !slices.Contains(s.state.Entries, r.Entry) })
}

// unseal decrypts the contacts in an identity's entries. It skips any that its relay sealed wrongly.
func unseal(id *wallet.Identity, entries []*record.Entry) (relays []record.Relay) {
	for _, entry := range entries {
		if relay, err := entry.Open(id.Key); err == nil {
			relays = append(relays, relay)
		}
	}
	return relays
}
