package portal

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
)

// RefuseHandshakesWhile stands in for a lack of processors, which a simulated clock does not show.
func (c *Config) RefuseHandshakesWhile(busy *atomic.Bool) {
	c.admit = func(context.Context, quota.Owner, bool) bool { return !busy.Load() }
}

// DelayHandshakesWhile is the same, for a portal that still admits everyone.
func (c *Config) DelayHandshakesWhile(busy *atomic.Bool) {
	c.admit = func(ctx context.Context, _ quota.Owner, _ bool) bool {
		return !busy.Load() || host.Sleep(ctx, 400*time.Millisecond)
	}
}
