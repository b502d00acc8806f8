package portal

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/portal/siblings"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// A portal may reach most nodes, and still none of one relay's replicas. A write that gets no answer only
// makes it look, since a relay can bring that about. It asks the relay to move if its own pings get no answer
// either, while a sibling's do. So a shard that is down for all moves nobody.
const (
	checkShardsEvery = 5 * time.Second
	shardPingWait    = 5 * time.Second
	// shardChecks is how many checks on end must find that. They outlast the edges of an outage that both portals see.
	shardChecks = 3
	// maxShardChecks bounds how many shards are checked at once.
	maxShardChecks = 64
)

// noteDelivery has the shard checked, if a write to most of its replicas reached none.
func (a *attachment) noteDelivery(g record.Grant, d *message.Delivered) {
	reached := func(o message.Outcome) bool { return o.Delivery == message.Answered || o.Delivery == message.Busy }
	table := a.mirror.Table(g.Epoch)
	if table == nil || len(d.Outcomes) < keyspace.Majority(record.Replicas) || slices.ContainsFunc(d.Outcomes, reached) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.relay.unanswered == nil {
		a.relay.unanswered = &uplink.Shard{Epoch: g.Epoch, Index: keyspace.ShardOf(g.Region, table.Header().Shards)}
	}
}

func (p *portal) watchShards(ctx context.Context) {
	var found map[uplink.Shard]int // by how many checks on end each was better reached from a sibling
	var lost []uplink.Shard        // those that the last check missed
	for host.Sleep(ctx, checkShardsEvery) {
		suspects := p.unansweredShards(lost)
		shards := slices.SortedFunc(maps.Keys(suspects), func(a, b uplink.Shard) int { return found[b] - found[a] })
		shards = shards[:min(len(shards), maxShardChecks)]
		missed, better := make([]bool, len(shards)), make([]bool, len(shards))
		var checks sync.WaitGroup
		for i, shard := range shards {
			checks.Go(func() {
				missed[i] = p.missesShard(ctx, shard)
				better[i] = missed[i] && p.siblingReaches(ctx, shard)
			})
		}
		checks.Wait()

		before := found
		found, lost = map[uplink.Shard]int{}, nil
		p.mu.Lock()
		for i, shard := range shards {
			if missed[i] {
				lost = append(lost, shard)
			}
			if better[i] {
				found[shard] = before[shard] + 1
			}
			for _, r := range suspects[shard] {
				if !better[i] {
					r.unanswered = nil
				} else if found[shard] >= shardChecks {
					r.askToMove(time.Now())
				}
			}
		}
		if len(lost) == 0 {
			p.reach.shards = time.Now()
		}
		p.mu.Unlock()
	}
}

// unansweredShards returns the shards to check, and whose they are. A portal that is cut off moves all its relays instead.
func (p *portal) unansweredShards(lost []uplink.Shard) map[uplink.Shard][]*relay {
	p.mu.Lock()
	defer p.mu.Unlock()
	suspects, cutOff := map[uplink.Shard][]*relay{}, p.reach.cutOff(time.Now())
	for _, shard := range lost { // It is checked until it answers, though its relays may have left.
		if shard.Epoch >= p.conditions.present {
			suspects[shard] = nil
		}
	}
	for _, r := range p.relays {
		switch {
		case r.unanswered == nil:
		case cutOff || r.uplink == nil || r.unanswered.Epoch < p.conditions.present:
			r.unanswered = nil
		default:
			suspects[*r.unanswered] = append(suspects[*r.unanswered], r)
		}
	}
	return suspects
}

// replicasOf returns nil for a shard that the portal does not know.
func (p *portal) replicasOf(shard uplink.Shard) []record.Peer {
	table := p.mirror.Table(shard.Epoch)
	if table == nil {
		return nil
	}
	proof, _ := table.Proof(shard.Index)
	return proof.Serving()
}

// missesShard reports whether no replica answers. One is enough, since it passes records on. If it took a
// majority, one hostile replica beside three dead ones could send a relay back and forth.
func (p *portal) missesShard(ctx context.Context, shard uplink.Shard) bool {
	ctx, cancel := context.WithTimeout(ctx, shardPingWait)
	defer cancel()
	for a := range p.client.AskAll(ctx, p.replicasOf(shard), &message.Ping{}) {
		if a.Reached() {
			return false
		}
	}
	<-ctx.Done() // Pings may fail at once, and shardChecks must not then pass sooner.
	return true
}

// siblingReaches reports whether a sibling has room, and reaches most of a shard.
func (p *portal) siblingReaches(ctx context.Context, shard uplink.Shard) bool {
	ctx, cancel := context.WithTimeout(ctx, shardPingWait)
	defer cancel()
	return siblings.Any(ctx, p.peers.Siblings(), uplink.RoomFor, &shard) == liveness.Passed
}

// replicasFor returns those that keep the registrations under a grant.
func (p *portal) replicasFor(g record.Grant) []record.Peer {
	table := p.mirror.Table(g.Epoch)
	if table == nil {
		return nil
	}
	return p.replicasOf(uplink.Shard{Epoch: g.Epoch, Index: keyspace.ShardOf(g.Region, table.Header().Shards)})
}
