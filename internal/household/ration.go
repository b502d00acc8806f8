package household

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
)

const (
	day           = 24 * time.Hour
	week          = 7 * day // of a lifeline's allowance
	lifelineCheck = 100 * time.Millisecond
)

// A ration shares the lifeline's allowance, which one video would use up. A device may take its equal share of what is
// still left, so one alone stops at half. It then waits for a relay, and keeps its connections.
//
// The lifeline also counts its own requests, and bytes that a device never reads. So all stop at the last quarter.
type ration struct {
	devices atomic.Int64
	left    atomic.Int64 // 0 unless the tunnel runs through a lifeline
	whole   atomic.Int64 // see [allowance]
}

// An allowance is the most that the lifeline has lately had left, since it does not tell the whole. It is saved with the devices.
type allowance struct {
	Bytes int64     `json:"bytes"`
	Until time.Time `json:"until"` // a whole day, after the lifeline's week has ended
}

func (a allowance) with(left int64) allowance {
	if left > 0 && (left >= a.Bytes || time.Now().After(a.Until) || time.Until(a.Until) > 2*week) {
		return allowance{left, time.Now().Add(week + day).Truncate(day).UTC()}
	}
	return a
}

// A weekly is a number that returns to zero a week after it was first used.
type weekly struct {
	mu    sync.Mutex
	bytes int64
	since time.Time
}

func (w *weekly) update(change func(int64) int64) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.since) >= week {
		w.bytes, w.since = 0, time.Now()
	}
	w.bytes = change(w.bytes)
	return w.bytes
}

func (r *ration) watch(ctx context.Context, left func() int64) {
	for r.left.Store(left()); host.Sleep(ctx, lifelineCheck); {
		r.left.Store(left())
	}
}

func (r *ration) charge(spent *weekly, bytes int) {
	if r.left.Load() > 0 {
		spent.update(func(before int64) int64 { return before + int64(bytes) })
	}
}

// pauses reports whether a device that has spent so much must wait.
func (r *ration) pauses(spent *weekly) bool {
	left := r.left.Load()
	if left == 0 {
		return false
	}
	return left <= r.whole.Load()/4 || spent.update(func(same int64) int64 { return same })*r.devices.Load() >= left
}
