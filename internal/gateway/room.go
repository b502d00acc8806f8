package gateway

import (
	"container/list"
	"sync"
	"time"
)

// overstay is how long a post in hand keeps its place once others are waiting for it.
const overstay = 2 * time.Second

// A room bounds the posts at one stage. When it is full, the oldest is cut short
// to admit the next if it has had its grace. With no grace, none is turned away.
type room struct {
	limit int
	grace time.Duration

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
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if r.guests.Len() >= r.limit {
		oldest := r.guests.Front()
		if now.Sub(oldest.Value.(*guest).since) < r.grace {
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
