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

// copies gives a replica what this member has of its shard, in case every disk that had a write has gone back to before it.
func (m *member) copies(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
	var signed control.Signed
	var q control.AskCopies
	if req.Decode(&signed) != nil || signed.Verify(m.Network.ID(), &q) != nil {
		return m.failed(record.ErrForged)
	}
	if err := m.timely(signed.Time); err != nil {
		return m.failed(err)
	}
	t := m.table(q.Epoch)
	if t == nil || !slices.Contains(t.ShardsOf(signed.From), q.Shard) {
		return message.Decline(message.Unknown, "not a replica of that shard")
	}
	if !m.scans.Take(ctx, from, scanCost) {
		return m.busy()
	}
	shards := t.Header().Shards
	records := m.relays.registrations(func(g record.Grant) bool { return g.Epoch == q.Epoch && keyspace.ShardOf(g.Region, shards) == q.Shard })
	return message.Answer(&control.Copies{Records: records[:min(len(records), control.MaxCopies)]})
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
