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
	waiting Node[queue]
}

// A queue is a group that has callers waiting.
type queue struct {
	lock chan struct{} // which they get in order

	// Only for an owner, and not the groups above it:
	debt   int       // bytes that it was charged, and has yet to miss turns for
	resume time.Time // the end of the last turn that it missed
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

// Refund takes back n bytes that were passed.
func (r *Rate) Refund(n int) { r.limiter.AllowN(time.Now(), -n) }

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

// Charge counts n bytes of owner's, at most MaxPiece, that did not wait. Later ones make up for them.
// If owner is waiting too it misses turns, so that they are part of its share and not on top. Its neighbours miss none.
// With a nil owner nobody does.
func (r *Rate) Charge(owner Owner, n int) {
	if r == nil {
		return
	}
	r.limiter.ReserveN(time.Now(), n)
	r.mu.Lock()
	defer r.mu.Unlock()
	group := &r.waiting
	for _, name := range owner {
		if group = group.child(name); group == nil {
			return
		}
	}
	group.Value.debt = min(group.Value.debt+n, MaxPiece)
}

// missTurn returns how long an owner must stand aside before it may ask for n bytes, or look again.
// Bytes that nobody else takes meanwhile are saved up, and then its debt is soon forgiven.
func (r *Rate) missTurn(group *queue, n int) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	for group.debt >= n && !group.resume.After(now) {
		seconds := (float64(n) - r.limiter.TokensAt(now)) / float64(r.limiter.Limit())
		group.debt, group.resume = group.debt-n, now.Add(time.Duration(seconds*float64(time.Second)))
	}
	return group.resume.Sub(now)
}

// await takes the owner's lock, then that of each group above it, and holds them all
// while it waits for the limiter. So each group has one caller in its parent's queue.
func (r *Rate) await(ctx context.Context, owner Owner, n int) error {
	r.mu.Lock()
	caller := r.waiting.Find(owner).AddLeaf()
	var groups []*queue
	for group := caller.Parent; group != &r.waiting; group = group.Parent {
		if group.Value.lock == nil {
			group.Value.lock = make(chan struct{}, 1)
		}
		groups = append(groups, &group.Value)
	}
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		caller.Prune()
	}()
	for _, group := range groups {
		select {
		case group.lock <- struct{}{}:
			defer func() { <-group.lock }()
		case <-ctx.Done():
			return ctx.Err()
		}
		for wait := r.missTurn(group, n); wait > 0; wait = r.missTurn(group, n) {
			select {
			case <-time.After(wait):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return r.limiter.WaitN(ctx, n)
}
