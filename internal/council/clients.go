package council

import (
	"context"
	"fmt"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/proto/tariff"
	"example.com/hopscotch/internal/puzzle"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/wire"
)

const voided = "the council was restored from a backup: solve a new puzzle"

func (m *member) vouch(ctx context.Context, _ uint16, post *message.Post) message.Reply {
	var q message.Vouch
	if err := post.Decode(&q); err != nil {
		return m.failed(err)
	}
	v, p := &q.Voucher, m.Network.Params()
	price := puzzle.Price{MemoryKiB: p.PuzzleKiB, Effort: v.Effort}
	if v.Effort < p.ClientEffort || price.Validate() != nil {
		return message.Decline(message.Refused, "the puzzle's effort is not one that the roster allows")
	}
	var beacon record.Hash
	var ok bool
	m.machine.view(func(s *state.State) { beacon, ok = s.Beacon(v.Epoch) })
	first := m.firstVoucherEpoch()
	if v.Epoch < first {
		return message.Decline(message.WrongEpoch, voided)
	}
	if !ok || v.Epoch > max(m.epoch()+1, first) || v.Expired(p, m.epoch()) {
		return message.Decline(message.WrongEpoch, "the puzzle's challenge is not fresh: solve one for the present epoch")
	}
	if err := m.vouchers.Verify(ctx, v.Epoch, v.Puzzle(m.Network.ID(), beacon), price, q.Solution); err != nil {
		return m.failed(err)
	}
	m.counts.vouchers.Inc()
	return message.Answer(new(m.signer.Sign(v.Statement(m.Network.ID()))))
}

func (m *member) firstVoucherEpoch() (epoch uint32) {
	m.machine.view(func(s *state.State) { epoch = s.FirstVoucherEpoch() })
	return epoch
}

func (m *member) homeOf(identity record.Key) (home record.Home, ok bool) {
	m.machine.view(func(s *state.State) { home, ok = s.HomeOf(identity) })
	return home, ok
}

func (m *member) redeem(ctx context.Context, id uint16, post *message.Post) message.Reply {
	var q message.Redeem
	if err := post.Decode(&q); err != nil {
		return m.failed(err)
	}
	claim, epoch := &q.Claim, m.epoch()
	if uint64(claim.Epoch)+1 < uint64(epoch) || claim.Epoch > epoch+1 {
		return message.Decline(message.WrongEpoch, "the claim is not for the present epoch")
	}
	if claim.Complaint != nil {
		return message.Decline(message.Refused, "a complaint belongs in a check")
	}
	home, known := m.homeOf(claim.Identity)
	switch {
	case known && !m.paysDues(claim):
		if err := claim.Verify(m.Network.ID()); err != nil {
			return m.failed(err)
		}
	case claim.Voucher == nil:
		return message.Decline(message.Unknown, "no such identity: redeem a voucher")
	case claim.Voucher.Expired(m.Network.Params(), epoch):
		return m.failed(record.ErrExpired)
	case claim.Voucher.Epoch < m.firstVoucherEpoch():
		return message.Decline(message.Refused, voided)
	case m.putOff.since(claim.Identity, time.Now().Add(-declineLife)):
		return m.busy()
	default:
		// The ledger verifies the claim before it can have an outcome.
		outcome, err := m.decide(ctx, &state.Entry{Claim: claim})
		if err != nil {
			return m.failed(err)
		}
		counter := m.counts.redemptions
		if known {
			counter = m.counts.dues
		}
		if home, known = m.homeOf(claim.Identity); !known {
			m.putOff.note(claim.Identity, time.Now())
			return m.unredeemed(claim, outcome)
		}
		counter.Inc()
	}

	r, err := m.redeemed(ctx, id, claim, home, q.Full)
	if err != nil {
		return m.failed(err)
	}
	return message.AnswerWithRecords(&r, r.Records)
}

// redeemed returns this member's part of what makes a verified claim an identity.
func (m *member) redeemed(ctx context.Context, id uint16, claim *message.Claim, home record.Home, full bool) (message.Redeemed, error) {
	network := m.Network.ID()
	r := message.Redeemed{Home: home, Signature: m.signer.Sign(home.Statement(network, claim.Identity))}
	var epoch uint32
	m.machine.view(func(s *state.State) {
		epoch = uint32(s.Seating().Epoch())
		r.Account, _ = s.Seating().AccountOf(claim.Identity)
		r.Rung = uint8(s.Seating().Rung(seating.HomeID(home.ID)))
	})
	first := max(epoch, 1) - 1 // a lookup may still be of the last epoch
	if r.SealHomeKeys(network, claim.ReplyKey, m.Seed.HomeKeys(network, id, home.ID, first, r.Account.Paid)) != nil {
		return r, fmt.Errorf("%w: the reply key is unusable", wire.ErrMalformed)
	}
	if full {
		r.Records = m.awaitRecords(ctx, home)
	}
	return r, nil
}

// unredeemed refuses only a voucher that can never be spent, since its owner
// will throw it away.
func (m *member) unredeemed(claim *message.Claim, outcome state.Outcome) message.Reply {
	if outcome.Refused && claim.Epoch >= m.epoch() {
		return m.failed(record.ErrExpired)
	}
	return message.Later(max(outcome.Retry, time.Second), "no home can be given just now")
}

// paysDues reports whether a claim's voucher would add to its identity's time.
// One that has been counted does not, so asking again costs the ledger nothing.
func (m *member) paysDues(claim *message.Claim) bool {
	var account tariff.Account
	m.machine.view(func(s *state.State) { account, _ = s.Seating().AccountOf(claim.Identity) })
	v := claim.Voucher
	return v != nil && v.Epoch >= account.Next && v.Epoch >= m.firstVoucherEpoch()
}
