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

// maxSearches bounds how often one lookup changes its mind about the epoch.
const maxSearches = 4

// A Result is the outcome of a lookup. Its relays have verified even if it failed.
type Result struct {
	Shard  *keyspace.Shard // nil if it got no further than asking for that
	Relays []record.Relay  // certainly unexpired, the newest first
	// Candidates are the Relays, and those whose leases cannot be judged. They are
	// worth dialling, but are no answer to a lookup.
	Candidates []record.Relay
	Majority   bool // Relays has every registration that was saved
	Unsure     bool // there might be a Majority if the clock were told the time
	Bytes      int  // posted to and received from gateways, for the replicas
}

// A search is a lookup in one epoch.
type search struct {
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
	timeIsTold := sync.OnceValue(func() bool { return c.askTime(ctx) })
	var s *search
	epoch := c.Epoch()
	for range maxSearches {
		s = c.search(ctx, epoch, id, early)
		next, rumoured := c.epochToAsk(), c.rumouredEpoch()
		// An epoch that has no directory may be one that has yet to come.
		unsure := s.Unsure || s.Shard == nil && rumoured != epoch
		stoppedEarly := false
		switch {
		case !unsure:
		case !c.clock.IsSet() && rumoured != epoch: // there may be a relay to dial, even if the council is down
			next = rumoured
		case timeIsTold():
			// The time may make a majority of the answers, or show that one should not have counted.
			wasDone := s.state.Done()
			s.judge(c)
			next, stoppedEarly = c.epochToAsk(), wasDone && !s.state.Done()
		default:
			next, s.Unsure = rumoured, true
		}
		if s.Majority || ctx.Err() != nil || next == epoch && !stoppedEarly {
			break
		}
		epoch = next
	}
	s.Unsure = s.Unsure && !timeIsTold()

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
	c.UpdateRosters(ctx)            // a record that did not verify may be signed by a council not yet heard of
	c.gateways.moveNth(first, last) // or the gateways may be withholding answers
	return s.Result, &RetryError{s.state.RetryAfter, NoQuorum}
}

// epochToAsk returns the present epoch, or the next if that may be about to begin.
func (c *Client) epochToAsk() uint32 {
	return c.network.Params().EpochAt(c.clock.Span().Latest.Add(lookup.Margin))
}

// rumouredEpoch returns the present epoch by a gateway's word, if one has answered.
func (c *Client) rumouredEpoch() uint32 {
	return c.network.Params().EpochAt(c.gateways.rumouredTime(c.clock.Now()))
}

func (c *Client) search(ctx context.Context, epoch uint32, id *wallet.Identity, early func([]record.Relay)) *search {
	s := &search{id: id}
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
		err := c.send(ctx, r, func(i int, reply message.Reply, time timebound.Witness) {
			s.tally.Add(asks[i], reply, time.Sent, time.Received)
		})
		// Replicas that were only late get longer in the next round. If the gateways
		// are busy or out of reach, that would do no better.
		if !r.delivered {
			s.err = err
		}
		s.Bytes += r.bytes
		s.judge(c)
		if early != nil && len(s.Candidates) > 0 {
			early(s.Candidates)
		}
	}
	return s
}

// judge sums a search up by what is now known of the time.
func (s *search) judge(c *Client) {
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
