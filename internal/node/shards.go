package node

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
)

// followShards keeps the clock, the rosters and the node's shards current until ctx ends.
func (n *node) followShards(ctx context.Context, source *directory.Source) {
	p := n.Network.Params()
	whole := map[uint32]bool{} // the epochs for which an honest member has told it its shards
	era := n.Network.Roster().Era
	directory.Follow(ctx, min(p.Epoch/2, 5*time.Minute), n.toFollow, func() bool {
		fetched := true
		// What it has only from other sources, or from its disk, it asks for again as the epoch comes near.
		done := func(epoch uint32) bool {
			now := p.EpochAt(n.clock.Now())
			return whole[epoch] || n.knows(epoch) && epoch != now && epoch != now+1
		}
		drop := func(r *replica.Replica, epoch uint32) {
			delete(n.epochs, epoch)
			delete(whole, epoch)
			r.DropEpoch(epoch)
		}
		offered, _ := source.Refresh(ctx, done)
		if newest := n.Network.Roster().Era; newest != era { // which may draw some directories again
			era = newest
			clear(whole)
		}
		n.change(func(r *replica.Replica, _ replica.Now) {
			for _, shard := range r.Shards() {
				if header := shard.Epoch().Header(); header.Void(n.Network) {
					drop(r, header.Epoch)
				}
			}
		})
		for _, epoch := range offered {
			if n.fetchShards(ctx, source, epoch) {
				whole[epoch] = true
			}
			fetched = fetched && n.knows(epoch)
		}
		n.change(func(r *replica.Replica, _ replica.Now) {
			for _, epoch := range directory.Outdated(n.sources, n.epochs) {
				drop(r, epoch)
			}
		})
		host.Wake(n.toSync)
		epoch := p.EpochAt(n.clock.Now())
		return fetched && whole[epoch] && whole[epoch+1] && n.clock.IsSet()
	})
}

// Anyone can cause a doubt, and each costs every member a request. So a node acts on few.
const (
	doubtEvery = time.Minute
	doubtBurst = 3
)

// doubt has the node ask the council at once, if a newer roster, a directory that it lacks or a step of the time could explain its reply.
func (n *node) doubt(reply message.Reply) {
	stale := reply.Status == message.Refused || reply.Status == message.WrongEpoch || reply.Reason == record.ErrEarly.Error()
	if (stale || replica.LacksEpoch(reply)) && len(n.toFollow) == 0 && n.doubts.Allow() {
		host.Wake(n.toFollow)
	}
}

func (n *node) knows(epoch uint32) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.epochs[epoch]
}

// fetchShards asks several sources, since any one of them could leave a shard out. It reports whether none can be missing.
func (n *node) fetchShards(ctx context.Context, source *directory.Source, epoch uint32) bool {
	taken, whole := source.FetchWhole(ctx, &control.AskNodeShards{Epoch: epoch, Node: n.self.Key}, func(reply message.Reply) (err error) {
		var shards control.NodeShards
		if err := reply.Decode(&shards); err != nil {
			return err
		}
		if shards.Header.Epoch != epoch {
			return directory.ErrOtherEpoch
		}
		n.change(func(r *replica.Replica, now replica.Now) { err = r.AddShards(&shards, now) })
		host.Wake(n.toSync)
		return err
	})
	n.mu.Lock()
	defer n.mu.Unlock()
	// If it was given no shard, and by few sources, it knows nothing yet.
	if taken >= n.Network.Roster().HonestAmong() ||
		slices.ContainsFunc(n.replica.Shards(), func(shard *keyspace.Shard) bool { return shard.Epoch().Number() == epoch }) {
		n.epochs[epoch] = true
	}
	return whole
}
