package replica

import (
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// What a Replica keeps on disk is a list of items, each a tag and a body. Shards
// are among them, so that no registration is ever on disk without its shard.
const (
	tagShard  = 1 // a message.NodeShards
	tagRecord = 2 // a registration
)

// maxUnwritten bounds the items that wait for a stuck disk. Past it they are
// dropped in favour of a snapshot.
const maxUnwritten = 1024

// A Mark names a change to a Replica, and with it all earlier ones.
type Mark uint64

// A ledger tracks which changes have reached the disk.
type ledger struct {
	unwritten           [][]byte
	appendable          bool // the disk and unwritten together hold everything
	noted, tried, saved Mark
}

func (l *ledger) note(item []byte) Mark {
	if l.appendable = l.appendable && len(l.unwritten) < maxUnwritten; l.appendable {
		l.unwritten = append(l.unwritten, item)
	}
	l.noted++
	return l.noted
}

func shardItem(shard *keyspace.Shard) []byte {
	return wire.Append([]byte{tagShard}, &message.NodeShards{Header: shard.Epoch().Header(), Shards: []keyspace.Proof{shard.Proof()}})
}

func recordItem(e *record.Entry) []byte { return append([]byte{tagRecord}, e.Bytes()...) }

// A Write is for the caller to carry out and sync, and then pass to Wrote.
// Only one may be under way.
type Write struct {
	Items    [][]byte
	Snapshot bool // the items replace all earlier ones, atomically
	mark     Mark
}

// Unsaved returns the next Write, or nil if all is saved. The first is a
// snapshot, as is the one after a failure, or any when compact is set.
func (r *Replica) Unsaved(compact bool) *Write {
	l := &r.disk
	if l.saved == l.noted {
		return nil
	}
	w := &Write{Items: l.unwritten, mark: l.noted}
	if compact || !l.appendable {
		w.Items, w.Snapshot = r.snapshot(), true
	}
	l.unwritten, l.appendable = nil, true
	return w
}

func (r *Replica) snapshot() (items [][]byte) {
	for _, s := range r.shelves {
		items = append(items, shardItem(s.shard))
		for _, summary := range s.summaries() {
			items = append(items, recordItem(s.entries[summary.Slot].Entry))
		}
	}
	return items
}

// Wrote records how a Write ended. A failed one may or may not be on disk.
func (r *Replica) Wrote(w *Write, err error) {
	if r.disk.tried = w.mark; err == nil {
		r.disk.saved = w.mark
	} else {
		r.disk.appendable = false
	}
}

// Saved reports whether a change would survive a power cut.
func (r *Replica) Saved(m Mark) bool { return m <= r.disk.saved }

// Tried reports whether a change is saved, or a Write of it has failed.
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
		return r.copyIn(item[1:], now)
	case len(item) > 0 && item[0] == tagShard:
		var shards message.NodeShards
		if err := wire.Unmarshal(item[1:], &shards); err != nil {
			return err
		}
		return r.AddShards(&shards, now)
	}
	return wire.ErrMalformed
}

// AddShards verifies shards and starts serving them.
func (r *Replica) AddShards(shards *message.NodeShards, now Now) error {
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
