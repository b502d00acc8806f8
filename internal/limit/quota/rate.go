package quota

import (
	"context"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// MaxPiece is the most that a Rate passes in one turn.
const MaxPiece = 16 << 10

// A Rate is a number of bytes a second. When more are wanted, siblings take
// turns, at each level of the tree. A nil Rate has no limit. It is safe for
// concurrent use.
type Rate struct {
	limiter *rate.Limiter

	mu     sync.Mutex
	queues map[string]*queue // by owner, while anyone waits
}

// A queue lets one of an owner's callers at a time go on to the level above.
type queue struct {
	turn    chan struct{} // a channel serves its senders in order
	waiting int
}

// NewRate returns a Rate of so many bytes a second. For zero it returns nil: no limit.
func NewRate(perSecond int64) *Rate {
	if perSecond == 0 {
		return nil
	}
	burst := max(MaxPiece, int(perSecond/10))
	return &Rate{limiter: rate.NewLimiter(rate.Limit(perSecond), burst), queues: make(map[string]*queue)}
}

// Wait returns once owner may pass n bytes, or ctx has ended.
func (r *Rate) Wait(ctx context.Context, owner Owner, n int) error {
	for ; r != nil && n > 0; n -= MaxPiece {
		piece := min(n, MaxPiece)
		if r.limiter.AllowN(time.Now(), piece) {
			continue
		}
		if err := r.await(ctx, owner, piece); err != nil {
			return err
		}
	}
	return nil
}

// Charge counts n bytes, at most MaxPiece, that did not wait. Later ones make up for them.
func (r *Rate) Charge(n int) {
	if r != nil {
		r.limiter.ReserveN(time.Now(), n)
	}
}

// await takes the owner's turn, then that of each group above it, and holds them
// all while it waits for the limiter. So each group has one caller in its parent's queue.
func (r *Rate) await(ctx context.Context, owner Owner, n int) error {
	if len(owner) == 0 {
		return r.limiter.WaitN(ctx, n)
	}
	name := strings.Join(owner, "\x00")
	q := r.join(name)
	defer r.leave(name, q)
	select {
	case q.turn <- struct{}{}:
		defer func() { <-q.turn }()
		return r.await(ctx, owner[:len(owner)-1], n)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *Rate) join(name string) *queue {
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.queues[name]
	if q == nil {
		q = &queue{turn: make(chan struct{}, 1)}
		r.queues[name] = q
	}
	q.waiting++
	return q
}

func (r *Rate) leave(name string, q *queue) {
	r.mu.Lock()
	defer r.mu.Unlock()
	q.waiting--
	if q.waiting == 0 {
		delete(r.queues, name)
	}
}
