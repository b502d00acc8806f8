package rpc

import "sync"

// queued is one caller's requests that wait at the gate, and its quick ones that have no answer yet. Whatever holds them bounds them.
type queued struct {
	mu        sync.Mutex
	withdrawn map[uint64]bool // by ID
	grown     bool            // it has held a crowd, and a map never shrinks
}

func (q *queued) add(id uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.withdrawn == nil {
		q.withdrawn = map[uint64]bool{}
	}
	q.withdrawn[id] = false
	q.grown = q.grown || len(q.withdrawn) > perTurn
}

func (q *queued) isWithdrawn(id uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.withdrawn[id]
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
	if q.grown && len(q.withdrawn) == 0 {
		q.withdrawn, q.grown = nil, false
	}
	return withdrawn
}
