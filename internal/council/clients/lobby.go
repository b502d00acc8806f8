package clients

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	ask "example.com/hopscotch/internal/ask/member"
	"example.com/hopscotch/internal/host"
)

// lobbyPause lets news gather, so that a crowd is dealt with a home at a time.
const lobbyPause = 5 * time.Millisecond

// A lobby is where requests wait for news of their homes, with no goroutine of their own. Its lock is never held while another is taken.
type lobby[V any] struct {
	wake    chan struct{}
	waiters atomic.Int64 // how many there were lately

	mu   sync.Mutex
	room *ask.Room[V]
	news map[uint64]bool // homes that have waiters, and are due a visit
}

func newLobby[V any](places int) *lobby[V] {
	return &lobby[V]{wake: make(chan struct{}, 1), room: ask.NewRoom[V](places)}
}

// add is [ask.Room.Add]. It also reports whether nobody else waits on that home.
func (l *lobby[V]) add(home uint64, w *ask.Waiter[V]) (refused *ask.Waiter[V], alone bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	refused = l.room.Add(home, w)
	l.waiters.Store(int64(l.room.Len()))
	if l.room.Next() == w {
		host.Wake(l.wake)
	}
	return refused, refused != w && len(l.room.On(home)) == 1
}

// tell has a home visited, if anyone waits on it.
func (l *lobby[V]) tell(home uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.room.On(home)) == 0 {
		return
	}
	if l.news == nil {
		l.news = map[uint64]bool{}
	}
	l.news[home] = true
	host.Wake(l.wake)
}

func (l *lobby[V]) homes() []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(l.room.Homes())
}

func (l *lobby[V]) on(home uint64) []*ask.Waiter[V] {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.room.On(home))
}

// take returns those of some waiters that were still waiting, which the caller must answer.
func (l *lobby[V]) take(waiters []*ask.Waiter[V]) []*ask.Waiter[V] {
	l.mu.Lock()
	defer l.mu.Unlock()
	waiters = slices.DeleteFunc(waiters, func(w *ask.Waiter[V]) bool { return !l.room.Remove(w) })
	l.waiters.Store(int64(l.room.Len()))
	return waiters
}

// run calls visit with the homes that have news, and the waiters whose time has ended, until ctx ends. Those wait no longer.
func (l *lobby[V]) run(ctx context.Context, visit func(homes []uint64, overdue []*ask.Waiter[V])) {
	for host.Sleep(ctx, lobbyPause) {
		l.mu.Lock()
		news, now, wait := l.news, time.Now(), time.Hour
		l.news = nil
		var late []*ask.Waiter[V]
		for w := l.room.Next(); w != nil; w = l.room.Next() {
			if w.Until.After(now) {
				wait = w.Until.Sub(now)
				break
			}
			l.room.Remove(w)
			late = append(late, w)
		}
		l.waiters.Store(int64(l.room.Len()))
		l.mu.Unlock()
		if len(news)+len(late) > 0 {
			visit(slices.Collect(maps.Keys(news)), late)
		}
		host.Await(ctx, wait-time.Since(now), l.wake, nil)
	}
}
