package connect

import (
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/host"
)

// asideFor is how long other vouchers are tried, after the council has refused one without calling it worthless.
const asideFor = time.Minute

// setAside keeps such a voucher, but has the client offer or earn another. The lock must be held.
//
// Another would fare no better than one that the council has just signed, and in a full wallet it would push one out.
func (c *Client) setAside(s wallet.Spare) {
	others, _ := c.sparesToOffer()
	if c.aside[s.Seed] || s.Seed == c.earned || len(others) <= 1 && len(c.wallet.Spares) == wallet.MaxSpares {
		return
	}
	c.aside[s.Seed] = true
	c.wg.Go(func() {
		host.Sleep(c.ctx, asideFor)
		c.update(func() {
			if delete(c.aside, s.Seed); c.spare() != nil {
				c.step(machine.GotVoucher{})
			}
		})
	})
}

// sparesToOffer is validSpares without those that are set aside. For want of any, it has those that have only lately lapsed.
func (c *Client) sparesToOffer() (spares []wallet.Spare, efforts []int) {
	valid, room := c.validSpares()
	if len(valid) == 0 {
		valid, room = c.sparesValidIn(c.beforeOutage(c.earliestEpoch()))
	}
	spares, efforts = valid[:0], room[:0] // Each step of the machine comes here.
	for _, s := range valid {
		if !c.aside[s.Seed] {
			spares, efforts = append(spares, s), append(efforts, c.effortOf(s))
		}
	}
	return spares, efforts
}
