package quota

import (
	"context"
	"math"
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

	mu      sync.Mutex
	waiting Node[chan struct{}] // each group's channel is a lock, which callers get in order
}

// NewRate returns a Rate of so many bytes a second. For zero it returns nil: no limit.
func NewRate(perSecond int64) *Rate { return NewRateWithBurst(perSecond, perSecond/10) }

// NewRateWithBurst returns a Rate that saves up what is not used, to burst bytes or MaxPiece. It begins with those.
func NewRateWithBurst(perSecond, burst int64) *Rate {
	if perSecond == 0 {
		return nil
	}
	return &Rate{limiter: rate.NewLimiter(rate.Limit(perSecond), int(min(max(MaxPiece, burst), math.MaxInt32)))}
}

// Allow passes n bytes, at most MaxPiece, if they need not wait.
func (r *Rate) Allow(n int) bool { return r == nil || r.limiter.AllowN(time.Now(), n) }

// Wait returns once owner may pass n bytes, or ctx has ended.
func (r *Rate) Wait(ctx context.Context, owner Owner, n int) error {
	for ; r != nil && n > 0; n -= MaxPiece {
		piece := min(n, MaxPiece)
		if r.Allow(piece) {
			continue
		}
		if err := r.await(ctx, owner, piece); err != nil {
			return err
		}
	}
	return nil
}

// WaitUntil is Wait for at most MaxPiece bytes, with a deadline. If their turn would
// not come in time it takes nothing, and returns false at the deadline or when ctx ends.
func (r *Rate) WaitUntil(ctx context.Context, owner Owner, n int, deadline time.Time) bool {
	if r.Allow(n) {
		return true
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if r.await(ctx, owner, n) == nil {
		return true
	}
	<-ctx.Done()
	return false
}

// Charge counts n bytes, at most MaxPiece, that did not wait. Later ones make up for them.
func (r *Rate) Charge(n int) {
	if r != nil {
		r.limiter.ReserveN(time.Now(), n)
	}
}

// await takes the owner's lock, then that of each group above it, and holds them all
// while it waits for the limiter. So each group has one caller in its parent's queue.
func (r *Rate) await(ctx context.Context, owner Owner, n int) error {
	r.mu.Lock()
	caller := r.waiting.Find(owner).AddLeaf()
	var locks []chan struct{}
	for group := caller.Parent; group != &r.waiting; group = group.Parent {
		if group.Value == nil {
			group.Value = make(chan struct{}, 1)
		}
		locks = append(locks, group.Value)
	}
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		caller.Prune()
	}()
	for _, lock := range locks {
		select {
		case lock <- struct{}{}:
			defer func() { <-lock }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return r.limiter.WaitN(ctx, n)
}
