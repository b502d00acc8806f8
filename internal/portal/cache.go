package portal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
)

// The cache has a file for each relay that has grants, so that a portal which restarts
// while the council is down can still seat its relays. Losing a file is harmless, but a
// deletion should be durable: see reportEvents.

const saveEvery = 2 * time.Second

// A cached is what a relay's file holds.
type cached []grant

func (s *cached) Code(c *wire.Codec) {
	c.Version()
	wire.List(c, (*[]grant)(s), 1<<16)
}

func (p *portal) cacheDir() string { return filepath.Join(p.Dir, "data", "grants") }

// loadCache reads the files that are sound, and removes those that it finds damaged.
func (p *portal) loadCache() {
	_, err := os.Lstat(p.informedFile())
	p.informed = !errors.Is(err, fs.ErrNotExist)
	files, _ := os.ReadDir(p.cacheDir())
	for _, file := range files {
		var key record.Key
		var grants cached
		path := filepath.Join(p.cacheDir(), file.Name())
		data, err := os.ReadFile(path)
		if err != nil {
			p.Log.Warn("cannot read some cached grants; check the disk")
			continue
		}
		if key.UnmarshalText([]byte(file.Name())) == nil && wire.Unmarshal(data, &grants) == nil {
			if !p.informed { // It may be from a version that also saved grants which the council had taken back.
				all := len(grants)
				if grants = slices.DeleteFunc(grants, p.lacksThreshold); len(grants) < all {
					p.unsaved[key] = true
				}
			}
			for i := range grants {
				p.inherit(&grants[i])
				grants[i].cached = true
			}
			p.entry(key).grants = grants
		} else {
			os.Remove(path)
		}
	}
}

// lacksThreshold reports whether too few of the newest roster's members endorse g.
func (p *portal) lacksThreshold(g grant) bool {
	roster := p.Network.Roster()
	endorsers := slices.DeleteFunc(slices.Clone(roster.Members), func(m record.Member) bool { return !votedBy(g.endorsements, m.ID) })
	return len(endorsers) < int(roster.Threshold)
}

func (p *portal) keepCache(ctx context.Context) {
	for failing, running := false, true; running; {
		running = host.Await(ctx, saveEvery, p.toCache, nil)
		p.mu.Lock()
		keys := slices.Collect(maps.Keys(p.unsaved))
		p.mu.Unlock()
		err := cmp.Or(p.saveInformed(), p.save(keys))
		if err != nil && !failing {
			p.Log.Warn("cannot write the cache of grants; check the disk", "err", err)
		}
		failing = err != nil
		if failing {
			err = fmt.Errorf("grants are neither saved nor removed: %w", err)
		}
		p.disk.Note("grants", err)
	}
}

// save brings some relays' files up to date. When it returns nil, none of their
// grants that was dropped before the call is on the disk.
// It tries them all, since on a full disk a removal works where a write does not.
func (p *portal) save(keys []record.Key) (err error) {
	if len(keys) == 0 {
		return nil
	}
	for _, key := range keys {
		err = cmp.Or(err, p.saveRelay(key))
	}
	unsynced := p.disk.Try(func() error { return ignoreMissing(host.SyncDir(p.cacheDir())) })
	if unsynced != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, key := range keys {
			p.unsaved[key] = true
		}
	}
	return cmp.Or(err, unsynced)
}

func (p *portal) saveRelay(key record.Key) (err error) {
	p.saving.Lock()
	defer p.saving.Unlock()
	var data []byte
	var usable []grant
	p.mu.Lock()
	r := p.relays[key]
	if r != nil {
		if usable = slices.DeleteFunc(slices.Clone(r.grants), func(g grant) bool { return !p.usable(g) }); len(usable) > 0 {
			data = wire.Marshal((*cached)(&usable))
		}
	}
	delete(p.unsaved, key)
	p.mu.Unlock()
	path := filepath.Join(p.cacheDir(), key.String())
	err = p.disk.Try(func() error {
		if data != nil {
			return host.WriteFile(path, data, 0o600)
		}
		_, err := os.Lstat(path)
		if err == nil { // A read-only disk refuses to remove even what is not there.
			err = os.Remove(path)
		}
		return ignoreMissing(err)
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		p.unsaved[key] = true
	}
	if r != nil {
		for i, held := range r.grants {
			r.grants[i].cached = held.cached || slices.ContainsFunc(usable, func(g grant) bool { return g.Grant == held.Grant })
		}
		r.saved.Notify()
	}
	return err
}

// awaitCache returns once a grant would survive a power cut, unless the disk fails or the portal cannot hand it out.
// A relay must not take a write for saved before that: if both then restarted without the council, it could never write again.
func (a *attachment) awaitCache(ctx context.Context, g record.Grant) {
	ctx, cancel := context.WithTimeout(ctx, uplink.Timeout)
	defer cancel()
	for {
		a.mu.Lock()
		saved := a.relay.saved.Next()
		due := slices.ContainsFunc(a.relay.grants, func(held grant) bool { return held.Grant == g && !held.cached && a.usable(held) })
		a.mu.Unlock()
		if !due {
			return
		}
		if host.Wake(a.toCache); !host.Await(ctx, saveEvery, saved, nil) {
			return
		}
	}
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
