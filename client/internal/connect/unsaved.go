package connect

import (
	"slices"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/record"
)

// A client whose disk fails must still be able to move, and a crash must not then lose the home that it has bought.
// So its voucher's seed follows from the identity that it will leave. But for the first, this file's methods are called with the lock held.

// beginPuzzle saves a new puzzle before any work goes into it. That may be how the client learns that its disk fails,
// so it then draws the seed again, if it still wants a puzzle.
func (c *Client) beginPuzzle(effort int, withSeed func(record.Seed) wallet.Puzzle) (p wallet.Puzzle, err error) {
	draw := func() {
		p = withSeed(c.drawSeed(effort))
		c.wallet.Puzzle = new(p)
	}
	c.update(draw)
	c.save()
	c.update(func() {
		switch {
		case c.status.SaveError == "":
		case c.wantedEffort() == 0:
			c.wallet.Puzzle, err = nil, errNotWanted
		default:
			draw()
		}
	})
	return p, err
}

// drawSeed returns the seed for a new puzzle of some effort. While the disk works it is random, so that an old copy of the wallet leads to no later home.
func (c *Client) drawSeed(effort int) record.Seed {
	w := c.wallet
	if c.status.SaveError != "" && w.Identity != nil && !w.Private && c.invitationEffort == 0 {
		seed := heirOf(w.Identity, effort)
		if seed != c.earned && !slices.ContainsFunc(w.Spares, func(s wallet.Spare) bool { return s.Seed == seed }) {
			return seed
		}
	}
	c.drawn = record.NewSeed()
	return c.drawn
}

func heirOf(id *wallet.Identity, effort int) record.Seed {
	return id.Seed.Derive("unsaved voucher", []byte{byte(ladder.Rung(effort))})
}

// unrecordedSpares returns those that an earlier run may have earned and spent, without saving either.
func (c *Client) unrecordedSpares() (spares []wallet.Spare) {
	w := c.wallet
	if w.Puzzle != nil {
		spares = append(spares, w.Puzzle.Spare)
	}
	for rung := ladder.Movers; rung <= ladder.Top; rung++ {
		seed, effort := heirOf(w.Identity, ladder.Effort(rung)), uint32(ladder.Effort(rung))*c.servers.Network().Params().ClientEffort
		spares = append(spares, wallet.Spare{Seed: seed, Voucher: record.Voucher{Key: seed.Signer().Key(), Effort: effort}})
	}
	return spares
}
