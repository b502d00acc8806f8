package tariff

var (
	Young     = uint32(Knob("YOUNG", 28))
	Allowance = Knob("ALLOW", 2)
	calmTop   = Knob("CALMTOP", 1)
	short     = uint32(Knob("SHORT", 40))
	away      = uint32(128)
)

// MaxRungs bounds Efforts.
const MaxRungs = 8

// A Plan is what a client goes by when it chooses its next puzzle.
type Plan struct {
	Account
	Spares [MaxRungs]uint32 // for each rung, the epoch in which its spare expires
	Rung   uint8            // that it last bid for
	Since  uint32           // the epoch in which it did
}

// Bid returns the rung to ask for, if the home is blocked now.
func (p *Plan) Bid(epoch uint32) int {
	if epoch >= p.Since+Young {
		return 1
	}
	return min(int(p.Rung)+1, len(Efforts)-1)
}

// Puzzle returns the effort of the next puzzle, or 0 for none.
func (p *Plan) Puzzle(epoch uint32) (effort int, dues bool) {
	lacks := func(rung int) bool { return p.Spares[rung] <= epoch }
	canPay := p.Paid >= epoch && p.Next <= epoch
	switch bid := p.Bid(epoch); {
	case lacks(1) && (bid == 1 || lacks(bid)):
		return Efforts[1], false
	case canPay && p.Paid < epoch+short:
		return 2, true
	case bid > 2 && lacks(2) && lacks(bid):
		return Efforts[2], false
	case lacks(bid):
		return Efforts[bid], false
	case lacks(1):
		return Efforts[1], false
	case lacks(0):
		return Efforts[0], false
	case lacks(calmTop):
		return Efforts[calmTop], false
	case canPay && p.Paid+4*PerPuzzle <= epoch+MaxAhead:
		return 4, true
	case p.Spares[0] < epoch+away:
		return Efforts[0], false
	}
	return 0, false
}

// Choose returns the rung of the spare to spend on a bid: the cheapest that meets it, or else the dearest.
func (p *Plan) Choose(epoch uint32, bid int) (rung int, ok bool) {
	for r := range Efforts {
		if p.Spares[r] > epoch && (!ok || rung < bid) {
			rung, ok = r, true
		}
	}
	return rung, ok
}
