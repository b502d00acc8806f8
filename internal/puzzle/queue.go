package puzzle

import (
	"context"
	"errors"
	"sync"
)

// ErrBusy means that a Queue is full. The caller should give a retry hint.
var ErrBusy = errors.New("too many puzzle solutions are waiting to be checked")

// remembered is how many verdicts each of a Queue's two generations holds.
const remembered = 1 << 14

// A Queue verifies solutions with bounded memory and processor time. Unstamped
// junk never enters it, and a replay neither takes a second place nor is
// hashed again. It is safe for concurrent use and owns no goroutines.
type Queue struct {
	workers chan struct{}
	places  int

	mu          sync.Mutex
	pending     map[digest]bool
	young, aged map[digest]error
}

// NewQueue returns a Queue that checks up to workers solutions at once, while
// up to depth more wait in order of arrival.
func NewQueue(workers, depth int) *Queue {
	workers = max(workers, 1)
	return &Queue{
		workers: make(chan struct{}, workers),
		places:  workers + max(depth, 0),
		pending: map[digest]bool{},
		young:   map[digest]error{},
	}
}

// Verify is like the package's Verify, but may also return ctx's error, or
// ErrBusy if the Queue is full or is checking this very solution.
func (q *Queue) Verify(ctx context.Context, seed []byte, price Price, solution []byte) error {
	p, err := newPuzzle(seed, price)
	if err != nil {
		return err
	}
	if !p.stamped(solution) {
		return ErrWrong
	}
	d := p.digest(solution)
	if entered, verdict := q.enter(d); !entered {
		return verdict
	}
	defer q.leave(d)
	select {
	case q.workers <- struct{}{}:
		defer func() { <-q.workers }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if !p.solved(solution) {
		err = ErrWrong
	}
	q.remember(d, err)
	return err
}

// enter takes a place for d, or else returns the answer to give at once.
func (q *Queue) enter(d digest) (entered bool, verdict error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if verdict, ok := q.young[d]; ok {
		return false, verdict
	}
	if verdict, ok := q.aged[d]; ok {
		return false, verdict
	}
	if q.pending[d] || len(q.pending) == q.places {
		return false, ErrBusy
	}
	q.pending[d] = true
	return true, nil
}

func (q *Queue) leave(d digest) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.pending, d)
}

func (q *Queue) remember(d digest, verdict error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.young) == remembered {
		q.young, q.aged = map[digest]error{}, q.young
	}
	q.young[d] = verdict
}
