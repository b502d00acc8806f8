package connect

import (
	"context"
	"math/rand/v2"
	"slices"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/ask/client/machine"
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
					c.servers.HangUp()
				}
			})
		}
	}
}

func (c *Client) wake() { c.update(func() { c.step(machine.Wake{}) }) }

// NetworkChanged gives up the connections to the fronts and the relay, and redials that unless the client is dormant.
// A lifeline's stream goes on over new ones. It also ends any wait that is only because no gateway could be reached.
func (c *Client) NetworkChanged() { c.RoutesChanged(host.BothFamilies) }

// RoutesChanged is NetworkChanged if the client depends on one of those families. Otherwise it only
// gives up any connections to fronts in that family, and keeps its tunnel and what it knows of its relay.
func (c *Client) RoutesChanged(changed host.Families) {
	c.mu.Lock()
	whole := changed == host.BothFamilies || c.dependsOn(changed)
	c.mu.Unlock()
	if whole {
		c.experience.NetworkChanged()
	}
	c.update(func() {
		if c.servers != nil { // Lookup uses them before there is a machine.
			defer c.servers.Line().RoutesChanged(changed) // Last, so that their successors are on the new network.
		}
		if changed&host.IPv4 != 0 {
			c.survey = nil
		}
		if !whole {
			return
		}
		c.leaveNetwork()
		c.freezes = false
		c.onNetwork, c.leaveNetwork = context.WithCancel(c.ctx)
		if c.servers != nil {
			c.servers.NetworkChanged()
		}
		if c.machine != nil {
			keep := c.up() && c.view.Lifeline
			if !keep {
				c.tunnel.Disconnect()
			}
			c.step(machine.NetworkChanged{KeptLifeline: keep})
		}
	})
}

// dependsOn reports whether the client uses or seeks a relay in a family, or has reached nothing without it. The lock must be held.
func (c *Client) dependsOn(family host.Families) bool {
	relays := c.wallet.Relays
	switch {
	case c.servers == nil:
		return c.view.Phase == machine.Waiting
	case len(relays) == 0:
		return !c.servers.Line().ReachedFront()
	case c.onRelay():
		relays = relays[:1]
	}
	return slices.ContainsFunc(relays, func(r wallet.Relay) bool { return host.FamilyOf(r.Contact.Addr.Addr())&family != 0 })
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
