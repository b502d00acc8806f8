package connect

import (
	"cmp"

	"example.com/hopscotch/internal/carrier/braid"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel"
)

// This file decides when to reach a relay by a braid of short connections. Its methods are called with the lock held.

// mostAllowance covers every line that freezes a connection before it has served, which would be held against the relay.
const mostAllowance = tunnel.TestBytes * 3 / 2

// A freezeGuess is what a dial takes the line to do.
type freezeGuess struct {
	braided   bool
	allowance int    // see braid.Dialer
	stalledAt int    // what the connection before had carried, if it stalled early
	uncut     bool   // see carrier.Flight
	thinned   func() // see carrier.Flight
	sent      func() // the first packet is leaving; it must not wait
	heard     func() // see punch.Caller
	plain     bool   // see carrier.Route
}

// A usedConn is the connection that the tunnel was last given through a relay.
type usedConn struct {
	*tunnel.Conn // nil once a lifeline has replaced it
	relay        record.Key
	guess        freezeGuess
}

// guessFreezing asks for a braid if the line has frozen before, if a connection has just stalled where such lines usually stop it, or
// if two in a row have stalled at about one size. A braid finds out for itself if that was a mistake. If it stalls early, the next has shorter strands.
func (c *Client) guessFreezing(relay record.Key) freezeGuess {
	last, status := c.lastUsed, c.tunnel.Status()
	g := freezeGuess{braided: c.wallet.Frozen, allowance: last.guess.allowance}
	if last.Conn == nil || last.relay != relay || status.State != tunnel.Late || c.hasJustMoved(relay) {
		return g
	}
	switch carried := last.Carried(); {
	case last.guess.braided && status.Delivered < tunnel.TestBytes:
		g.allowance = max(min(cmp.Or(g.allowance, braid.UsualAllowance), braid.UsualAllowance)*3/4, braid.LeastAllowance)
	case !last.guess.braided && carried <= mostAllowance:
		again := carried >= braid.LeastAllowance && 4*max(carried, last.guess.stalledAt) <= 5*min(carried, last.guess.stalledAt)
		g.braided, g.allowance, g.stalledAt = g.braided || again || last.LooksFrozen(), max(carried-carried/32, braid.LeastAllowance), carried
	}
	return g
}

// braidTried takes what a braid has found out. Until then the wallet has only a guess, which one passing fault can bring on.
func (c *Client) braidTried(freezes bool) {
	c.freezes = freezes
	c.rememberFreezing(freezes)
}

func (c *Client) rememberFreezing(frozen bool) {
	if c.wallet.Frozen != frozen && c.ctx.Err() == nil {
		c.wallet.Frozen = frozen
		c.experience.SetFreezes(frozen)
		c.wg.Go(c.save)
	}
}
