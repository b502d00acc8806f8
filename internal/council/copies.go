package council

import (
	"context"
	"net/netip"
	"slices"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// Each request for copies reads the whole relayCache, so they have a budget. It saves up 16 of them.
const scansPerSecond, scanCost = 50, quota.MaxPiece / 16

var notAReplica = message.Decline(message.Unknown, "not a replica of that shard")

// copies gives a replica what this member has of its shard, in case every disk that had a write has gone back to before it.
func (m *member) copies(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
	var q control.AskCopies
	node, err := m.fromNode(req, &q)
	if err != nil {
		return m.failed(err)
	}
	inShard := m.shardOf(node, q.Epoch, q.Shard)
	if inShard == nil {
		return notAReplica
	}
	if !m.scans.Take(ctx, from, scanCost) {
		return m.busy()
	}
	records := m.relays.registrations(inShard)
	return message.Answer(&control.Copies{Records: records[:min(len(records), control.MaxCopies)]})
}

// fromNode decodes a signed request into q, and returns who signed it.
func (m *member) fromNode(req *message.RawRequest, q message.Request) (record.Key, error) {
	var signed control.Signed
	if req.Decode(&signed) != nil || signed.Verify(m.Network.ID(), q) != nil {
		return record.Key{}, record.ErrForged
	}
	return signed.From, m.timely(signed.Time)
}

// shardOf returns a test of whether a grant is in some shard, or nil unless the node is one of its replicas.
func (m *member) shardOf(node record.Key, epoch, shard uint32) func(record.Grant) bool {
	t := m.table(epoch)
	if t == nil || !slices.Contains(t.ShardsOf(node), shard) {
		return nil
	}
	shards := t.Header().Shards
	return func(g record.Grant) bool { return g.Epoch == epoch && keyspace.ShardOf(g.Region, shards) == shard }
}

// registrations returns those whose grants match. Withdrawals come first, since no relay will send them again.
func (c *relayCache) registrations(match func(record.Grant) bool) [][]byte {
	var withdrawals, others [][]byte
	for i := range c {
		c[i].mu.Lock()
		for _, r := range c[i].relays {
			for _, e := range r.registrations {
				switch {
				case !match(e.Grant()):
				case e.Withdrawn():
					withdrawals = append(withdrawals, e.Bytes())
				default:
					others = append(others, e.Bytes())
				}
			}
		}
		c[i].mu.Unlock()
	}
	return append(withdrawals, others...)
}
