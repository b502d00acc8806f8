package connect

import (
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel"
)

// This file decides when to reach a relay by a braid of short connections. Both methods are called with the lock held.

// A usedConn is the connection that the tunnel was last given through a relay.
type usedConn struct {
	*tunnel.Conn
	relay record.Key
}

// suspectsFreezing reports whether the line has frozen before, or the last connection through a relay
// has just stalled where such a line would stop it. A braid finds out for itself if that was a mistake.
func (c *Client) suspectsFreezing(relay record.Key) bool {
	if last := c.lastUsed; last.Conn != nil && last.relay == relay && c.tunnel.Status().State == tunnel.Late && last.LooksFrozen() {
		return true
	}
	return c.wallet.Frozen
}

func (c *Client) rememberFreezing(frozen bool) {
	if c.wallet.Frozen != frozen && c.ctx.Err() == nil {
		c.wallet.Frozen = frozen
		c.experience.SetFreezes(frozen)
		c.wg.Go(c.save)
	}
}
