package live

import (
	"context"
	"runtime/debug"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/rpc"
	"example.com/hopscotch/internal/varnia/hostile"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

// runJamVouchers plays jam_vouchers, in a process of its own so that it has its processors.
func (c *country) runJamVouchers(ctx context.Context, _ plan.Portion) error {
	if !c.sleepUntil(ctx, c.Scenario.Censor.Wake.Duration) {
		return nil
	}
	debug.SetGCPercent(2000) // Each hash allocates its memory, and collecting it would take most of the time.
	r := hostile.JamVouchers(ctx, c.Network, c.censorHost(0).Dial, c.Scenario.Seed)
	c.note("jam_vouchers was held to %d processors and the work of %v puzzles a second, and made %d solutions. With replays, members signed %d, refused %d, put off %d and did not answer %d.",
		hostile.JamCores, hostile.JamPuzzles, r.Made, r.Signed, r.Refused, r.Hinted, r.Unanswered)
	return nil
}

// noteNodeFlood reports what flood_nodes has won by the end. Directories are
// issued far ahead, so a short run may never come to use the newest.
func (c *country) noteNodeFlood(ctx context.Context) {
	if !c.Scenario.Censor.Uses(scenario.FloodNodes) || c.Machine != 0 || !c.sleepUntil(ctx, c.Scenario.Duration.Duration-time.Second) {
		return
	}
	client := rpc.NewClient(c.Network, rpc.PoolConfig{Dial: c.censorHost(0).Dial})
	defer client.Close()
	p := c.Network.Params()
	table := hostile.NewestDirectory(ctx, c.Network, client, p.EpochAt(time.Now())+p.Ahead)
	if table == nil {
		c.note("What flood_nodes won is not known: the council gave no directory at the end.")
		return
	}
	theirs := map[string]bool{}
	for _, m := range c.Members(scenario.Node) {
		theirs[m.Addr.String()] = m.Hostile
	}
	countTheirs := func(nodes []record.Peer) int {
		return len(slices.DeleteFunc(slices.Clone(nodes), func(n record.Peer) bool { return !theirs[n.Addr] }))
	}
	won := 0
	for i := range table.Header().Shards {
		if shard, _ := table.Proof(i); countTheirs(shard.Serving()) >= keyspace.Majority(len(shard.Serving())) {
			won++
		}
	}
	nodes := table.Directory().Nodes
	c.note("flood_nodes: in the newest directory, of epoch %d, the censor has %d of %d nodes and a majority in %d of %d shards.",
		table.Header().Epoch, countTheirs(nodes), len(nodes), won, table.Header().Shards)
}
