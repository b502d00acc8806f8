package host

import (
	"context"
	"sync"
	"time"
)

// Sleep waits for d, or until ctx ends. It reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool { return Await(ctx, d, nil, nil) }

// Await is a Sleep that also ends at a signal on either channel, each of which may be nil.
func Await(ctx context.Context, d time.Duration, one, other <-chan struct{}) bool {
	if d <= 0 { // Under synctest, timers that are due at once can crash the race detector: see journal 706.
		return ctx.Err() == nil
	}
	select {
	case <-one:
	case <-other:
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Wake signals whoever waits on c, which must have room for one. It never
// blocks: signals that come before the waiter looks count as one.
func Wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// A Notifier wakes all who wait on it. The zero Notifier is ready, and is safe for concurrent use.
type Notifier struct {
	mu sync.Mutex
	c  chan struct{}
}

// Next returns a channel that is closed at the next Notify. Call it before looking
// at what is announced, or a change could be missed.
func (n *Notifier) Next() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.c == nil {
		n.c = make(chan struct{})
	}
	return n.c
}

// Notify wakes those who have called Next.
func (n *Notifier) Notify() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.c != nil {
		close(n.c)
		n.c = nil
	}
}

// KeepSaved calls save after each signal on unsaved, and then rests for as long as that returns.
// When ctx ends it saves once more, if a signal is waiting.
func KeepSaved(ctx context.Context, unsaved <-chan struct{}, save func() (rest time.Duration)) {
	for ctx.Err() == nil {
		select {
		case <-unsaved:
			Sleep(ctx, save())
		case <-ctx.Done():
		}
	}
	if len(unsaved) > 0 {
		save()
	}
}
