package council

import (
	"context"
	"sync"
	"time"
)

// A bell wakes all who wait on it. The zero bell is ready to use.
type bell struct {
	mu sync.Mutex
	c  chan struct{}
}

// next returns a channel that is closed at the next ring. Call it before looking
// at what the bell announces, or a ring could be missed.
func (b *bell) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.c == nil {
		b.c = make(chan struct{})
	}
	return b.c
}

func (b *bell) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.c != nil {
		close(b.c)
		b.c = nil
	}
}

// wait returns at either ring, or after d. It reports false if ctx ended.
func wait(ctx context.Context, d time.Duration, one, other <-chan struct{}) bool {
	select {
	case <-one:
	case <-other:
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

const maxRecent = 1 << 16

// A recent remembers when things last happened, for up to maxRecent of them at
// the least. The zero recent is ready to use.
type recent[K comparable] struct {
	mu          sync.Mutex
	now, before map[K]time.Time
}

func (r *recent[K]) note(key K, at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.now == nil || len(r.now) >= maxRecent {
		r.before, r.now = r.now, map[K]time.Time{}
	}
	r.now[key] = at
}

// since reports whether key was last noted at t or later.
func (r *recent[K]) since(key K, t time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	at, ok := r.now[key]
	if !ok {
		at, ok = r.before[key]
	}
	return ok && !at.Before(t)
}
