package connect

import (
	"slices"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/host"
)

// asideFor is how long other vouchers are tried, after the council has refused one without calling it worthless.
const asideFor = time.Minute

// setAside keeps such a voucher, but has the client offer or earn another. The lock must be held.
func (c *Client) setAside(s wallet.Spare) {
	// Another would fare no better than one that the council has just signed, and the wallet must not fill with them.
	others, _ := c.sparesToOffer()
	valid, _ := c.validSpares()
	if c.aside[s.Seed] || s.Seed == c.earned || len(others) <= 1 && len(valid) >= wallet.UsualSpares {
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

// refused drops a voucher that the council has called worthless. Those that lapsed no later
// have probably expired, so they are set aside, and the person's puzzle does not wait for each to be refused.
func (c *Client) refused(s wallet.Spare) {
	c.dropSpare(s)
	c.noteRefusal(s)
	for _, other := range c.lapsedSpares() {
		if other.Voucher.Epoch <= s.Voucher.Epoch && !c.validIn(c.earliestEpoch(), s.Voucher) {
			c.setAside(other)
		}
	}
}

// sparesToOffer is validSpares, and then each lapsed one that has more effort than all before it. It leaves out those that are set aside.
func (c *Client) sparesToOffer() (spares []wallet.Spare, efforts []int) {
	valid, room := c.validSpares()
	spares, efforts = valid[:0], room[:0] // Each step of the machine comes here.
	for _, s := range valid {
		if !c.aside[s.Seed] {
			spares, efforts = append(spares, s), append(efforts, c.effortOf(s))
		}
	}
	if len(valid) == len(c.wallet.Spares) {
		return spares, efforts
	}
	for _, s := range c.lapsedSpares() {
		better := len(efforts) == 0 || c.effortOf(s) > slices.Max(efforts) || s.Voucher.Key == c.wallet.Offered
		if better && !c.aside[s.Seed] {
			spares, efforts = append(spares, s), append(efforts, c.effortOf(s))
		}
	}
	return spares, efforts
}
