package portal

import (
	"context"
	"sync"

	"example.com/hopscotch/internal/host"
)

// A queue is a set of things to do, taken newest first: in a backlog it is the
// newest that someone is still waiting for. It is safe for concurrent use.
type queue[T comparable] struct {
	ready chan struct{}

	mu     sync.Mutex
	stack  []T
	queued map[T]bool
}

func newQueue[T comparable]() *queue[T] {
	return &queue[T]{ready: make(chan struct{}, 1), queued: make(map[T]bool)}
}

// put adds those items that are not queued already, while there is room.
func (q *queue[T]) put(items ...T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, item := range items {
		if !q.queued[item] && len(q.stack) < maxQueue {
			q.queued[item] = true
			q.stack = append(q.stack, item)
			host.Wake(q.ready)
		}
	}
}

// take waits for items and returns up to limit of them, or nil once ctx ends.
func (q *queue[T]) take(ctx context.Context, limit int) []T {
	for ctx.Err() == nil {
		if items := q.pop(limit); len(items) > 0 {
			return items
		}
		select {
		case <-q.ready:
		case <-ctx.Done():
		}
	}
	return nil
}

func (q *queue[T]) pop(limit int) (items []T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	rest := max(len(q.stack)-limit, 0)
	items, q.stack = append(items, q.stack[rest:]...), q.stack[:rest]
	for _, item := range items {
		delete(q.queued, item)
	}
	if rest > 0 {
		host.Wake(q.ready)
	}
	return items
}
