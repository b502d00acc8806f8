package seating

import "slices"

const (
	// sweepEpochs is how long the sweep takes to go round all identities.
	sweepEpochs = 2
	// maxSweep is the most shards that one call of Advance sweeps.
	maxSweep = 16
)

// sweep takes lapsed identities out of their homes, and forgets those whose
// vouchers have expired. It does the few shards whose turn has come, so no block's
// work depends on how long the council has stood still.
func (s *State) sweep() {
	const shards = 1 << shardBits
	due := uint64((s.now - s.set.Genesis) * (shards / sweepEpochs) / s.set.Epoch.Milliseconds())
	if due > s.swept+shards {
		s.swept += (due - s.swept - 1) / shards * shards // whole rounds need not be made up
	}
	for range min(due-s.swept, maxSweep) {
		shard := &s.identities.shards[s.swept%shards]
		s.swept++
		for i := range *shard {
			if who := &(*shard)[i]; who.member() && s.lapsed(who) {
				s.drop(s.homes.get(who.home), who)
			}
		}
		s.identities.count -= len(*shard)
		*shard = slices.DeleteFunc(*shard, func(who identity) bool { return uint64(who.Paid)+s.set.Forget < s.epoch })
		s.identities.count += len(*shard)
	}
}
