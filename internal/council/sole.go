package council

import (
	"context"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// soleCost is what an AskSole takes from the budget for copies. It reads a few relays, and not all.
const soleCost = scanCost / 16

// sole tells a replica in which grants' regions no other relay can have a live lease. Any successor's grant was
// endorsed by a threshold, so a threshold of these answers includes one by an honest member that would know of it.
func (m *member) sole(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
	var q control.AskSole
	node, err := m.fromNode(req, &q)
	if err != nil {
		return m.failed(err)
	}
	inShard := m.shardOf(node, q.Epoch, q.Shard)
	if inShard == nil {
		return notAReplica
	}
	if !m.scans.Take(ctx, from, soleCost) {
		return m.busy()
	}
	if _, ready := m.id(); !ready {
		return m.failed(ledger.ErrNotReady)
	}
	answer := make(control.Sole, len(q.Grants))
	for i, g := range q.Grants {
		answer[i] = inShard(g) && m.isSole(g)
	}
	return message.Answer(&answer)
}

func (m *member) isSole(g record.Grant) bool {
	var serves, onlySeat bool
	var height uint64
	m.machine.view(func(s *state.State) {
		serves, onlySeat = s.InService(g)
		height = s.Height()
	})
	return serves && (onlySeat || m.outlasted(g, height))
}

// A following says how far a member has noted the changes to relays, and since when it has missed none.
type following struct {
	since  time.Time
	height uint64
}

// noteFollowed is called once the changes of a block have been noted, or after a whole state has been loaded.
func (m *member) noteFollowed(loaded bool) {
	f := following{since: time.Now()}
	if before := m.following.Load(); before != nil && !loaded {
		f.since = before.since
	}
	m.machine.view(func(s *state.State) { f.height = s.Height() })
	m.following.Store(&f)
}

// outlasted reports whether g's relay, which is in service at some height, has been so for longer than any other's lease can last.
func (m *member) outlasted(g record.Grant, height uint64) bool {
	f := m.following.Load()
	if f == nil || f.height < height {
		return false
	}
	age := min(time.Since(f.since), time.Since(m.relays.get(g.Relay).changedAt), changesKept(m.Network.Params()))
	return outlasts(m.Network.Params(), g.Epoch, m.clock.Now(), age)
}

// outlasts reports whether every lease in an epoch has ended that was written over age ago.
func outlasts(p record.Params, epoch uint32, now time.Time, age time.Duration) bool {
	if now.Add(-age).Before(p.OpensAt(epoch).Add(-p.Slack())) {
		return true
	}
	wait := p.Lease + p.Slack()
	return age > wait && now.After(p.Start(epoch).Add(wait)) // An epoch's first leases run from its start.
}

// changesKept is the greatest age that outlasts needs to tell from any greater.
func changesKept(p record.Params) time.Duration { return 2*p.Lease + 4*p.Slack() }
