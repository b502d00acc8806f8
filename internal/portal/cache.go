package portal

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

const (
	saveEvery = 2 * time.Second
	// reopenAfter is how long a portal goes without a cache after a disk error.
	reopenAfter = time.Minute
)

var bucket = []byte("relays")

// A saved is a relay's entry in the cache. The locator keeps its address sealed.
type saved struct {
	locator []byte
	grants  []grant
}

func (s *saved) Code(c *wire.Codec) {
	c.Version()
	c.Bytes(&s.locator, message.MaxTicket)
	wire.List(c, &s.grants, 1<<16)
}

// A cache keeps relays' locators and grants, so that a portal that restarts
// while the council is down can still seat its relays. It may be lost, but must
// never hold what save has removed: so when it cannot be written it is deleted.
type cache struct {
	path string
	log  *slog.Logger

	mu     sync.Mutex // held through a save, so that saves reach the disk in order
	db     *bbolt.DB  // nil after a failure
	failed time.Time
}

func openCache(path string, log *slog.Logger, restore func(record.Key, *saved)) *cache {
	c := &cache{path: path, log: log}
	err := c.update(func(b *bbolt.Bucket) error {
		return b.ForEach(func(key, value []byte) error {
			var s saved
			if len(key) != len(record.Key{}) || wire.Unmarshal(value, &s) != nil {
				return wire.ErrMalformed
			}
			restore(record.Key(key), &s)
			return nil
		})
	})
	if err != nil {
		c.discard(err) // if that fails too, so will the first save
	}
	return c
}

// update opens the file if need be. bbolt panics on a damaged one.
func (c *cache) update(change func(*bbolt.Bucket) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the file is damaged: %v", cause)
		}
	}()
	if c.db == nil {
		if err := host.MakeDir(filepath.Dir(c.path)); err != nil {
			return err
		}
		if c.db, err = bbolt.Open(c.path, 0o600, &bbolt.Options{Timeout: time.Second}); err != nil {
			return err
		}
		if err := host.SyncDir(filepath.Dir(c.path)); err != nil {
			return err
		}
	}
	return c.db.Update(func(tx *bbolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(bucket)
		if err != nil {
			return err
		}
		return change(b)
	})
}

// discard durably removes the cache.
func (c *cache) discard(cause error) error {
	if cause != nil {
		c.log.Warn("going on without the cache of grants; check the disk", "err", cause)
		c.failed = time.Now()
	}
	c.close()
	switch err := os.Remove(c.path); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return host.SyncDir(filepath.Dir(c.path))
}

func (c *cache) close() {
	if c.db != nil {
		c.db.Close()
		c.db = nil
	}
}

func (p *portal) restore(key record.Key, s *saved) {
	r := p.entry(key)
	r.grants = s.grants
	if contact, ok := p.locators.Open(key, s.locator); ok {
		r.contact = &contact
	}
}

func (p *portal) keepCache(ctx context.Context) {
	for host.Sleep(ctx, saveEvery) {
		p.save() // reportEvents minds a failure
	}
}

// save brings the cache up to date. When it returns nil, no grant that was
// dropped before the call is on the disk.
func (p *portal) save() error {
	c := p.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.db == nil && time.Since(c.failed) < reopenAfter {
		return c.discard(nil)
	}
	entries := p.takeUnsaved(c.db == nil)
	if len(entries) == 0 {
		return nil
	}
	err := c.update(func(b *bbolt.Bucket) (err error) {
		for key, value := range entries {
			if value == nil {
				err = errors.Join(err, b.Delete(key[:]))
			} else {
				err = errors.Join(err, b.Put(key[:], value))
			}
		}
		return err
	})
	if err != nil {
		return c.discard(err)
	}
	return nil
}

// takeUnsaved encodes the entries that have changed, or all of them. A
// forgotten relay's is nil.
func (p *portal) takeUnsaved(all bool) map[record.Key][]byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if all {
		for key := range p.relays {
			p.unsaved[key] = true
		}
	}
	entries := make(map[record.Key][]byte, len(p.unsaved))
	for key := range p.unsaved {
		entries[key] = nil
		if r := p.relays[key]; r != nil {
			s := saved{grants: r.grants}
			if r.contact != nil {
				s.locator = p.locators.Seal(key, *r.contact)
			}
			entries[key] = wire.Marshal(&s)
		}
	}
	clear(p.unsaved)
	return entries
}
