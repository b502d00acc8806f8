package atlas

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// ErrOtherEpoch means that a source answered for an epoch that was not asked for.
var ErrOtherEpoch = errors.New("the directory is for another epoch")

// ErrForked means that lookups may fail throughout some epoch.
var ErrForked = errors.New(`the council has certified two directories for one epoch: tell its members, and see "Restore the council" in the operator's guide`)

// An Atlas mirrors every directory from the last epoch's to the furthest
// issued. It is safe for concurrent use.
type Atlas struct {
	cfg    Config
	source *Source
	cache  cache

	mu     sync.RWMutex
	tables map[uint32]*keyspace.Table
	forked map[uint32]bool // epochs in tables that have a second certified header
}

// Open returns an Atlas with whatever its cache holds. Call Run to keep it current.
func Open(cfg Config) *Atlas {
	a := &Atlas{
		cfg:    cfg,
		source: NewSource(cfg),
		cache:  cache{cfg.Dir},
		tables: make(map[uint32]*keyspace.Table),
		forked: make(map[uint32]bool),
	}
	a.source.compare = a.compare
	a.cache.load(a.load)
	return a
}

// Table returns an epoch's directory, or nil.
func (a *Atlas) Table(epoch uint32) *keyspace.Table {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.tables[epoch]
}

// compare raises the alarm if h is a second certified header for its epoch. The
// Atlas keeps the first, which nodes and clients may already be using.
func (a *Atlas) compare(h keyspace.Header) {
	held := a.Table(h.Epoch)
	if held == nil || held.Header().Same(h) {
		return
	}
	if _, err := h.Verify(a.cfg.Network); err != nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.forked[h.Epoch] {
		a.forked[h.Epoch] = true
		a.cfg.Log.Error(ErrForked.Error(), "epoch", h.Epoch, "held", held.Header().Root, "offered", h.Root)
	}
}

// Check is a health check: it reports whether the present directory is at hand,
// and whether every directory is the only one for its epoch.
func (a *Atlas) Check() error {
	if a.Ahead() < 0 {
		return errors.New("no directory for the present epoch: check that the council or a gateway is reachable")
	}
	a.mu.RLock()
	defer a.mu.RUnlock()
	if len(a.forked) > 0 {
		return ErrForked
	}
	return nil
}

// Ahead returns for how many epochs after this one the Atlas can do without
// the council, or -1 if it lacks even this one's directory.
func (a *Atlas) Ahead() int {
	now, n := a.cfg.Network.Params().EpochAt(a.cfg.Clock.Now()), uint32(0)
	for a.Table(now+n) != nil {
		n++
	}
	return int(n) - 1
}

// Run keeps the directories, the rosters and the clock current until ctx ends.
func (a *Atlas) Run(ctx context.Context) {
	Follow(ctx, min(a.cfg.Network.Params().Epoch/4, 30*time.Second), func() bool {
		fetched := true
		for _, epoch := range a.source.Refresh(ctx, func(epoch uint32) bool { return a.Table(epoch) != nil }) {
			a.fetch(ctx, epoch)
			fetched = fetched && a.Table(epoch) != nil
		}
		a.prune()
		return fetched && a.Ahead() > 0 && a.cfg.Clock.IsSet()
	})
}

// fetch saves a directory before it serves it: after the loss of the council,
// the mirrors' disks are the only record of what was issued.
func (a *Atlas) fetch(ctx context.Context, epoch uint32) {
	var t *keyspace.Table
	take := func(reply message.Reply) (err error) {
		t, err = verifyDirectory(a.cfg.Network, epoch, reply.Body)
		return err
	}
	if a.source.Fetch(ctx, &message.AskDirectory{Epoch: epoch}, 1, take) == 0 {
		return
	}
	if err := a.cache.save(epoch, new(t.Directory())); err != nil {
		a.cfg.Log.Warn("cannot cache a directory; check the disk", "err", err)
	}
	a.add(t)
}

func (a *Atlas) load(epoch uint32, encoded []byte) error {
	t, err := verifyDirectory(a.cfg.Network, epoch, encoded)
	if err == nil {
		a.add(t)
	}
	return err
}

func verifyDirectory(n *record.Network, epoch uint32, encoded []byte) (*keyspace.Table, error) {
	var d keyspace.Directory
	if err := wire.Unmarshal(encoded, &d); err != nil {
		return nil, err
	}
	if d.Header.Epoch != epoch {
		return nil, ErrOtherEpoch
	}
	return d.Verify(n)
}

func (a *Atlas) add(t *keyspace.Table) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tables[t.Header().Epoch] = t
}

func (a *Atlas) prune() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, epoch := range Outdated(a.cfg, a.tables) {
		delete(a.tables, epoch)
		delete(a.forked, epoch)
		a.cache.remove(epoch)
	}
}

// Outdated returns the epochs in held that are of no more use. A clock that
// the network has not confirmed may be far ahead, so then it goes by how far
// the council can have issued.
func Outdated[T any](cfg Config, held map[uint32]T) (epochs []uint32) {
	p := cfg.Network.Params()
	now := int64(0)
	if cfg.Clock.IsSet() {
		now = int64(p.EpochAt(cfg.Clock.Now()))
	}
	for epoch := range held {
		now = max(now, int64(epoch)-int64(p.Ahead)-2)
	}
	for epoch := range held {
		if int64(epoch) < now-1 {
			epochs = append(epochs, epoch)
		}
	}
	return epochs
}
