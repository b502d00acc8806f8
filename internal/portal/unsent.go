package portal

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

// restPerNotice spaces the writes of that file by its size.
const restPerNotice = 200 * time.Microsecond

type unsent []record.Notice

func (u *unsent) Code(c *wire.Codec) { wire.List(c, (*[]record.Notice)(u), maxNotices) }

func (p *portal) unsentFile() string { return filepath.Join(p.Dir, "data", "notices") }

// loadUnsent takes up the last run's notices. Some may have been sent since, and replicas ignore those.
func (p *portal) loadUnsent() {
	var notices unsent
	file, err := os.ReadFile(p.unsentFile())
	if err == nil {
		err = wire.Unmarshal(file, &notices)
	}
	if ignoreMissing(err) != nil {
		p.Log.Warn("cannot read the notices that were not sent; check the disk", "err", err)
		return
	}
	for _, n := range notices {
		p.postings[n.Grant] = &posting{Notice: n}
	}
}

// keepUnsent saves the notices whenever there are new ones, and when none is left.
func (p *portal) keepUnsent(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.toKeep:
		}
		var notices unsent
		p.mu.Lock()
		for _, n := range p.postings {
			notices = append(notices, n.Notice)
		}
		p.mu.Unlock()
		err := p.disk.Try(func() error { return host.WriteFile(p.unsentFile(), wire.Marshal(&notices), 0o600) })
		if p.disk.Note(p.unsentFile(), err); err != nil {
			host.Wake(p.toKeep)
			host.Sleep(ctx, diskRetry)
		}
		host.Sleep(ctx, time.Duration(len(notices))*restPerNotice)
	}
}
