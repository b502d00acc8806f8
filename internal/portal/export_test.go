package portal

import (
	"context"
	"sync/atomic"

	"example.com/hopscotch/internal/limit/quota"
)

// RefuseHandshakesWhile stands in for a lack of processors, which a simulated clock does not show.
func (c *Config) RefuseHandshakesWhile(busy *atomic.Bool) {
	c.admit = func(context.Context, quota.Owner, bool) bool { return !busy.Load() }
}
