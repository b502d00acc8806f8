package council

import (
	"sync"
	"time"
)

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
