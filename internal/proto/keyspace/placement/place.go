package placement

import (
	"bytes"
	"net/netip"
	"slices"

	"example.com/hopscotch/internal/proto/record"
)

// Place assigns nodes to shards, and returns each shard as indexes into nodes.
//
// The beacon shuffles the nodes, so none can choose its shard. Each is in one shard, except
// that the last few shards are filled up with nodes from the start of the shuffle. A shard has
// as few replicas in any one wide prefix as the list allows, and then avoids two in one prefix.
func Place(nodes []record.Peer, beacon record.Hash, p record.Params) [][]int {
	return placeIn(record.Replicas, nodes, beacon, p)
}

// placeIn is Place for shards of so many replicas.
func placeIn(replicas int, nodes []record.Peer, beacon record.Hash, p record.Params) [][]int {
	order := make([]int, len(nodes))
	ranks := make([]record.Hash, len(nodes))
	prefixes, wide := make([]netip.Prefix, len(nodes)), make([]netip.Prefix, len(nodes))
	for i, node := range nodes {
		addr, _ := netip.ParseAddrPort(node.Addr) // those that do not parse share one prefix
		order[i], ranks[i], prefixes[i] = i, record.Sum("place", beacon[:], node.Key[:]), p.Prefix(addr.Addr())
		wide[i] = record.WidePrefix(addr.Addr())
	}
	slices.SortStableFunc(order, func(a, b int) int { return bytes.Compare(ranks[a][:], ranks[b][:]) })

	size := min(replicas, len(nodes))
	quota := leastQuota(wide, size)
	shards := make([][]int, shardsFor(len(nodes), replicas))
	waiting := slices.Clone(order)
	for r := range shards {
		shard := make([]int, 0, size)
		allowed := func(n int) bool {
			neighbours := 0
			for _, m := range shard {
				if wide[m] == wide[n] {
					neighbours++
				}
			}
			return neighbours < quota && !slices.Contains(shard, n)
		}
		apart := func(n int) bool {
			return !slices.ContainsFunc(shard, func(m int) bool { return prefixes[m] == prefixes[n] }) && allowed(n)
		}
		deal := func(fits func(int) bool) {
			for i := 0; i < len(waiting) && len(shard) < size; i++ {
				if n := waiting[i]; fits(n) {
					shard = append(shard, n)
					copy(waiting[1:], waiting[:i]) // those passed over keep their turn
					waiting, i = waiting[1:], i-1
				}
			}
			for i := 0; i < len(order) && len(shard) < size; i++ {
				if fits(order[i]) {
					shard = append(shard, order[i])
				}
			}
		}
		deal(apart)
		deal(allowed)
		shards[r] = shard
	}
	return shards
}

func shardsFor(nodes, replicas int) int { return (nodes + replicas - 1) / replicas }

// leastQuota returns the fewest nodes from each prefix with which a shard can be filled.
func leastQuota(prefixes []netip.Prefix, size int) int {
	counts := map[netip.Prefix]int{}
	for _, prefix := range prefixes {
		counts[prefix]++
	}
	for quota := 1; ; quota++ {
		places := 0
		for _, count := range counts {
			places += min(count, quota)
		}
		if places >= size {
			return quota
		}
	}
}
