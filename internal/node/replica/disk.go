package replica

import (
	"maps"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/wire"
)

// A Replica is saved as a snapshot: a list of items, each a tag and a body. The shards
// are among them, so that no registration is ever on disk without its shard. Every item
// that could be served is signed, so a damaged one is detected when it is read back.
const (
	tagShard  = 1 // a control.NodeShards
	tagRecord = 2 // a registration or a notice
	tagUnused = 3 // older files may have these, which say nothing that is still needed
	tagSwept  = 4 // a sweptItem
)

// A sweptItem says when a store last dropped records. If the time has gone back since, it may lack live ones.
type sweptItem struct {
	epoch, shard uint32
	at           time.Time
}

func (s *sweptItem) Code(c *wire.Codec) {
	c.U32(&s.epoch)
	c.U32(&s.shard)
	c.Time(&s.at)
}

// A Mark numbers a change to a Replica. Later changes have higher marks.
type Mark uint64

// diskState tracks how far the disk is behind memory.
type diskState struct {
	latest  Mark // the last change
	tried   Mark // the last whose write has finished, or failed
	saved   Mark // the last whose write succeeded
	noticed Mark // the last to a notice
	other   Mark // the last to anything else
}

// nextMark records a change that has to be saved.
func (d *diskState) nextMark() Mark {
	d.latest++
	d.other = d.latest
	return d.latest
}

// nextNotice is nextMark for a notice.
func (d *diskState) nextNotice() Mark {
	d.latest++
	d.noticed = d.latest
	return d.latest
}

// A Snapshot is what a Replica has to save. The caller must sync it, and then pass it to Wrote. Only one write may be under way.
type Snapshot struct {
	// Notices are items to add to those that are saved. They are many, and come in bursts.
	Notices [][]byte
	// Whole says that Items and Intact must then replace the last ones, atomically. Otherwise those stand.
	Whole  bool
	Items  [][]byte
	Intact Intact
	mark   Mark
}

// Unsaved returns the snapshot to write next, or nil if all is saved.
func (r *Replica) Unsaved() *Snapshot {
	if r.disk.saved == r.disk.latest {
		return nil
	}
	w := &Snapshot{Whole: !r.Saved(r.disk.other), mark: r.disk.latest}
	if !r.Saved(r.disk.noticed) {
		w.Notices = r.noticesAfter(r.disk.saved)
	}
	if !w.Whole {
		return w
	}
	w.Intact = r.intact.clone()
	for _, s := range r.stores {
		shards := &control.NodeShards{Header: s.shard.Epoch().Header(), Shards: []keyspace.Proof{s.shard.Proof()}}
		w.Items = append(w.Items, wire.Append([]byte{tagShard}, shards))
		for _, slot := range slices.SortedFunc(maps.Keys(s.entries), Slot.compare) {
			w.Items = append(w.Items, append([]byte{tagRecord}, s.entries[slot].Bytes()...))
		}
		if !s.swept.IsZero() {
			w.Items = append(w.Items, wire.Append([]byte{tagSwept}, &sweptItem{s.epoch(), s.shard.Index(), s.swept}))
		}
	}
	return w
}

// Notices returns all of them as items, for a caller that would be rid of those that are superseded.
func (r *Replica) Notices() [][]byte { return r.noticesAfter(0) }

func (r *Replica) noticesAfter(m Mark) (items [][]byte) {
	for _, s := range r.stores {
		if s.noticed <= m {
			continue
		}
		for _, n := range s.notices {
			if n.mark > m {
				items = append(items, append([]byte{tagRecord}, n.raw...))
			}
		}
	}
	return items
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
	case len(item) > 0 && item[0] == tagSwept:
		var swept sweptItem
		err := wire.Unmarshal(item[1:], &swept)
		for _, s := range r.stores {
			if err == nil && s.epoch() == swept.epoch && s.shard.Index() == swept.shard {
				s.swept = latest(s.swept, swept.at)
			}
		}
		return err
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
