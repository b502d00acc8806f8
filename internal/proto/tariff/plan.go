package tariff

const (
	// Day and Allowance bound a client's work in calm times: two puzzles a day.
	Day       = 4
	Allowance = 2

	// Young is how long after a re-hop another block is taken for the same attack: a week.
	Young = 28

	// Dues are paid in lumps, since checking a puzzle costs the council the same
	// whatever its effort. Within ten days of lapsing, a lump is one day's allowance.
	lump, shortLump = 4, Allowance
	short           = 40

	// longAbsence is how long one spare is kept good for: a month and a little.
	longAbsence = 128
)

// Dues stands in place of a rung, for a puzzle that is not to be a spare.
const Dues = -1

// A Climb is a client's place on the ladder. It rises with each new home that fails
// while it is young, and is forgotten once one has lasted.
type Climb struct {
	Strikes uint8  // young homes in a row, the present one too
	Since   uint32 // the epoch of the last
}

func (c Climb) strikes(epoch uint32) int {
	if epoch >= c.Since+Young {
		return 0
	}
	return int(c.Strikes)
}

// Bid returns the rung to ask for, if the home fails now. One new home may be blocked
// by chance, so it takes two before a dear voucher is wanted.
func (c Climb) Bid(epoch uint32) int { return min(max(Blocked, c.strikes(epoch)), Top) }

// Calm reports whether the client should keep to its allowance.
func (c Climb) Calm(epoch uint32) bool { return c.Bid(epoch) < FirstDear }

// Tried notes that the client was given a home on a rung.
// Making do with a cheaper voucher than it wanted, or moving without a block, takes it no higher.
func (c *Climb) Tried(epoch uint32, rung int) {
	strikes := c.strikes(epoch)
	if rung >= c.Bid(epoch) {
		strikes = min(strikes+1, Top)
	}
	c.Strikes, c.Since = uint8(max(1, strikes)), epoch
}

// PutOff notes that a voucher of some effort was told to wait long, because its
// rung is being bought up.
func (c *Climb) PutOff(epoch uint32, effort int) {
	next := min(max(Rung(effort), Blocked)+1, Top)
	c.Strikes, c.Since = uint8(max(next, c.strikes(epoch))), epoch
}

// A Plan is what a client goes by when it chooses a puzzle to solve, or a spare to spend.
type Plan struct {
	Account
	Climb
	// Spares has, for each rung, the epoch in which its spare expires. So a client
	// keeps two of the least effort, and either serves on either of those rungs.
	Spares [Rungs]uint32
}

// Puzzle returns the effort of the next puzzle to solve while connected, or 0 if
// there is none, and the rung whose spare it is to be, or else Dues.
func (p *Plan) Puzzle(epoch uint32) (effort, rung int) {
	lacks := func(rung int) bool { return p.Spares[rung] <= epoch }
	mayPay := p.Paid >= epoch && p.Next <= epoch
	older, newer := p.cheapSpares()
	switch bid := p.Bid(epoch); {
	case lacks(newer):
		return 1, older
	case mayPay && p.Paid < epoch+short:
		return shortLump, Dues
	case lacks(older):
		return 1, older
	case bid >= FirstDear && lacks(bid) && lacks(FirstDear): // a dearer one may take days
		return Effort(FirstDear), FirstDear
	case lacks(bid):
		return Effort(bid), bid
	case p.Spares[newer] < epoch+longAbsence:
		return 1, older
	case mayPay && p.Paid+lump*PerPuzzle <= epoch+MaxAhead:
		return lump, Dues
	}
	return 0, 0
}

func (p *Plan) cheapSpares() (older, newer int) {
	if p.Spares[Blocked] < p.Spares[Newcomers] {
		return Blocked, Newcomers
	}
	return Newcomers, Blocked
}

// Spare returns the rung of the spare to spend now: the cheapest that meets the bid,
// or else the dearest, since any is quicker than a puzzle.
func (p *Plan) Spare(epoch uint32) (rung int, ok bool) {
	older, newer := p.cheapSpares()
	rung, ok = older, p.Spares[newer] > epoch
	if p.Spares[older] <= epoch {
		rung = newer
	}
	for dear := FirstDear; dear <= Top; dear++ {
		enough := ok && max(rung, Blocked) >= p.Bid(epoch)
		if p.Spares[dear] > epoch && !enough {
			rung, ok = dear, true
		}
	}
	return rung, ok
}
