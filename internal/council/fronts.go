package council

import (
	"context"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// countersign votes for the fronts that the state has, for anyone, and for no others.
func (m *server) countersign(ctx context.Context, req *message.RawRequest) message.Reply {
	var q control.AskCountersign
	if err := req.Decode(&q); err != nil {
		return m.Failed(err)
	}
	id, ready := m.ID()
	if !ready {
		return m.Failed(ledger.ErrNotReady)
	}
	takes := false
	m.View(func(s *state.State) { takes = q.Offer != nil && s.TakesFronts(q.Offer) })
	if takes {
		if _, err := m.Decide(ctx, &state.Entry{Fronts: q.Offer}); err != nil {
			return m.Failed(err)
		}
	}
	var agreed *record.Countersigned
	var roster *record.Roster
	m.View(func(s *state.State) { agreed, roster = s.Fronts(), s.Network().Roster() })
	switch {
	case agreed == nil:
		return m.Failed(ledger.ErrNotReady)
	case agreed.Hash() == q.Held:
		return message.Answer(nil)
	}
	agreed.Votes = []record.Vote{{Member: id, Signature: m.Signer.Sign(agreed.Statement(roster))}}
	return message.Answer(agreed)
}
