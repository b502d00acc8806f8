package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace/placement"
)

// A restore learns from the gateways what the council has published. So a member signs a directory only once
// they have saved its draft. It makes do with one of them: if that one hides the directory, the restore voids it.

const (
	draftsInterval = 250 * time.Millisecond
	// draftsAskedEvery is the longest pause between questions about a draft.
	draftsAskedEvery = 10 * time.Second
	// undraftedAfter is how long a draft is held up before the member's health says so.
	undraftedAfter = 10 * time.Minute
)

var errUndrafted = errors.New("no gateway saves the council's drafts, so it issues no directory: start one, and check that members can reach it")

// Drafts returns the directories that are drawn and not yet issued.
func Drafts(s *state.State) (drafts placement.Drafts) {
	for _, table := range s.Drafts() {
		drafts = append(drafts, placement.Draft{Era: s.Network().Roster().Era, Directory: table.Directory()})
	}
	return drafts
}

// A pendingDraft is what a member knows of a draft that it has yet to sign.
type pendingDraft struct {
	placement.Draft
	since   time.Time
	height  int64     // by which it was drawn
	first   time.Time // when a gateway first showed it
	cleared bool      // the gateways hold it up no longer; guarded by Witnesses.mu
}

func (p *pendingDraft) overdue() bool { return !p.cleared && time.Since(p.since) > undraftedAfter }

// followDrafts keeps w.drafts current, until ctx ends. It alone changes them.
func (w *Witnesses) followDrafts(ctx context.Context) {
	var asked time.Time
	for host.Sleep(ctx, draftsInterval) {
		w.View(w.noteDrafts)
		due := slices.ContainsFunc(w.drafts, func(p *pendingDraft) bool {
			return !p.cleared && time.Since(asked) > min(time.Since(p.since)/8, draftsAskedEvery)
		})
		if due {
			w.askGateways(ctx)
			asked = time.Now()
		}
	}
}

func (w *Witnesses) noteDrafts(s *state.State) {
	t := w.lock()
	defer w.mu.Unlock()
	before := w.drafts
	if w.drafts = nil; !s.Network().Roster().SameEra(t.roster) {
		return
	}
	for _, d := range Drafts(s) {
		if i := slices.IndexFunc(before, func(p *pendingDraft) bool { return p.Same(&d) }); i >= 0 {
			w.drafts = append(w.drafts, before[i])
		} else {
			w.drafts = append(w.drafts, &pendingDraft{Draft: d, since: time.Now(), height: w.wantState()})
		}
	}
}

// askGateways clears the drafts that they show. It asks them all each time, since an earlier answer may have outlived its disk.
func (w *Witnesses) askGateways(ctx context.Context) {
	roster := w.Network.Roster()
	ctx, cancel := context.WithTimeout(ctx, min(max(roster.Params.Epoch/8, time.Second), Patience))
	defer cancel()
	var wg sync.WaitGroup
	held := make([]placement.Drafts, len(roster.Gateways))
	earliest := slices.MinFunc(w.drafts, func(a, b *pendingDraft) int { return cmp.Compare(a.Header.Epoch, b.Header.Epoch) })
	for i, g := range roster.Gateways {
		wg.Go(func() { held[i], _ = w.Source.DraftsAt(ctx, g, earliest.Header.Epoch) }) // One that fails shows none.
	}
	wg.Wait()
	w.lock()
	defer w.mu.Unlock()
	for _, p := range w.drafts {
		shown := 0
		for _, drafts := range held {
			if slices.ContainsFunc(drafts, func(d placement.Draft) bool { return d.Same(&p.Draft) }) {
				shown++
			}
		}
		if shown > 0 {
			p.first = cmp.Or(p.first, time.Now())
			p.cleared = p.cleared || shown == len(held) || time.Since(p.first) > Patience
		}
	}
}

// MayIssue reports whether this member may sign an epoch's directory.
func (w *Witnesses) MayIssue(s *state.State, epoch uint32) bool {
	t := w.lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(Drafts(s), func(d placement.Draft) bool {
		return d.Header.Epoch == epoch && slices.ContainsFunc(w.drafts, func(p *pendingDraft) bool { return p.Same(&d) && p.cleared && p.height <= t.saved })
	})
}
