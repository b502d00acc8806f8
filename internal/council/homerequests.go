package council

import (
	"context"
	"fmt"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// checkInBacklog is the number of waiting entries from which check-ins are not
// recorded. A client checks in several times before it is taken to be idle.
const checkInBacklog = 1024

func (m *member) vouch(ctx context.Context, _ uint16, req *message.RawRequest) message.Reply {
	var q message.Vouch
	if err := req.Decode(&q); err != nil {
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
	if v.Era != m.era() {
		return m.otherEra(v)
	}
	if !ok || v.Epoch > m.epoch()+1 || v.Expired(p, m.epoch()) {
		return message.Decline(message.WrongEpoch, "the puzzle's challenge is not fresh: solve one for the present epoch")
	}
	if err := m.vouchers.Verify(ctx, v.Epoch, v.Puzzle(m.Network.ID(), beacon), price, q.Solution); err != nil {
		return m.failed(err)
	}
	m.counts.vouchers.Inc()
	return message.Answer(new(m.signer.Sign(v.Statement(m.Network.ID()))))
}

func (m *member) era() uint32 { return m.machine.network.Load().Roster().Era }

// otherEra refuses a voucher from before a restore. One from a later era may be
// good, if it is this member that is behind.
func (m *member) otherEra(v *record.Voucher) message.Reply {
	if v.Era > m.era() {
		return message.Later(time.Second, "this member has not heard of that era")
	}
	return message.Decline(message.Refused, "the council was restored from a backup: fetch the newest roster, and solve a new puzzle")
}

func (m *member) homeOf(identity record.Key) (home record.Home, ok bool) {
	m.machine.view(func(s *state.State) { home, ok = s.HomeOf(identity) })
	return home, ok
}

func (m *member) homeRequest(ctx context.Context, _ uint16, req *message.RawRequest) message.Reply {
	homeRequest, epoch := new(message.HomeRequest), m.epoch()
	if err := req.Decode(homeRequest); err != nil {
		return m.failed(err)
	}
	if uint64(homeRequest.Epoch)+1 < uint64(epoch) || homeRequest.Epoch > epoch+1 {
		return message.Decline(message.WrongEpoch, "the home request is not for the present epoch")
	}
	if homeRequest.Complaint != nil {
		return m.complaint(ctx, homeRequest)
	}
	home, known := m.homeOf(homeRequest.Identity)
	switch {
	case known:
		if err := homeRequest.Verify(m.Network.ID()); err != nil {
			return m.failed(err)
		}
		m.checkIn(homeRequest)
	case homeRequest.Voucher == nil:
		return message.Decline(message.Unknown, "no such identity: redeem a voucher")
	case homeRequest.Voucher.Expired(m.Network.Params(), epoch):
		return m.failed(record.ErrExpired)
	case homeRequest.Voucher.Era != m.era():
		return m.otherEra(homeRequest.Voucher)
	case m.putOff.since(homeRequest.Identity, time.Now().Add(-declineLife)):
		return m.busy()
	default:
		// The ledger verifies the home request before it can have an outcome.
		outcome, err := m.decide(ctx, &state.Entry{HomeRequest: homeRequest})
		if err != nil {
			return m.failed(err)
		}
		if home, known = m.homeOf(homeRequest.Identity); !known {
			m.putOff.note(homeRequest.Identity, time.Now())
			return m.unredeemed(homeRequest, outcome)
		}
		m.counts.redemptions.Inc()
	}

	decision, err := m.giveHome(ctx, homeRequest, home)
	if err != nil {
		return m.failed(err)
	}
	return decision.Reply()
}

// giveHome returns this member's part of what makes a verified home request an identity.
func (m *member) giveHome(ctx context.Context, homeRequest *message.HomeRequest, home record.Home) (*message.Decision, error) {
	d := &message.Decision{Result: message.HasHome, Home: home}
	var share *blssign.Share
	m.machine.view(func(s *state.State) { d.Sharing, share = s.Key().Sharing(), s.Key().Share(m.Seed) })
	if share == nil {
		return nil, ledger.ErrNotReady
	}
	part := m.parts.Sign(share, home.Name().Statement(m.Network.ID()))
	if d.SealPart(m.Network.ID(), homeRequest.ReplyKey, part.Value) != nil {
		return nil, fmt.Errorf("%w: the reply key is unusable", wire.ErrMalformed)
	}
	if homeRequest.Voucher != nil { // whoever only checks in has a relay already
		d.Records = m.awaitRecords(ctx, home)
	}
	return d, nil
}

// unredeemed refuses only a voucher that can never be spent, since its owner
// will throw it away.
func (m *member) unredeemed(homeRequest *message.HomeRequest, outcome state.Outcome) message.Reply {
	if outcome.Refused && homeRequest.Epoch >= m.epoch() {
		return m.failed(record.ErrExpired)
	}
	return message.Later(max(outcome.Retry, time.Second), "no home can be given just now")
}

// checkIn records that an identity is in use, once an epoch at most.
func (m *member) checkIn(homeRequest *message.HomeRequest) {
	now := time.Now()
	if homeRequest.Voucher != nil || m.checkIns.since(homeRequest.Identity, now.Add(-m.Network.Params().Epoch)) ||
		m.ledger.Status().Waiting >= checkInBacklog {
		return
	}
	if m.ledger.Submit(wire.Marshal(&state.Entry{HomeRequest: homeRequest})) == nil {
		m.checkIns.note(homeRequest.Identity, now)
	}
}
