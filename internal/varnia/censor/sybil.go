package censor

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
	"example.com/hopscotch/internal/varnia/scribe"
)

// A sybil is one of the censor's identities.
type sybil struct {
	c      *campaign
	id     *clienttest.Identity
	log    scribe.Client
	runner *clienttest.Requester

	shards   sync.Map           // by epoch; a client keeps only the last
	fetching singleflight.Group // a race needs one shard for all its gateways

	mu     sync.Mutex
	opened map[record.Hash]record.Relay // since its last round
}

func (c *campaign) enlist(id *clienttest.Identity) *sybil {
	s := &sybil{
		c: c, id: id, runner: clienttest.NewRequester(c.anywhere, c.Network, c.clock),
		opened: map[record.Hash]record.Relay{},
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s.log = scribe.Client{Log: c.History, Who: history.Member{Role: history.Sybil, Index: len(c.sybils)}}
	c.sybils = append(c.sybils, s)
	return s
}

func (s *sybil) run() {
	c, params := s.c, s.c.Network.Params()
	next := c.begin().Add(rand.N(c.period()))
	for c.sleepUntil(next) {
		s.round()
		next = time.Now().Add(c.period()/2 + rand.N(c.period()))
		// Near a boundary, replicas may answer for the epochs on both sides of it.
		edge := params.End(params.EpochAt(time.Now())).Add(rand.N(2*params.Slack()) - params.Slack())
		if c.uses(scenario.TimeShift) && edge.After(time.Now()) && edge.Before(next) {
			next = edge
		}
	}
}

// round does everything that the strategies in force call for, all at once.
func (s *sybil) round() {
	c, now := s.c, s.c.Network.Params().EpochAt(time.Now())
	entries := []entry{c.entries[rand.IntN(len(c.entries))]}
	if c.uses(scenario.Race) {
		entries = c.entries
	}
	var wg sync.WaitGroup
	for _, e := range entries {
		wg.Go(func() { s.harvest(e, now) })
		if c.uses(scenario.CryWolf) {
			wg.Go(func() { s.cryWolf(e) })
		}
	}
	if c.uses(scenario.TimeShift) {
		for _, epoch := range []uint32{max(now, 1) - 1, now + 1, now + 2} {
			wg.Go(func() { s.harvest(entries[0], epoch) })
		}
	}
	wg.Wait()
	clear(s.opened)
}

func (s *sybil) shard(epoch uint32) (*keyspace.Shard, error) {
	if shard, ok := s.shards.Load(epoch); ok {
		return shard.(*keyspace.Shard), nil
	}
	shard, err, _ := s.fetching.Do(fmt.Sprint(epoch), func() (any, error) { return s.runner.Shard(s.c.ctx, epoch, s.id.Home.Secret) })
	if err != nil {
		return nil, err
	}
	s.shards.Store(epoch, shard)
	return shard.(*keyspace.Shard), nil
}

// harvest asks every replica for all that it holds, and takes every answer.
func (s *sybil) harvest(through entry, epoch uint32) {
	start, network := time.Now(), s.c.Network.ID()
	shard, err := s.shard(epoch)
	if err != nil {
		return
	}
	batch := &message.Batch{Epoch: epoch, Want: uint8(len(shard.Replicas())), Deadline: 2 * time.Second}
	var replyKeys []*message.ReplyKey
	for _, node := range shard.Replicas() {
		if addr, err := netip.ParseAddrPort(node.Addr); err == nil {
			s.c.Eye.Learn(s.log.Who, addr, "in the directory")
		}
		sealedRequest, replyKey, err := message.Seal(network, node.Box, &message.Lookup{Epoch: epoch, RegionSecret: shard.Epoch().RegionSecret(s.id.Home.Secret)})
		if err == nil {
			batch.SealedRequests, replyKeys = append(batch.SealedRequests, message.Addressed{To: node.Key, SealedRequest: sealedRequest}), append(replyKeys, replyKey)
		}
	}
	var delivered message.Delivered
	if reply, err := s.c.ask(through, batch); err != nil || reply.Decode(&delivered) != nil {
		return
	}
	var records [][]byte
	for i, outcome := range delivered.Outcomes[:min(len(delivered.Outcomes), len(replyKeys))] {
		var found message.Found
		if reply, err := replyKeys[i].Open(outcome.Reply); err == nil {
			s.c.Eye.search(s.log.Who, append(reply.Body, reply.Reason...), false)
			if reply.Decode(&found) == nil {
				records = append(records, found.Records...)
			}
		}
	}
	s.take(clienttest.Lookup{Epoch: shard.Epoch(), Shard: shard}, records, start)
}

// cryWolf asks the council what has become of the Sybil's relay, as if that were silent.
func (s *sybil) cryWolf(through entry) {
	start := time.Now()
	standing, _ := s.c.runner(through).AskStanding(s.c.ctx, clienttest.Question{Identity: s.id})
	s.takeFromCouncil(standing.Records, start)
}

func (s *sybil) takeFromCouncil(records [][]byte, start time.Time) {
	if len(records) == 0 {
		return
	}
	epoch, _ := s.runner.Header(s.c.ctx, s.runner.Epoch()) // the records are worth having without it
	s.take(clienttest.Lookup{Epoch: epoch, Council: true}, records, start)
}

// take opens whatever it can, expired, superseded or another region's, and logs it.
func (s *sybil) take(l clienttest.Lookup, records [][]byte, start time.Time) {
	seen := map[record.Hash]bool{}
	for _, raw := range records {
		if digest := record.Digest(raw); !seen[digest] {
			seen[digest] = true
			if relay, ok := s.open(digest, raw); ok {
				l.Relays = append(l.Relays, relay)
			}
		}
	}
	l.Identity, l.Took = s.id, time.Since(start)
	s.log.Greedy(l)
}

func (s *sybil) open(digest record.Hash, raw []byte) (record.Relay, bool) {
	s.mu.Lock()
	relay, ok := s.opened[digest]
	s.mu.Unlock()
	if ok {
		return relay, true
	}
	e, err := record.VerifyRegistration(s.c.Network, raw)
	if err == nil {
		relay, err = e.Open(s.id.Key)
	}
	if err != nil {
		return relay, false
	}
	s.mu.Lock()
	s.opened[digest] = relay
	s.mu.Unlock()
	s.learn(clienttest.Remember([]record.Relay{relay})[0])
	return relay, true
}

func (s *sybil) learn(relay clienttest.Relay) {
	s.c.Eye.Learn(s.log.Who, relay.Contact.Addr, "in a registration")
	s.c.exploit(s.log.Who, relay)
}
