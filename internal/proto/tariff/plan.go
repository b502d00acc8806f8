package tariff

var (
	Young     = uint32(Knob("YOUNG", 28))
	Allowance = Knob("ALLOW", 2)
	calmTop   = Knob("CALMTOP", 1)
	short     = uint32(Knob("SHORT", 40))
	top       = Knob("TOP", len(Efforts)-1)
	grace = Knob("GRACE", 1)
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
	return min(max(1, int(p.Rung)+1-grace), top)
}

// Puzzle returns the effort of the next puzzle, or 0 for none, and the spare's rung, or -1 for dues.
func (p *Plan) Puzzle(epoch uint32) (effort, rung int) {
	lacks := func(rung int) bool { return p.Spares[rung] <= epoch }
	canPay := p.Paid >= epoch && p.Next <= epoch
	older := 0
	if p.Spares[1] < p.Spares[0] {
		older = 1
	}
	switch bid := p.Bid(epoch); {
	case lacks(0) && lacks(1):
		return 1, older
	case canPay && p.Paid < epoch+short:
		return 2, -1
	case lacks(older):
		return 1, older
	case bid > 1 && lacks(2) && lacks(bid):
		return Efforts[2], 2
	case lacks(bid):
		return Efforts[bid], bid
	case canPay && p.Paid+4*PerPuzzle <= epoch+MaxAhead:
		return 4, -1
	case p.Spares[1-older] < epoch+away:
		return 1, older
	}
	return 0, 0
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

// Moved notes a re-hop with a voucher of some rung.
func (p *Plan) Moved(epoch uint32, rung int, blocked bool) {
	level := int(p.Rung)
	if epoch >= p.Since+Young {
		level = 0
	}
	if blocked && max(rung, 1) >= p.Bid(epoch) {
		level = min(level+1, top+grace)
	} else if !blocked {
		level = 0
	}
	p.Rung, p.Since = uint8(level), epoch
}
