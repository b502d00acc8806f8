package seating

import "example.com/hopscotch/internal/proto/wire"

// A snapshot in the first format has no prospects, so reading one starts every wait afresh.

// endFirstFormat finishes reading such a snapshot. None of its clients has said that it can punch a hole.
func (c coder) endFirstFormat() {
	for _, h := range c.s.homes.values {
		h.needsPort = true
	}
	c.skipEvidence()
}

// skipEvidence reads past the end of a snapshot in the first format: moves that were to count against a
// home within 15 s, and each home's budget for excusing them. Those moves are given the benefit of the doubt.
func (c coder) skipEvidence() {
	if !c.More() {
		return
	}
	wire.ListOf(c.Codec, new([][8 + 32 + 8]byte), 1<<16, func(move *[48]byte) { c.Fixed(move[:]) })
	wire.ListOf(c.Codec, new([][4 + 16]byte), len(c.s.homes.values), func(budget *[20]byte) { c.Fixed(budget[:]) })
}
