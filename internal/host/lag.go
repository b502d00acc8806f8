package host

import (
	"context"
	"runtime"
	"time"
)

// Lag sleeps for a while, and returns how much longer it then had to wait for a
// processor. That is how far behind this process is with its work.
func Lag(ctx context.Context, sleep time.Duration) (time.Duration, error) {
	due := time.Now().Add(sleep)
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-time.After(sleep):
	}
	runtime.Gosched() // to the back of the queue, to see how long it is
	return time.Since(due), nil
}
