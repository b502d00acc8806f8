package model

import (
	"math"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/scenario"
)

const (
	// rideGap is the number of movers between two riding Sybils: about one for
	// each home. A real censor would have to guess at it.
	rideGap = 100
	// payday is how often the censor's income arrives.
	payday = 10 * time.Second
	// thrift sets what a relay is worth to a censor that grinds: so much that its
	// purse would buy one in this many. The purse then grows or shrinks until the
	// censor spends just what it earns, on the cheapest relays.
	thrift = 400
)

// A purse is the censor's unspent puzzles, counted at the least effort.
type purse struct {
	free, held float64 // held ones are for riding

	last    identity                    // the newest Sybil, from whose home the next may move
	movable []identity                  // Sybils that may be spared to move, oldest first
	closed  [ladder.Rungs]time.Duration // until when a rung is taken to have no memory for identities
	waiting [ladder.Rungs][]identity    // paid for, and not yet given a home
}

// earn adds one payday's puzzles, and spends what the strategies allow.
func (w *world) earn() {
	c, p := &w.sc.Censor, &w.censor.purse
	if c.BuyingEnds.Duration == 0 || w.now < c.BuyingEnds.Duration {
		perDay := float64(c.IdentitiesPerDay)
		income := perDay * days(payday)
		if w.censor.rides {
			p.held += income * 3 / 5
			income *= 2.0 / 5
		}
		life := time.Duration(w.params.VoucherLife) * w.params.Epoch
		p.free = min(p.free+income, perDay*days(life)) // older vouchers expire
	}
	// A squatter spends in bursts, so that no honest people get into its homes.
	if !c.Uses(scenario.Squat) || w.now%w.params.Epoch == 0 {
		w.buy()
	}
}

// buy spends free puzzles: evenly on a cheap rung, or where they do most harm.
func (w *world) buy() {
	p := &w.censor.purse
	for w.active() && p.free >= 1 {
		rung, cryWolf := ladder.Newcomers, w.sc.Censor.Uses(scenario.CryWolf)
		if w.censor.choosy {
			rung, cryWolf = w.bargain()
		} else if cryWolf {
			rung = ladder.Movers
		}
		if rung < 0 || !w.spend(&p.free, rung, cryWolf) {
			return
		}
	}
}

// bargain returns the rung where one more relay is cheapest, or -1 if none is worth its
// price. The censor is taken to see which homes are on offer, and which it is in.
//
// If it is in all of them, it may leave one so that another opens, or fill them.
// It blocks the homes that it leaves, so one that means to stay unseen does not.
func (w *world) bargain() (best int, cryWolf bool) {
	c, p, state := &w.sc.Censor, &w.censor.purse, w.dealer.(council).state
	least := p.free
	if c.Uses(scenario.Grind) {
		least = min(least, p.free*thrift/float64(w.sc.Population.Relays))
	}
	best = -1
	for rung := range ladder.Rungs {
		effort := float64(ladder.Effort(rung))
		if effort > least {
			break
		}
		if w.now < p.closed[rung] {
			continue
		}
		lane := state.Lane(rung, w.censor.claims)
		offered, unseen := state.Offered(lane), 0
		for _, id := range offered {
			unseen += oneIf(w.home(homeID(id.Serial())).sybils == 0)
		}
		tries, leaves := math.Inf(1), false
		switch hasCredit := state.Credit(lane) > 0; {
		case unseen > 0:
			tries = float64(len(offered)) / float64(unseen)
		case hasCredit && len(offered) == 0:
			tries = 1
		case hasCredit && w.awake() && c.BlockDelay == scenario.BlockDelay{}:
			tries, leaves = 2, true
		}
		if perHome := float64(state.VouchersPerHome(lane)); c.Uses(scenario.Grind) && perHome < tries {
			tries, leaves = perHome, false
		}
		if price := tries * effort; price <= least {
			best, least, cryWolf = rung, price, leaves
		}
	}
	return best, cryWolf || c.Uses(scenario.CryWolf)
}

// landed lets the censor act on an honest client's landing in a home, which may have
// opened others. One that rides may put a Sybil right behind a mover.
func (w *world) landed(rung int) {
	p := &w.censor.purse
	if rung > ladder.Newcomers && p.held >= float64(ladder.Effort(rung)) && w.awake() && w.rng.IntN(rideGap) == 0 {
		w.spend(&p.held, rung, false)
	}
	if w.censor.choosy {
		w.buy()
	}
}

// spend redeems one voucher on a rung, and reports whether the council took it. If it
// cries wolf, the Sybil before it is the one that moves.
func (w *world) spend(puzzles *float64, rung int, cryWolf bool) bool {
	if !w.servers.councilReachable() {
		return false
	}
	p := &w.censor.purse
	if n := len(p.waiting[rung]); n > 0 && w.enter(p.waiting[rung][n-1], rung, cryWolf) {
		p.waiting[rung] = p.waiting[rung][:n-1]
		return true
	}
	remembered := w.remembered()
	w.serial++
	if !w.enter(w.serial, rung, cryWolf) {
		if w.remembered() == remembered {
			p.closed[rung] = w.now + time.Minute
			return false
		}
		p.waiting[rung] = append(p.waiting[rung], w.serial)
	}
	*puzzles -= float64(ladder.Effort(rung))
	return true
}

func (w *world) remembered() int {
	if c, ok := w.dealer.(council); ok {
		return c.state.Counts().Identities
	}
	return 0
}

// enter asks for a Sybil's home, and reports whether it got one.
func (w *world) enter(who identity, rung int, cryWolf bool) bool {
	p, from := &w.censor.purse, identity(0)
	switch {
	case cryWolf && w.canMove(p.last):
		from = p.last
	case rung == ladder.Movers:
		from = w.movable()
	}
	id, _ := w.dealer.redeem(who, from, ladder.Effort(rung), w.censor.claims)
	if id == 0 {
		return false
	}
	w.absorb()
	w.addSybil(sybil{who, id})
	if p.last = who; w.censor.choosy || w.censor.rides {
		p.movable = append(p.movable, who)
	}
	return true
}

// movable returns a Sybil that can move, or 0.
func (w *world) movable() identity {
	for p := &w.censor.purse; len(p.movable) > 0; p.movable = p.movable[1:] {
		if w.canMove(p.movable[0]) {
			return p.movable[0]
		}
	}
	return 0
}

func (w *world) canMove(who identity) bool { return w.rungOf(who, 1) == ladder.Movers }

// rungOf returns the rung on which an identity would spend a voucher. A baseline has only newcomers.
func (w *world) rungOf(who identity, effort int) int {
	if c, ok := w.dealer.(council); ok {
		return c.state.RungOf(seating.Redemption{From: keyOf(who), Effort: effort})
	}
	return ladder.Newcomers
}
