package portals

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/member"
	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// The ledger has only the latest of private relays' revocations, so a member that is new, or whose disk is old or
// empty, gets them from the others too. It says of no link that it is unrevoked until it has.

const (
	compareEvery = time.Minute
	lookEvery    = 250 * time.Millisecond // for a new roster
)

var errTooFewLists = errors.New("too few members have shown their revocations")

// FollowRevocations compares this member's with the others', at its start, with each roster, and now and then.
func (f *Feed) FollowRevocations(ctx context.Context) {
	var last *record.Roster
	var due time.Time
	var logged bool // the ledger's rules took revocations then
	for ; ctx.Err() == nil; host.Sleep(ctx, lookEvery) {
		roster := f.Network.Roster()
		if _, ready := f.ID(); !ready || roster == last && logged == f.Machine.Upgraded() && time.Now().Before(due) {
			continue
		}
		era, wait := f.Network.EraID(), compareEvery
		logged = f.Machine.Upgraded()
		for _, operator := range recovery.Operators(roster) {
			switch err := f.compareRevocations(ctx, roster, operator); err {
			case nil:
				f.compared.Store(operator, era)
			case errTooFewLists:
				wait = time.Second
			default:
				f.Log.Warn("cannot keep private relays' revocations", "err", err)
			}
		}
		for _, operator := range recovery.Operators(roster) {
			f.logKept(ctx, operator)
		}
		last, due = roster, time.Now().Add(wait)
	}
}

// compareRevocations adds those that enough members have to include an honest one, or a hostile one could
// use up all the room. It fails unless those that it hears, with this one, are a threshold.
func (f *Feed) compareRevocations(ctx context.Context, roster *record.Roster, operator record.Key) error {
	var recent []record.Hash
	f.View(func(s *state.State) { recent = s.RecentlyRevoked(operator) })
	if err := errors.Join(f.revoked.AddRestored(), f.revoked.Add(operator, recent)); err != nil {
		return err
	}
	own, err := f.revoked.All(operator)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, compareEvery)
	defer cancel()
	var others []record.Peer
	for _, other := range roster.Members {
		if other.Key != f.Signer.Key() {
			others = append(others, other.Peer)
		}
	}
	q := control.Sign(f.Network.ID(), f.Signer, f.Clock.Now(), &control.AskRevoked{Operator: operator, Have: own.Sum()})
	var vouched []record.Hash
	heard, holders := 1, map[record.Hash]struct{ count, last int }{}
	for a := range f.Members.AskAll(ctx, others, q) {
		var list control.Revoked
		if a.Err != nil || a.Reply.Status != message.Refused && a.Reply.Decode(&list) != nil { // An earlier program refuses.
			continue
		}
		if heard++; heard == int(roster.Threshold) {
			defer time.AfterFunc(member.AnswerTimeout, cancel).Stop()
		}
		for _, revocation := range list {
			if h := holders[revocation]; h.last != heard {
				h.count, h.last = h.count+1, heard
				if holders[revocation] = h; h.count == roster.HonestAmong() {
					vouched = append(vouched, revocation)
				}
			}
		}
	}
	if heard < int(roster.Threshold) {
		return errTooFewLists
	}
	return f.revoked.Add(operator, vouched)
}

// logKept reports some that only this member's file has, as it does from before the ledger took them. A backup may be older still. It leaves the rest for the next round.
func (f *Feed) logKept(ctx context.Context, operator record.Key) {
	id, _ := f.ID()
	own, _ := f.revoked.All(operator) // The comparing has said what is wrong.
	f.View(func(s *state.State) { own = s.NeverReported(id, operator, own) })
	for some := range slices.Chunk(own, message.MaxRevoked) {
		if !f.logRevoked(ctx, operator, some) {
			return
		}
	}
}

// logRevoked reports whether this member's word for some revocations is in blocks that the witnesses have saved.
func (f *Feed) logRevoked(ctx context.Context, operator record.Key, revoked []record.Hash) bool {
	if len(revoked) == 0 {
		return true
	}
	id, ready := f.ID()
	if !ready {
		return false
	}
	report := &state.RevokedReport{Member: id, Operator: operator}
	f.View(func(s *state.State) { report.Revoked = s.Unreported(id, operator, revoked) })
	ctx, cancel := context.WithTimeout(ctx, message.MaxDeadline)
	defer cancel()
	if len(report.Revoked) > 0 {
		report.Sign(f.Agreed().EraID(), f.Signer)
		if outcome, err := f.Decide(ctx, &state.Entry{Revoked: report}); err != nil || outcome.Refused {
			return false
		}
	}
	return f.Witnesses.AwaitState(ctx)
}

// AllRevoked gives another member all of an operator's revocations.
func (f *Feed) AllRevoked(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
	var q control.AskRevoked
	asker, err := f.Signed(req, &q)
	if err != nil {
		return f.Failed(err)
	}
	roster := f.Network.Roster()
	if _, listed := roster.MemberByKey(asker); !listed || !slices.Contains(recovery.Operators(roster), q.Operator) {
		return f.Failed(state.ErrUnlisted)
	}
	if !f.Scans.Take(ctx, from, member.ScanCost) {
		return f.Busy()
	}
	all, err := f.revoked.All(q.Operator)
	if err != nil {
		return message.Later(time.Second, "this member cannot read its revocations")
	}
	if all.Sum() == q.Have {
		all = nil
	}
	return message.Answer(&all)
}
