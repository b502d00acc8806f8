package connect

import (
	"context"
	"math/rand/v2"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/internal/host"
)

// idleChecks is how many times in Config.DormantAfter the tunnel is checked for streams.
const idleChecks = 8

// sleepWhenIdle closes the tunnel whenever nothing is using it, because the packets that would
// keep it open wake a phone's radio. The wait is random, so that it is no fingerprint.
func (c *Client) sleepWhenIdle() {
	for least := c.cfg.DormantAfter; c.await(c.ctx, c.up) == nil; {
		// The last use is known only to within a check, so this leaves room for one at each end.
		shortest, longest := least*idleChecks/(idleChecks-1), 2*least*idleChecks/(idleChecks+2)
		idle := shortest + rand.N(longest-shortest)
		for dormant := false; !dormant && host.Sleep(c.ctx, idle/idleChecks); {
			c.update(func() {
				c.stepTunnel()                                     // The machine notes what the connection has carried.
				solving := c.puzzleStatus.Phase == machine.Solving // The solution will go through the tunnel.
				if dormant = c.onRelay() && !solving && c.tunnel.CloseIfIdle(idle); dormant {
					c.step(machine.Sleep{})
				}
			})
		}
	}
}

func (c *Client) wake() { c.update(func() { c.step(machine.Wake{}) }) }

// NetworkChanged gives up the connections to the gateways and the relay, and redials that unless the client is dormant.
// It also ends any wait that is only because no gateway could be reached.
func (c *Client) NetworkChanged() {
	c.experience.NetworkChanged()
	c.update(func() {
		c.leaveNetwork()
		c.onNetwork, c.leaveNetwork = context.WithCancel(c.ctx)
		if c.servers != nil { // Lookup uses them before there is a machine.
			c.servers.NetworkChanged()
		}
		if c.machine != nil {
			c.tunnel.Disconnect()
			c.step(machine.NetworkChanged{})
		}
	})
}

// presentNetwork returns a context that ends at the next call of NetworkChanged, or at Close.
func (c *Client) presentNetwork() context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.onNetwork
}

// SetOnBattery says whether puzzles that can wait should do so.
func (c *Client) SetOnBattery(on bool) { c.update(func() { c.onBattery = on }) }

// waitsForCharger reports whether the next spare voucher should. The first never does, since
// without one a block would keep the user waiting. It is called with the lock held.
func (c *Client) waitsForCharger() bool { return c.onBattery && c.spare() != nil }
