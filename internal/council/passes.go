package council

import (
	"context"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
)

// signPass signs this week's pass for an identity that lives in a home. It remembers no pass.
func (m *member) signPass(ctx context.Context, req *message.RawRequest) message.Reply {
	var q pass.Request
	if err := req.Decode(&q); err != nil {
		return m.failed(err)
	}
	if _, ready := m.id(); !ready {
		return m.failed(ledger.ErrNotReady)
	}
	if q.Week != pass.WeekOf(m.epoch()) {
		return message.Decline(message.WrongEpoch, "the pass is not for the present week")
	}
	if err := q.Verify(m.Network.ID()); err != nil {
		return m.failed(err)
	}
	if err := m.settleSign(ctx, &q); err != nil {
		return m.failed(err)
	}
	var home record.Home
	var resident bool
	m.machine.view(func(s *state.State) {
		home, resident = s.HomeOf(q.Identity)
		resident = resident && !s.Seating().Left(q.Identity)
	})
	if !resident {
		return message.Decline(message.Unknown, "no such identity lives in a home")
	}
	return message.Answer(new(m.signer.Sign(q.Pass(home).Statement(m.Network.ID()))))
}

// settleSign returns nil once the ledger tells the identity from its key's negative, which could otherwise have a pass too.
func (m *member) settleSign(ctx context.Context, q *pass.Request) error {
	var needed bool
	m.machine.view(func(s *state.State) { needed = s.Seating().NeedsSign(q.Identity) })
	if !needed {
		return nil
	}
	defer m.inProgress.Add(q.Identity, -1)
	if m.inProgress.Add(q.Identity, 1) > checkInsEach || m.ledger.Crowded() {
		return ledger.ErrFull
	}
	_, err := m.decide(ctx, &state.Entry{PassRequest: q})
	return err
}
