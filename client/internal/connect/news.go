package connect

import "sync"

// maxUndelivered bounds a statusQueue. Beyond it the oldest are dropped, so the latest is never missed.
const maxUndelivered = 256

// A statusQueue passes statuses on in order, and holds no lock meanwhile. So OnStatus may call the Client.
type statusQueue struct {
	mu         sync.Mutex
	waiting    []Status
	delivering bool
}

func (q *statusQueue) add(s Status) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting = append(q.waiting, s); len(q.waiting) > maxUndelivered {
		q.waiting = q.waiting[1:]
	}
}

// deliver empties the queue, unless another call is doing so.
func (q *statusQueue) deliver(to func(Status)) {
	q.mu.Lock()
	for !q.delivering && len(q.waiting) > 0 {
		next := q.waiting[0]
		q.waiting, q.delivering = q.waiting[1:], true
		q.mu.Unlock()
		to(next)
		q.mu.Lock()
		q.delivering = false
	}
	q.mu.Unlock()
}
