package clients

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

// A new identity's home leaves a member only once its witnesses have saved the checkpoint for it: see recovery.Witnesses.

// ErrUnsaved is why an answer is put off until they have.
var ErrUnsaved = errors.New("too few portals and gateways have saved the council's checkpoint yet")

// unsavedHomes holds the identities whose homes no saved checkpoint may cover yet. It is no larger than the state.
type unsavedHomes struct {
	mu      sync.Mutex
	heights map[half]int64
	blocks  []unsavedBlock // oldest first
}

type unsavedBlock struct {
	height int64
	homed  []record.Key
}

// A half is the first half of a key, by which seating knows an identity.
type half [16]byte

// heightOf returns the height that must be saved before some identities are told their homes.
func (d *Desk) heightOf(identities ...record.Key) (height int64) {
	d.unsaved.mu.Lock()
	defer d.unsaved.mu.Unlock()
	for _, identity := range identities {
		height = max(height, d.unsaved.heights[half(identity[:])])
	}
	return height
}

// awaitWitness returns once a checkpoint has been saved that covers some identities' homes.
func (d *Desk) awaitWitness(ctx context.Context, identities []record.Key) error {
	height := d.heightOf(identities...)
	if !d.Witnesses.Await(ctx, func() bool { return d.Witnesses.Saved(height) }) {
		return ErrUnsaved
	}
	return nil
}

// Applying is told who got a home in the block at some height, before anyone can see that.
func (d *Desk) Applying(height int64, homed []record.Key) {
	d.unsaved.mu.Lock()
	defer d.unsaved.mu.Unlock()
	if len(homed) > 0 {
		d.unsaved.blocks = append(d.unsaved.blocks, unsavedBlock{height, homed})
	}
	for _, identity := range homed {
		d.unsaved.heights[half(identity[:])] = height
	}
}

// Saved is told up to which height the witnesses have saved.
func (d *Desk) Saved(upTo int64) {
	u := &d.unsaved
	u.mu.Lock()
	defer u.mu.Unlock()
	for len(u.blocks) > 0 && u.blocks[0].height <= upTo {
		for _, identity := range u.blocks[0].homed {
			if u.heights[half(identity[:])] <= upTo {
				delete(u.heights, half(identity[:]))
			}
		}
		u.blocks = slices.Delete(u.blocks, 0, 1)
	}
}

// Loaded is told when a whole state has been, which the ledger then counts as unsaved.
func (d *Desk) Loaded() {
	d.loadedAt.Store(new(time.Now()))
	d.Saved(math.MaxInt64)
}
