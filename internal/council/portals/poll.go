package portals

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/member"
	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// enoughGrants is how many an answer may have before later epochs are left for the next.
	// So when many relays die, their successors' first grants do not wait behind later ones.
	enoughGrants = 256
	// pollsEach bounds one portal's polls in progress, with room for one that the portal has abandoned.
	pollsEach = 2
	// These bound what waits for one portal's poll. What is dropped is added again when clients next ask.
	maxAsked, maxSought = 1 << 13, 1 << 10
)

// Poll tells a portal what has changed for its relays, and endorses their grants.
func (f *Feed) Poll(ctx context.Context, req *message.RawRequest) message.Reply {
	var q control.Poll
	portal, err := f.fromPortal(req, &q)
	if err == nil || err == member.ErrClock { // It may be this member that is wrong, and a replay can only show an earlier time.
		f.HearTime(portal.Key, q.Reached) // before the checkpoint, which may let the member answer
		q.Checkpoint = f.Witnesses.Recall(portal, &q)
	}
	if err == state.ErrUnlisted {
		f.hearStranger(req)
	}
	if err != nil {
		return f.Failed(err)
	}
	f.polled.Store(new(time.Now()))
	defer f.inProgress.Add(portal.Key, -1)
	if f.inProgress.Add(portal.Key, 1) > pollsEach {
		return f.Busy()
	}
	f.takeCheckpoint(portal, req, &q)
	f.awaitChanges(ctx, portal, &q)
	f.Ledger.AwaitReady(ctx)
	id, ok := f.ID()
	if !ok {
		return f.Failed(ledger.ErrNotReady)
	}
	var changes *control.Changes
	f.View(func(s *state.State) {
		changes = changesFor(s, portal, &q)
		changes.Elsewhere = f.census.elsewhere(s, portal)
	})
	changes, needs := f.onceSaved(ctx, portal, &q, changes)
	p := f.portal(portal.Key)
	if last := p.certified.Load(); onlyAsks(changes) && last != nil && time.Since(*last) < control.MaxPollWait && !f.Witnesses.Needs(portal) {
		return p.answer(changes)
	}
	f.Ledger.AwaitReady(ctx)
	// This comes after the changes, so that it covers them. It does only if the ledger is still open.
	checkpoint, parcel, height, err := f.Witnesses.ForPortal(portal, q.Roster)
	if err != nil || !f.Ledger.Ready() {
		return f.Failed(ledger.ErrNotReady)
	}
	if height < needs { // The portal is more than one parcel behind.
		changes = &control.Changes{Height: q.Since, Held: true}
	}
	changes.Checkpoint, changes.Parcel = checkpoint, parcel
	for _, grants := range changes.Grants {
		for i, e := range grants.Endorsed {
			grants.Endorsed[i].Endorsement = e.Grant.Endorse(f.Network.ID(), id, f.Signer)
		}
	}
	p.certified.Store(new(time.Now()))
	return p.answer(changes)
}

// onlyAsks reports whether an answer can do without a checkpoint, which the portal would have to sync to its disk.
func onlyAsks(c *control.Changes) bool {
	return !c.All && !c.Held && len(c.Relays) == 0 && !slices.ContainsFunc(c.Grants, func(g control.Grants) bool { return g.All || len(g.Relays) > 0 })
}

// answer adds what clients have asked about.
func (p *portalInfo) answer(changes *control.Changes) message.Reply {
	p.urgent.Store(false)
	changes.Asked, changes.Sought = p.asked.Take(maxAsked), p.sought.Take(maxSought)
	size := 1024 + len(changes.Checkpoint) + len(changes.Parcel.Sealed) + 256*len(changes.Relays) + 48*len(changes.Asked) // To grow would copy the parcel.
	for _, grants := range changes.Grants {
		size += 32*len(grants.Relays) + 400*len(grants.Endorsed)
	}
	return message.Reply{Body: wire.Append(make([]byte, 0, size), changes)}
}

// awaitChanges returns once there is news for a portal, or after control.MaxPollWait.
func (f *Feed) awaitChanges(ctx context.Context, portal record.Portal, q *control.Poll) {
	ctx, cancel := context.WithTimeout(ctx, control.MaxPollWait)
	defer cancel()
	p := f.portal(portal.Key)
	for {
		block, nextAsked := f.Machine.Blocks().Next(), p.news.Next()
		var news bool
		f.View(func(s *state.State) {
			// A cursor at 0 is for an epoch of which the portal has no grants yet.
			news = s.HasChanged(portal.Key, q.Since) || slices.ContainsFunc(q.Epochs, func(c control.Cursor) bool { return c.Since == 0 && s.Grantable(c.Epoch) })
		})
		if news || p.urgent.Load() || f.Witnesses.Needs(portal) && f.Ledger.Ready() || !host.Await(ctx, control.MaxPollWait, block, nextAsked) {
			return
		}
	}
}

// changesFor answers a poll from the state. The grants have yet to be endorsed.
func changesFor(s *state.State, portal record.Portal, q *control.Poll) *control.Changes {
	// Each epoch has a cursor, but they are mostly equal.
	type list struct {
		keys []record.Key
		all  bool
	}
	lists := map[uint64]*list{}
	changedSince := func(height uint64) *list {
		if lists[height] == nil {
			keys, all := s.Regranted(portal.Key, height)
			lists[height] = &list{keys, all}
		}
		return lists[height]
	}
	relays, all := s.Changed(portal.Key, q.Since)
	changes := &control.Changes{Height: s.Height(), All: all}
	for _, key := range relays {
		changes.Relays = append(changes.Relays, s.Status(portal, key))
	}
	given := 0
	for i, cursor := range q.Epochs {
		canWait := i >= 2 && given >= enoughGrants // the first two are this epoch and the next
		if canWait || !s.Grantable(cursor.Epoch) {
			continue
		}
		changed := changedSince(cursor.Since)
		grants := control.Grants{Epoch: cursor.Epoch, All: changed.all, Endorsed: s.Grants(portal.Key, changed.keys, cursor.Epoch)}
		if !changed.all {
			grants.Relays = changed.keys
		}
		changes.Grants, given = append(changes.Grants, grants), given+len(grants.Endorsed)
	}
	return changes
}

// hearStranger takes the checkpoint from an unlisted portal's poll, which proves itself too. That portal may be too old to offer rosters.
func (f *Feed) hearStranger(req *message.RawRequest) {
	var signed control.Signed
	var q control.Poll
	if len(f.Network.Roster().Members) == 1 && req.Decode(&signed) == nil && signed.Request.Decode(&q) == nil {
		f.Ledger.Show(recovery.CheckpointIn(q.Checkpoint))
	}
}
