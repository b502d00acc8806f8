package member

import (
	"hash/maphash"
	"sync"
	"time"
)

const (
	maxRecent = 1 << 16
	// OutboxSize bounds each kind of thing that waits for a member's report. If a report is lost, its
	// contents come again with the next Join, ping or renewal of a registration.
	OutboxSize = 8192
)

// A Recent remembers when things last happened, for at least the latest maxRecent of them.
// It tells them apart by a hash of 64 bits, whose seed is secret. The zero Recent is ready to use.
type Recent[K comparable] struct {
	mu          sync.Mutex
	began       time.Time
	now, before map[uint64]time.Duration // since began
}

var recentSeed = maphash.MakeSeed()

// Note remembers that key has just happened.
func (r *Recent[K]) Note(key K) { r.First(key, 0) }

// First notes key, unless it was noted within the last d.
func (r *Recent[K]) First(key K, d time.Duration) bool {
	hash := maphash.Comparable(recentSeed, key)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.within(hash, d) {
		return false
	}
	if r.now == nil {
		r.began = time.Now()
	}
	if r.now == nil || len(r.now) >= maxRecent {
		r.before, r.now = r.now, make(map[uint64]time.Duration, len(r.now))
	}
	r.now[hash] = time.Since(r.began)
	return true
}

// Within reports whether key was noted within the last d.
func (r *Recent[K]) Within(key K, d time.Duration) bool {
	hash := maphash.Comparable(recentSeed, key)
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.within(hash, d)
}

func (r *Recent[K]) within(hash uint64, d time.Duration) bool {
	at, ok := r.now[hash]
	if !ok {
		at, ok = r.before[hash]
	}
	return ok && time.Since(r.began)-at < d
}

// An Outbox holds things until a message can carry them. It drops what does not fit,
// so it suits only what will be added again if it still matters.
type Outbox[T any] chan T

// Add never waits.
func (o Outbox[T]) Add(item T) {
	select {
	case o <- item:
	default:
	}
}

// Take removes and returns up to limit items.
func (o Outbox[T]) Take(limit int) (items []T) {
	for len(items) < limit {
		select {
		case item := <-o:
			items = append(items, item)
		default:
			return items
		}
	}
	return items
}
