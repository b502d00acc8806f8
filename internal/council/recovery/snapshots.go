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

// maxTail bounds the blocks that follow a snapshot, in bytes beyond its own size. The council takes the next long before.
const maxTail = 256 << 20

// A heading is the first piece. Reach is a block up to which the pieces after the snapshot's own go at least, or 0.
type heading struct {
	label ledger.Label
	reach uint64
}

func (h *heading) Code(c *wire.Codec) {
	h.label.Code(c)
	c.U64(&h.reach)
}

// piece returns what a witness wants, or nil if it wants nothing, or must wait.
func (w *Witnesses) piece(roster *record.Roster, want *control.Place) *control.Piece {
	if want == nil || !w.Ledger.Ready() {
		return nil
	}
	tip, withBlocks := w.Ledger.Status().Height, want.Block > 0
	beginAt := func(height int64) *control.Piece {
		return &control.Piece{For: *want, Next: control.Place{Era: roster.Era, Height: uint64(height), Block: min(want.Block, 1)}}
	}
	if want.Height == 0 && want.Part == 0 || want.Era != roster.Era { // It has been given no later block than this member has now.
		return beginAt(tip)
	}
	p, from := &control.Piece{For: *want, Next: *want}, want.Height
	if withBlocks && want.Part == 0 {
		from = 0
	}
	labels := w.Ledger.Labels(from, ConsensusKeys(roster))
	if len(labels) == 0 || labels[0].Chain != Chain(w.Network) || !roster.SameEra(w.Network.Roster()) {
		return nil
	}
	label, newest, part := labels[0], labels[len(labels)-1], []byte(nil)
	switch offset := (int64(want.Part) - 1) * partBytes; {
	case withBlocks && want.Part == 0:
		part = wire.Marshal(&heading{newest, uint64(tip)})
		p.Next.Height, p.Next.Block = uint64(newest.Height), uint64(newest.Height)+1
	case uint64(label.Height) != want.Height:
		return beginAt(newest.Height)
	case want.Part == 0:
		part = wire.Marshal(&heading{label: label})
	case offset < label.Size:
		part, p.Last = w.partAt(label, offset), !withBlocks && offset+partBytes >= label.Size
	default:
		part, p.Next.Block = w.blocksFrom(label.Chain, want.Block)
		p.Last = p.Next.Block > uint64(tip)
	}
	if p.Next.Part++; part == nil {
		return nil
	}
	var err error
	if p.Sealed, err = w.sealer.seal(w.Network.ID(), roster, part); err != nil {
		return nil
	}
	return p
}

// partAt returns one of a snapshot's, or nil. It gives the last only if the whole file is sound.
func (w *Witnesses) partAt(label ledger.Label, offset int64) []byte {
	part, last := make([]byte, min(partBytes, label.Size-offset)), offset+partBytes >= label.Size
	_, checked := w.intact.Load(label.Hash) // Once is enough, or a hostile witness could keep the member reading.
	if w.Ledger.ReadSnapshot(label, part, offset, last && !checked) != nil {
		return nil
	}
	if last {
		w.intact.Store(label.Hash, true)
	}
	return part
}

// blocksFrom returns a part's worth of a chain's blocks, and the height after them. The part is nil if the first is missing.
func (w *Witnesses) blocksFrom(chain string, next uint64) (part []byte, _ uint64) {
	for ; len(part) < partBytes && next <= uint64(w.Ledger.Status().Height); next++ {
		s, err := w.Ledger.Stretch(int64(next)-1, int64(next))
		if err != nil || s.Chain != chain || len(s.Blocks) != 1 {
			break
		}
		part = append(part, s.Blocks[0]...)
	}
	return part, next
}

// A keptSnapshot is one that a volume has, by a label that the council has sealed.
type keptSnapshot struct {
	*volume
	heading
	at  mark // the end of the blocks that follow it, by its member's word
	key *opener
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
		if wire.UnmarshalPrefix(part, &k.heading) != nil {
			return nil
		}
		break
	}
	i := slices.IndexFunc(eras, func(e era) bool { return e.chain == k.label.Chain })
	if i < 0 || !k.label.IsSealed(ConsensusKeys(l.network.Roster())) {
		return nil
	}
	k.at = mark{eras[i].first.Era, max(k.label.Height, int64(k.reach))}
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

// fetch returns nil unless the volume gives all that the label names, and that leads beyond a mark, with the blocks that follow it.
func (k *keptSnapshot) fetch(ctx context.Context, n *record.Network, beyond mark) *ledger.Extract {
	var file, data []byte
	for more := true; more && int64(len(file)) < 3*k.label.Size+maxTail; {
		next := k.download(ctx, control.SnapshotFile, len(file))
		file, more = append(file, next...), len(next) >= blocklog.MaxFile
	}
	parts := slices.Collect(k.parts(file))
	for parts = parts[min(1, len(parts)):]; len(parts) > 0 && int64(len(data)) < k.label.Size; parts = parts[1:] {
		data = append(data, parts[0][:min(int64(len(parts[0])), partBytes, k.label.Size-int64(len(data)))]...)
	}
	x := k.label.Extract(data)
	if x == nil {
		return nil
	}
	known, err := eraOf(x, n)
	if err == nil && len(parts) > 0 {
		_, err = replayed(known, func(m ledger.Machine) error {
			return x.Extend(ConsensusKeys(n.Roster()), m, func(offer ledger.Offer) {
				for _, blocks := range parts {
					offer(blocks)
				}
			})
		})
	}
	if err != nil || beyond.compare(mark{k.at.era, x.Height()}) >= 0 {
		return nil
	}
	return x
}
