package node

import (
	"context"
	"path/filepath"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/message"
)

const (
	saveTimeout = 5 * time.Second
	diskRetry   = time.Second
	// maxWaiting keeps a stuck disk from taking the places that lookups need.
	maxWaiting = 64
)

var notSaved = message.Later(2*diskRetry, "the node cannot write to its disk just now")

// store answers only once the registration is on disk.
func (n *node) store(ctx context.Context, q *message.Store) (reply message.Reply) {
	n.counts.stores.Inc()
	var mark replica.Mark
	n.change(func(r *replica.Replica, now replica.Now) { reply, mark = r.Store(q, now) })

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

// restore reads the disk. Whatever is missing or damaged, catching up replaces.
func (n *node) restore() *diskLog {
	log := &diskLog{path: filepath.Join(n.sources.Dir, "replica.log")}
	items, err := readLog(log.path)
	n.change(func(r *replica.Replica, now replica.Now) {
		if bad := r.Restore(items, now); bad > 0 || err != nil {
			n.Log.Warn("some saved data is unusable; it will be fetched again", "items", bad, "err", err)
		}
		for _, shard := range r.Shards() {
			n.epochs[shard.Epoch().Number()] = true
		}
	})
	return log
}

// save writes changes to disk until ctx ends. Those made during one sync share the next.
func (n *node) save(ctx context.Context, log *diskLog) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.toSave:
		}
		if n.write(log) != nil && host.Sleep(ctx, diskRetry) {
			host.Wake(n.toSave)
		}
	}
}

func (n *node) write(log *diskLog) (err error) {
	n.mu.Lock()
	w := n.replica.Unsaved(log.needsRewrite())
	n.mu.Unlock()
	switch {
	case w == nil:
		return nil
	case w.Snapshot:
		err = log.rewrite(w.Items)
	default:
		err = log.append(w.Items)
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
