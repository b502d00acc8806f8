package rpc

import "sync"

// queued is one caller's requests that wait at the gate, and its quick ones that have no answer yet. Whatever holds them bounds them.
type queued struct {
	mu       sync.Mutex
	requests map[uint64]waiting // by ID
	grown    bool               // it has held a crowd, and a map never shrinks
}

type waiting struct {
	withdrawn bool
	leave     func() // takes it from the gate; nil for a quick one
}

func (q *queued) add(id uint64, leave func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.requests == nil {
		q.requests = map[uint64]waiting{}
	}
	q.requests[id] = waiting{leave: leave}
	q.grown = q.grown || len(q.requests) > perTurn
}

func (q *queued) isWithdrawn(id uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.requests[id].withdrawn
}

// withdraw ignores a request that is not waiting. One at the gate leaves at once, so that it takes nobody's turn or place.
func (q *queued) withdraw(id uint64) {
	q.mu.Lock()
	w, ok := q.requests[id]
	if ok {
		q.requests[id] = waiting{withdrawn: true}
	}
	q.mu.Unlock()
	if w.leave != nil {
		w.leave()
	}
}

func (q *queued) remove(id uint64) (withdrawn bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	withdrawn = q.requests[id].withdrawn
	delete(q.requests, id)
	if q.grown && len(q.requests) == 0 {
		q.requests, q.grown = nil, false
	}
	return withdrawn
}
