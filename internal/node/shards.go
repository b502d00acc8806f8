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
	"example.com/hopscotch/internal/server/directory"
)

// followShards keeps the clock, the rosters and the node's shards current until ctx ends.
func (n *node) followShards(ctx context.Context, source *directory.Source) {
	p := n.Network.Params()
	directory.Follow(ctx, min(p.Epoch/2, 5*time.Minute), func() bool {
		fetched := true
		offered, _ := source.Refresh(ctx, n.knows)
		for _, epoch := range offered {
			n.fetchShards(ctx, source, epoch)
			fetched = fetched && n.knows(epoch)
		}
		n.change(func(r *replica.Replica, _ replica.Now) {
			for _, epoch := range directory.Outdated(n.sources, n.epochs) {
				delete(n.epochs, epoch)
				r.DropEpoch(epoch)
			}
		})
		host.Wake(n.toSync)
		epoch := p.EpochAt(n.clock.Now())
		return fetched && n.knows(epoch) && n.knows(epoch+1) && n.clock.IsSet()
	})
}

func (n *node) knows(epoch uint32) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.epochs[epoch]
}

// fetchShards asks several sources, since any one of them could leave a shard out.
func (n *node) fetchShards(ctx context.Context, source *directory.Source, epoch uint32) {
	taken := source.Fetch(ctx, &control.AskNodeShards{Epoch: epoch, Node: n.self.Key}, n.Network.Roster().HonestAmong(), func(reply message.Reply) (err error) {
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
	// If it was given no shard, and by too few sources to include an honest one, it asks again next time.
	if taken >= n.Network.Roster().HonestAmong() ||
		slices.ContainsFunc(n.replica.Shards(), func(shard *keyspace.Shard) bool { return shard.Epoch().Number() == epoch }) {
		n.epochs[epoch] = true
	}
}
