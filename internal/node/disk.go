package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	saveTimeout = 5 * time.Second
	diskRetry   = time.Second
	// maxWaiting keeps a stuck disk from taking the places that lookups need.
	maxWaiting = 64

	// Each registration replaces the whole file, so a relay that renewed without pause could wear out
	// a volunteer's disk. After a burst, writes are spaced: by half a second, at the usual lease.
	writeBurst     = 128
	writesPerLease = 1200
	maxWriteGap    = 500 * time.Millisecond
)

var notSaved = message.Later(2*diskRetry, "the node cannot write to its disk just now")

// The replica is saved whole, in one file, but for its notices: see noticeLog. In Varnia that is under 100 KB.
const replicaFile = "replica"

// oldNoticesFile has the same format. Programs before protocol revision 4 kept the notices there.
const oldNoticesFile = "notices"

// logMark begins the first item of a replica's file, which then has the ID of its noticeLog. No item of package replica begins so.
const logMark = 0

// unusedFile exists from NoteNewKey until the node first starts.
const unusedFile = "unused"

// snapshotFile is that file's format.
type snapshotFile replica.Snapshot

func (f *snapshotFile) Code(c *wire.Codec) {
	if c.Blobs(&f.Items, 1<<20, 1<<15); c.More() {
		f.Intact.Code(c)
	}
}

// NoteNewKey prepares dir for a node whose key was made elsewhere, and has never been used.
// Otherwise it would take itself for one that has lost its disk.
func NoteNewKey(dir string) error {
	return errors.Join(
		host.WriteStamped(filepath.Join(dir, "data", replicaFile), wire.Marshal(new(snapshotFile))),
		host.WriteFile(filepath.Join(dir, "data", unusedFile), nil, 0o600),
	)
}

// store answers only once the registration is on disk.
func (n *node) store(ctx context.Context, q *message.Store) (reply message.Reply) {
	n.counts.stores.Inc()
	var mark replica.Mark
	n.change(func(r *replica.Replica, now replica.Now) { reply, mark = r.Store(q, now) })
	n.doubt(reply)
	if q.Assurance != nil {
		host.Wake(n.toClaim)
	}

	defer n.counts.waiting.Add(-1)
	crowded := n.counts.waiting.Add(1) > maxWaiting
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	for {
		n.mu.Lock()
		saved, failing, written := n.replica.Saved(mark), n.diskErr != nil, n.written.Next()
		n.mu.Unlock()
		if saved {
			return reply
		}
		if failing || crowded || !host.Await(ctx, saveTimeout, written, nil) {
			return notSaved
		}
	}
}

// restore reads the disk. Catching up replaces whatever is missing or damaged.
func (n *node) restore() {
	var saved, notices snapshotFile
	path := filepath.Join(n.sources.Dir, replicaFile)
	data, err := os.ReadFile(path)
	n.notices = noticeLog{dir: n.sources.Dir, id: newLogID()}
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	err = errors.Join(err, wire.UnmarshalPrefix(data, &saved))
	var id logID
	hasLog := len(saved.Items) > 0 && len(saved.Items[0]) == 1+len(id) && saved.Items[0][0] == logMark
	if hasLog {
		id, saved.Items = logID(saved.Items[0][1:]), saved.Items[1:]
	}
	logged, wholeLog := n.notices.read(id)
	if raw, missing := os.ReadFile(filepath.Join(n.sources.Dir, oldNoticesFile)); !errors.Is(missing, fs.ErrNotExist) {
		err = errors.Join(err, missing, wire.Unmarshal(raw, &notices))
	}
	unused := os.Remove(filepath.Join(n.sources.Dir, unusedFile)) == nil && len(saved.Items) == 0
	n.change(func(r *replica.Replica, now replica.Now) {
		if unused {
			r.Unused()
		}
		if bad := r.Restore(saved.Items, now); bad > 0 || err != nil {
			n.Log.Warn("some saved data is unusable; it will be fetched again", "items", bad, "err", err)
		} else if host.Original(path, data) && host.ShowsCopies(path) && (wholeLog || !hasLog) {
			r.KeptDisk(saved.Intact)
		}
		r.Restore(append(notices.Items, logged...), now) // Some may be for epochs that have been dropped since.
		for _, shard := range r.Shards() {
			n.epochs[shard.Epoch().Number()] = true
		}
	})
}

// save writes the replica to disk after each change, until ctx ends. Changes that are
// made during one write share the next.
func (n *node) save(ctx context.Context) {
	pace := rate.NewLimiter(rate.Every(min(n.Network.Params().Lease/writesPerLease, maxWriteGap)), writeBurst)
	for host.Await(ctx, time.Hour, n.toSave, nil) {
		for w := n.unsaved(); w != nil; w = n.unsaved() {
			if n.write(w) != nil && !host.Sleep(ctx, diskRetry) || pace.Wait(ctx) != nil {
				return
			}
		}
	}
}

func (n *node) unsaved() *replica.Snapshot {
	n.mu.Lock()
	defer n.mu.Unlock()
	w := n.replica.Unsaved()
	if w != nil && !n.notices.takes() {
		w.Notices = n.replica.Notices()
	}
	return w
}

func (n *node) write(w *replica.Snapshot) error {
	before, after := n.notices, make(chan noticeLog, 1) // A write that hangs is left behind.
	err := n.disk.Try(func() error {
		log, err := writeSnapshot(w, before)
		after <- log
		return err
	})
	n.notices.size = 0
	if err == nil {
		n.notices = <-after
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	n.replica.Wrote(w, err)
	if err != nil && n.diskErr == nil {
		n.Log.Error("cannot write to disk, so acknowledging nothing; free some space", "err", err)
	} else if err == nil && n.diskErr != nil {
		n.Log.Info("the disk works again")
	}
	n.diskErr = err
	n.written.Notify()
	return err
}

// writeSnapshot saves the notices first, since the replica's file may say that the disk lacks nothing.
func writeSnapshot(w *replica.Snapshot, log noticeLog) (_ noticeLog, err error) {
	if !log.takes() {
		log, err = log.rewrite(w.Notices)
	} else if len(w.Notices) > 0 {
		log, err = log.add(w.Notices)
	}
	if err != nil || !w.Whole {
		return log, err
	}
	file := snapshotFile{Items: slices.Insert(w.Items, 0, append([]byte{logMark}, log.id[:]...)), Intact: w.Intact}
	if err := host.WriteStamped(filepath.Join(log.dir, replicaFile), wire.Marshal(&file)); err != nil {
		return log, err
	}
	return log, host.IgnoreMissing(os.Remove(filepath.Join(log.dir, oldNoticesFile)))
}
