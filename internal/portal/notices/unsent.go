package notices

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Notices can wait for a minute after a die-off, and for as long as a shard is down. The portal may restart meanwhile, so it keeps them in a file.

const (
	// restPerNotice spaces the writes of that file by its size.
	restPerNotice = 200 * time.Microsecond
	diskRetry     = time.Second
)

type unsent []record.Notice

func (u *unsent) Code(c *wire.Codec) { wire.List(c, (*[]record.Notice)(u), maxNotices) }

func (o *Office) unsentFile() string { return filepath.Join(o.Dir, "notices") }

// load takes up the last run's notices. Some may have been sent since, and replicas ignore those.
func (o *Office) load() {
	var notices unsent
	file, err := os.ReadFile(o.unsentFile())
	if err == nil {
		err = wire.Unmarshal(file, &notices)
	}
	if host.IgnoreMissing(err) != nil {
		o.Log.Warn("cannot read the notices that were not sent; check the disk", "err", err)
		return
	}
	for _, n := range notices {
		o.postings[n.Grant] = &posting{Notice: n}
	}
}

// Keep saves the notices whenever there are new ones, when none is left, and when ctx ends.
func (o *Office) Keep(ctx context.Context) { host.KeepSaved(ctx, o.toKeep, o.save) }

// save returns how long to rest.
func (o *Office) save() time.Duration {
	var notices unsent
	o.mu.Lock()
	for _, n := range o.postings {
		notices = append(notices, n.Notice)
	}
	o.mu.Unlock()
	err := o.Disk.Try(func() error { return host.WriteFile(o.unsentFile(), wire.Marshal(&notices), 0o600) })
	o.Disk.Note(o.unsentFile(), err)
	rest := time.Duration(len(notices)) * restPerNotice
	if err != nil {
		host.Wake(o.toKeep)
		rest += diskRetry
	}
	return rest
}
