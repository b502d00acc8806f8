package clients

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/moves"
	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// checkInsEach bounds one identity's check-ins in progress, with room for a client's retries.
const checkInsEach = 4

// declineLife is how long a request that the ledger turned down is not submitted again.
const declineLife = time.Second

// Vouch signs a voucher whose puzzle has been solved.
func (d *Desk) Vouch(ctx context.Context, req *message.RawRequest) message.Reply {
	defer d.counts.voucherLatency.ObserveSince(time.Now())
	var q message.Vouch
	if err := req.Decode(&q); err != nil {
		return d.Failed(err)
	}
	v, p := &q.Voucher, d.Network.Params()
	price := puzzle.Price{MemoryKiB: p.PuzzleKiB, Effort: v.Effort}
	if v.Effort < p.ClientEffort || price.Validate() != nil {
		return message.Decline(message.Refused, "the puzzle's effort is not one that the roster allows")
	}
	var beacon record.Hash
	var ok bool
	d.View(func(s *state.State) { beacon, ok = s.Beacon(v.Epoch) })
	if !v.In(d.Roster()) {
		return d.otherEra(v)
	}
	if !ok || v.Epoch > d.Epoch()+1 || v.Expired(p, d.Epoch()) {
		return message.Decline(message.WrongEpoch, "the puzzle's challenge is not fresh: solve one for the present epoch")
	}
	if err := d.vouchers.Verify(ctx, v.Epoch, v.Puzzle(d.Network.ID(), beacon), price, q.Solution); err != nil {
		return d.Failed(err)
	}
	d.counts.vouchers.Inc()
	return message.Answer(new(d.Signer.Sign(v.Statement(d.Network.ID()))))
}

// otherEra refuses a voucher from before a restore. One from a later era may be
// good, if it is this member that is behind.
func (d *Desk) otherEra(v *record.Voucher) message.Reply {
	if v.Era > d.Roster().Era {
		return message.Later(time.Second, "this member has not heard of that era")
	}
	return message.Decline(message.Refused, "the council was restored from a backup: fetch the newest roster, and solve a new puzzle")
}

func (d *Desk) homeOf(identity record.Key) (home record.Home, ok bool) {
	d.View(func(s *state.State) { home, ok = s.HomeOf(identity) })
	return home, ok
}

func (d *Desk) spentForAnother(q *message.HomeRequest) (spent bool) {
	d.View(func(s *state.State) { spent = s.SpentForAnother(q) })
	return spent
}

// keepInvitation keeps an invitation's voucher for a request's identity.
func (d *Desk) keepInvitation(ctx context.Context, q *message.HomeRequest) message.Reply {
	claimed := func() (is bool) {
		d.View(func(s *state.State) { is = s.Seating().Claimed(q.Voucher.Key, q.Identity) })
		return is
	}
	if err := d.Verify(q); err != nil {
		return d.Failed(err)
	}
	if !claimed() {
		outcome, err := d.Decide(ctx, &state.Entry{HomeRequest: q})
		if err != nil {
			return d.Failed(err)
		}
		if !claimed() {
			d.declined.Note(q.Voucher.Key)
			return d.unredeemed(q, outcome)
		}
	}
	if !d.Witnesses.AwaitState(ctx) {
		return d.Failed(ErrUnsaved)
	}
	return (&message.Decision{Result: message.Claimed}).Reply()
}

// expired goes by the ledger and not the clock, which is ahead of it just after a jump.
func (d *Desk) expired(v *record.Voucher) (is bool) {
	d.View(func(s *state.State) { is = s.Expired(v) })
	return is
}

// Home tells an identity its home. It first redeems the voucher, if that is new.
func (d *Desk) Home(ctx context.Context, req *message.RawRequest) message.Reply {
	defer d.counts.homeLatency.ObserveSince(time.Now())
	return explainRefusal(req, d.homeRequest(ctx, req))
}

func (d *Desk) homeRequest(ctx context.Context, req *message.RawRequest) message.Reply {
	q := new(message.HomeRequest)
	if err := req.Decode(q); err != nil {
		return d.Failed(err)
	}
	if !d.isFresh(q) {
		return staleRequest()
	}
	home, known := d.homeOf(q.Identity)
	switch {
	case known:
		if err := d.Verify(q); err != nil {
			return d.Failed(err)
		}
		if err := d.checkIn(ctx, q); err != nil {
			return d.Failed(err)
		}
	case q.Voucher == nil:
		return unknownIdentity()
	case d.expired(q.Voucher):
		return d.Failed(record.ErrExpired)
	case !q.Voucher.In(d.Roster()):
		return d.otherEra(q.Voucher)
	case state.OfferIsTooOld(d.Agreed(), q): // It would never be spent, so it could fill the ledger.
		return message.Later(time.Second, "the client is too old to be given a home: fetch the newest roster")
	case q.Revision < record.OldestRevision: // No roster says so yet.
		return mustUpdate()
	case d.mayLackKey(q):
		return mustUpdate()
	case d.spentForAnother(q): // The signatures come first, so that only the voucher's holders are told.
		return d.Failed(cmp.Or(d.Verify(q), record.ErrExpired))
	case d.declined.Within(q.Voucher.Key, declineLife):
		return d.Busy()
	case q.Claim:
		return d.keepInvitation(ctx, q)
	default:
		if reply, stopped := d.stopped(q); stopped {
			return reply
		}
		// The ledger verifies the home request before it can have an outcome.
		outcome, err := d.Decide(ctx, &state.Entry{HomeRequest: q})
		if err != nil {
			return d.Failed(err)
		}
		if home, known = d.homeOf(q.Identity); !known {
			if reply, stopped := d.stopped(q); stopped {
				return reply
			}
			d.declined.Note(q.Voucher.Key)
			return d.unredeemed(q, outcome)
		}
		if d.counts.redemptions.Inc(); q.Move != nil {
			d.counts.moves[q.Move.Reason].Inc()
		}
	}

	decision, err := d.giveSealed(ctx, (*state.State).Key, home, q)
	if err != nil {
		return d.Failed(err)
	}
	if q.Voucher != nil { // whoever only checks in has a relay already
		d.waits.end(*cmp.Or(q.From, &q.Identity))
		decision.Records = d.relays.AwaitRegistration(ctx, home.ID)
	}
	return d.withReceipt(*decision, q.Identity)
}

func (d *Desk) isFresh(q *message.HomeRequest) bool {
	epoch := d.Epoch()
	return uint64(q.Epoch)+1 >= uint64(epoch) && q.Epoch <= epoch+1
}

func staleRequest() message.Reply {
	return message.Decline(message.WrongEpoch, "the home request is not for the present epoch")
}

// stopped returns the answer to a move that the ledger would not make as it stands.
func (d *Desk) stopped(q *message.HomeRequest) (_ message.Reply, is bool) {
	verdict := moves.Spend
	d.View(func(s *state.State) {
		if _, moved := s.Seating().HomeOf(q.Identity); q.Move != nil && !moved {
			verdict = moves.Judge(moves.Of(s.Seating(), *q.From), *q.Move, d.Clock.Now())
		}
	})
	switch verdict {
	case moves.Spend:
		return message.Reply{}, false
	case moves.Expired:
		return staleMove(), true
	}
	if err := d.Verify(q); err != nil { // Only the home's own people are told how it stands.
		return d.Failed(err), true
	}
	d.counts.stays.Inc()
	return (&message.Decision{Result: message.Stay}).Reply(), true
}

func staleMove() message.Reply {
	return message.Decline(message.WrongEpoch, "the time in the move is over 30 s from the council's")
}

var errReplyKey = fmt.Errorf("%w: the reply key is unusable", wire.ErrMalformed)

// giveSealed is giveHome for one request, to whose reply key the part is sealed.
func (d *Desk) giveSealed(ctx context.Context, under func(*state.State) *sharedkey.Key, home record.Home, q *message.HomeRequest) (*message.Decision, error) {
	decision, err := d.giveHome(ctx, under, home, q.Identity)
	if err == nil && decision.SealPart(d.Network.ID(), q.ReplyKey, bls.Signature(decision.Part)) != nil {
		return nil, errReplyKey
	}
	return decision, err
}

// giveHome returns the answer for some of a home's identities, once it may leave the member. Its part of the home's key is bare.
func (d *Desk) giveHome(ctx context.Context, under func(*state.State) *sharedkey.Key, home record.Home, identities ...record.Key) (*message.Decision, error) {
	decision := &message.Decision{Result: message.HasHome, Home: home}
	var share *blssign.Share
	d.View(func(s *state.State) { decision.Sharing, share = under(s).Sharing(), under(s).Share(d.Seed) })
	if share == nil {
		return nil, ledger.ErrNotReady
	}
	part := d.homeKeys.Sign(share, home.Name().Statement(d.Network.ID())) // while the witnesses save
	if err := d.awaitWitness(ctx, identities); err != nil {
		return nil, err
	}
	decision.Part = part.Value[:]
	return decision, nil
}

// unredeemed answers a request whose voucher was not spent. It refuses only if the voucher
// can never be spent, since its owner will then throw it away.
func (d *Desk) unredeemed(q *message.HomeRequest, outcome state.Outcome) message.Reply {
	if outcome.Refused && q.Epoch >= d.Epoch() {
		return d.Failed(record.ErrExpired)
	}
	d.waits.note(*cmp.Or(q.From, &q.Identity), outcome.Retry)
	return message.NoHomeYet(max(outcome.Retry, time.Second))
}

// checkIn records that an identity is in use, once an epoch at most. That is in the ledger when it
// returns nil: a client that has been answered does not check in again for a week.
func (d *Desk) checkIn(ctx context.Context, q *message.HomeRequest) error {
	var needed bool
	d.View(func(s *state.State) {
		// A redemption comes to every member, and is often repeated. Only a late one is a check-in.
		needed = s.Seating().NeedsCheckIn(q.Identity) && (q.Voucher == nil || !s.Seating().SeenThisEpoch(q.Identity))
	})
	if !needed {
		return nil
	}
	defer d.inProgress.Add(q.Identity, -1)
	if d.inProgress.Add(q.Identity, 1) > checkInsEach {
		return ledger.ErrFull
	}
	outcome, err := d.Decide(ctx, &state.Entry{HomeRequest: q})
	if err == nil && outcome != (state.Outcome{}) {
		err = errors.New("the check-in came too late for its epoch")
	}
	return err
}
