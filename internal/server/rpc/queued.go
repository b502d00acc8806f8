package rpc

import "sync"

// queued is one caller's requests that wait at the gate, which bounds them.
type queued struct {
	mu        sync.Mutex
	withdrawn map[uint64]bool // by ID
}

func (q *queued) add(id uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.withdrawn == nil {
		q.withdrawn = map[uint64]bool{}
	}
	q.withdrawn[id] = false
}

// withdraw ignores a request that is not waiting.
func (q *queued) withdraw(id uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if _, waiting := q.withdrawn[id]; waiting {
		q.withdrawn[id] = true
	}
}

func (q *queued) remove(id uint64) (withdrawn bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	withdrawn = q.withdrawn[id]
	delete(q.withdrawn, id)
	return withdrawn
}
