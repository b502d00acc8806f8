package replica

import (
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/wire"
)

// A Replica is saved as a snapshot: a list of items, each a tag and a body. The shards
// are among them, so that no registration is ever on disk without its shard. Every item
// is signed, so a damaged one is detected when it is read back.
const (
	tagShard  = 1 // a control.NodeShards
	tagRecord = 2 // a registration or a notice
	tagUnused = 3 // older files may have these, which say nothing that is still needed
)

// A Mark numbers a change to a Replica. Later changes have higher marks.
type Mark uint64

// diskState tracks how far the disk is behind memory.
type diskState struct {
	latest  Mark // the last change
	tried   Mark // the last whose write has finished, or failed
	saved   Mark // the last whose write succeeded
	noticed Mark // the last to a notice
}

// nextMark records a change that has to be saved.
func (d *diskState) nextMark() Mark {
	d.latest++
	return d.latest
}

// A Snapshot is all that a Replica holds. The caller must replace the last one with it
// atomically, sync it, and then pass it to Wrote. Only one write may be under way.
type Snapshot struct {
	Items [][]byte
	// Notices are more items. They are many and seldom change, so they are saved apart, and are nil if the last ones stand.
	Notices [][]byte
	Intact  Intact
	mark    Mark
}

// Unsaved returns the snapshot to write next, or nil if all is saved.
func (r *Replica) Unsaved() *Snapshot {
	if r.disk.saved == r.disk.latest {
		return nil
	}
	w := &Snapshot{Intact: r.intact.clone(), mark: r.disk.latest}
	for _, s := range r.stores {
		shards := &control.NodeShards{Header: s.shard.Epoch().Header(), Shards: []keyspace.Proof{s.shard.Proof()}}
		w.Items = append(w.Items, wire.Append([]byte{tagShard}, shards))
		for _, summary := range s.summaries() {
			if e, ok := s.entries[summary.Slot]; ok {
				w.Items = append(w.Items, append([]byte{tagRecord}, e.Bytes()...))
			} else if !r.Saved(r.disk.noticed) {
				w.Notices = append(w.Notices, append([]byte{tagRecord}, s.notices[summary.Slot].raw...))
			}
		}
	}
	return w
}

// Wrote records how the write of a snapshot ended. A failed one may or may not be on disk.
func (r *Replica) Wrote(w *Snapshot, err error) {
	r.disk.tried = w.mark
	if err == nil {
		r.disk.saved = w.mark
	}
}

// Saved reports whether a change would survive a power cut.
func (r *Replica) Saved(m Mark) bool { return m <= r.disk.saved }

// Tried reports whether a change is saved, or a write of it has failed.
func (r *Replica) Tried(m Mark) bool { return m <= r.disk.tried }

// Restore takes the items found on disk, and returns how many did not verify.
// None counts as saved until it is written again: it may have been read from a
// cache that was never synced.
func (r *Replica) Restore(items [][]byte, now Now) (bad int) {
	for _, item := range items {
		if r.restore(item, now) != nil {
			bad++
		}
	}
	return bad
}

func (r *Replica) restore(item []byte, now Now) error {
	switch {
	case len(item) > 0 && item[0] == tagRecord:
		return r.copyIn(item[1:], ownDisk, now)
	case len(item) > 0 && item[0] == tagShard:
		var shards control.NodeShards
		if err := wire.Unmarshal(item[1:], &shards); err != nil || shards.Header.Void(r.network) {
			return err
		}
		return r.AddShards(&shards, now)
	case len(item) > 0 && item[0] == tagUnused:
		return nil
	}
	return wire.ErrMalformed
}

// AddShards verifies shards and starts serving them.
func (r *Replica) AddShards(shards *control.NodeShards, now Now) error {
	epoch, err := shards.Header.Verify(r.network)
	if err != nil {
		return err
	}
	for _, proof := range shards.Shards {
		shard, err := epoch.Shard(proof)
		if err != nil {
			return err
		}
		r.AddShard(shard, now)
	}
	return nil
}
