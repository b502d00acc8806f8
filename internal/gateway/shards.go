package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/server/rpc"
)

// shardsAtOnce is how many shards a round tries, with one ping for each. It has pingWait for them.
const shardsAtOnce, pingWait = 64, 5 * time.Second

var errNoShard = errors.New("no node of one shard has answered for over a minute, so its lookups through this gateway fail. The outage may be theirs: " +
	"if they are up, let this machine reach them all; if they are down, keep this gateway running")

// A shardSweep goes round an epoch's shards. It stays with each, trying its replicas in turn, until one answers.
type shardSweep struct {
	table  *placement.Table
	next   uint32
	misses map[uint32]int // in a row, of the shards that it stays with
}

// watchShards finds a shard of which the gateway reaches no node, however many others answer. It runs until ctx ends.
func (g *gateway) watchShards(ctx context.Context, cfg Config) {
	client := rpc.NewClient(g.network, rpc.PoolConfig{Dial: cfg.Host.Dial, MaxConns: 2 * shardsAtOnce})
	defer client.Close()
	for sweep := new(shardSweep); host.Sleep(ctx, pingNodesEvery); {
		if table := g.mirror.Table(g.network.Params().EpochAt(g.clock.Now())); table != nil && !g.callers.crowded.within(pingNodesEvery) {
			g.missesShard.Store(sweep.round(ctx, client, table))
		}
	}
}

// round reports whether some shard has now been silent through all its replicas, and through roundsOfPatience.
func (s *shardSweep) round(ctx context.Context, client *rpc.Client, table *placement.Table) (lost bool) {
	if s.table == nil || !s.table.Header().Same(table.Header()) {
		*s = shardSweep{table: table, misses: map[uint32]int{}}
	}
	for shards := table.Header().Shards; len(s.misses) < min(int(shards), shardsAtOnce); s.next = (s.next + 1) % shards {
		if _, stays := s.misses[s.next]; !stays {
			s.misses[s.next] = 0
		}
	}
	ctx, cancel := context.WithTimeout(ctx, pingWait)
	defer cancel()
	var pings sync.WaitGroup
	var mu sync.Mutex
	silent := map[uint32]int{}
	for index, misses := range s.misses {
		shard, _ := table.Proof(index)
		pings.Go(func() {
			if _, err := client.Ask(ctx, shard.Replicas[misses%len(shard.Replicas)], &message.Ping{}); !(rpc.Answer{Err: err}).Reached() {
				mu.Lock()
				defer mu.Unlock()
				silent[index] = misses + 1
				lost = lost || misses+1 >= max(len(shard.Replicas), roundsOfPatience)
			}
		})
	}
	pings.Wait()
	s.misses = silent
	return lost
}
