package gateway

import (
	"container/list"
	"sync"
	"time"
)

// overstay is how long a post keeps its place once others are waiting for it.
const overstay = 2 * time.Second

// A room bounds the posts in hand. When it is full, a post that has overstayed
// is cut short to admit the next, so slow posts alone cannot keep it full.
type room struct {
	limit int

	mu     sync.Mutex
	guests list.List // of *guest, oldest first
}

type guest struct {
	since time.Time
	evict func()
}

// enter returns a place, or nil if there is none. Evict is called with the
// room's lock held, and never after leave.
func (r *room) enter(evict func()) *list.Element {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.guests.Len() >= r.limit {
		oldest := r.guests.Front()
		if now.Sub(oldest.Value.(*guest).since) < overstay {
			return nil
		}
		r.guests.Remove(oldest).(*guest).evict()
	}
	return r.guests.PushBack(&guest{now, evict})
}

func (r *room) leave(place *list.Element) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.guests.Remove(place)
}
