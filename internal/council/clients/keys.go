package clients

import (
	"context"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/message"
)

// CouncilKeys says which keys a client should have its home's key under.
func (d *Desk) CouncilKeys() message.Reply {
	var present, newest bls.Sharing
	d.View(func(s *state.State) { present, newest = s.Key().Sharing(), s.NewestKey().Sharing() })
	if present == nil {
		return d.Failed(ledger.ErrNotReady)
	}
	return message.Answer(&message.CouncilKeys{Present: present.Key(), Newest: newest.Key()})
}

// HomeKey gives an identity this member's part of its home's key, under the council's key that it names.
func (d *Desk) HomeKey(ctx context.Context, req *message.RawRequest) message.Reply {
	var ask message.AskHomeKey
	if err := req.Decode(&ask); err != nil {
		return d.Failed(err)
	}
	q := &ask.CheckIn
	if !d.isFresh(q) {
		return staleRequest()
	}
	home, known := d.homeOf(q.Identity)
	if !known {
		return unknownIdentity()
	}
	if err := d.Verify(q); err != nil {
		return d.Failed(err)
	}
	decision, err := d.giveSealed(ctx, func(s *state.State) *sharedkey.Key { return s.KeyNamed(ask.Council) }, home, q)
	if err != nil {
		return d.Failed(err)
	}
	return decision.Reply()
}

func (d *Desk) mayLackKey(q *message.HomeRequest) (may bool) {
	d.View(func(s *state.State) { may = q.Move != nil && s.MayLackKey(q.Revision, q.Move.Reason) })
	return may
}
