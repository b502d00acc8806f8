package recovery

import (
	"context"
	"iter"
	"slices"
	"sync"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/blocklog"
)

// A witness that runs low on room trades a member's old blocks for a snapshot: see package blocklog. That comes a
// piece with each checkpoint, and the witness keeps its place, so the member need not. The first piece is the label.

const partBytes = control.MaxPage

// piece returns what a witness wants, or nil if it wants nothing, or must wait.
func (w *Witnesses) piece(roster *record.Roster, want *control.Place) *control.Piece {
	if want == nil || !w.Ledger.Ready() {
		return nil
	}
	beginAt := func(height int64) *control.Piece {
		return &control.Piece{For: *want, Next: control.Place{Era: roster.Era, Height: uint64(height)}}
	}
	if want.Height == 0 || want.Era != roster.Era { // It has been given no later block than this member has now.
		return beginAt(w.Ledger.Status().Height)
	}
	labels := w.Ledger.Labels(want.Height, ConsensusKeys(roster))
	if len(labels) == 0 || labels[0].Chain != Chain(w.Network) || !roster.SameEra(w.Network.Roster()) {
		return nil
	}
	label := labels[0]
	if uint64(label.Height) != want.Height {
		return beginAt(labels[len(labels)-1].Height)
	}
	p, part := &control.Piece{For: *want, Next: *want}, wire.Marshal(&label)
	p.Next.Part++
	if want.Part > 0 {
		offset := min(int64(want.Part-1)*partBytes, label.Size)
		part = make([]byte, min(partBytes, label.Size-offset))
		p.Last = offset+partBytes >= label.Size
		_, checked := w.intact.Load(label.Hash) // Once is enough, or a hostile witness could keep the member reading.
		if w.Ledger.ReadSnapshot(label, part, offset, p.Last && !checked) != nil {
			return nil
		}
		if p.Last {
			w.intact.Store(label.Hash, true)
		}
	}
	var err error
	if p.Sealed, err = w.sealer.seal(w.Network.ID(), roster, part); err != nil {
		return nil
	}
	return p
}

// A keptSnapshot is one that a volume has, by a label that the council has sealed.
type keptSnapshot struct {
	*volume
	label ledger.Label
	at    mark
	key   *opener
}

// snapshots returns, newest first, those that lie beyond a backup's end, for as long as that may lack something.
func (l *logs) snapshots(ctx context.Context, b *Backup) iter.Seq[*keptSnapshot] {
	return func(yield func(*keptSnapshot) bool) {
		if b.loss == nil {
			return
		}
		volumes := l.volumes()
		slices.SortStableFunc(volumes, byCost)
		kept, eras := make([]*keptSnapshot, len(volumes)), erasOf(l.network)
		var wg sync.WaitGroup
		for _, s := range l.shelves {
			if s.wasted > fileWait { // It did answer, and may have been searched for blocks that a snapshot has replaced.
				s.silent, s.wasted = false, 0
			}
			wg.Go(func() {
				for _, v := range s.volumes {
					kept[slices.Index(volumes, v)] = l.snapshotIn(ctx, v, eras)
				}
			})
		}
		wg.Wait()
		kept = slices.DeleteFunc(kept, func(k *keptSnapshot) bool { return k == nil })
		slices.SortStableFunc(kept, func(a, b *keptSnapshot) int { return b.at.compare(a.at) })
		for _, k := range kept {
			if b.loss == nil || k.at.compare(b.end) <= 0 || !yield(k) {
				return
			}
		}
	}
}

// snapshotIn returns nil unless a volume has one that this member can open.
func (l *logs) snapshotIn(ctx context.Context, v *volume, eras []era) *keptSnapshot {
	page := v.ask(ctx, control.SnapshotFile, 0)
	if page == nil {
		return nil
	}
	k := &keptSnapshot{volume: v, key: &opener{network: l.network.ID(), box: l.seed.Box()}}
	for part := range k.parts(page.Data) {
		if wire.UnmarshalPrefix(part, &k.label) != nil {
			return nil
		}
		break
	}
	i := slices.IndexFunc(eras, func(e era) bool { return e.chain == k.label.Chain })
	if i < 0 || !k.label.IsSealed(ConsensusKeys(l.network.Roster())) {
		return nil
	}
	k.at = mark{eras[i].first.Era, k.label.Height}
	return k
}

// parts returns those in a file, with their padding, up to one that does not open.
func (k *keptSnapshot) parts(file []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, sealed := range blocklog.Parcels(file) {
			if part, err := k.key.open(sealed); err != nil || !yield(part) {
				return
			}
		}
	}
}

// fetch returns nil unless the volume gives all that the label names.
func (k *keptSnapshot) fetch(ctx context.Context) *ledger.Extract {
	var file, data []byte
	for more := true; more && int64(len(file)) < 2*k.label.Size+partBytes; {
		next := k.download(ctx, control.SnapshotFile, len(file))
		file, more = append(file, next...), len(next) >= blocklog.MaxFile
	}
	first := true
	for part := range k.parts(file) {
		if !first {
			data = append(data, part[:min(int64(len(part)), partBytes, k.label.Size-int64(len(data)))]...)
		}
		first = false
	}
	return k.label.Extract(data)
}
