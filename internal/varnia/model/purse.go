package model

import (
	"math"
	"time"

	"example.com/hopscotch/internal/proto/tariff"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/scenario"
)

const (
	// rideGap is the number of re-hoppers between two riding Sybils: about one for
	// each home. A real censor would have to guess at it.
	rideGap = 100
	// payday is how often the censor's income arrives.
	payday = 10 * time.Second
	// thrift sets what a relay is worth to a censor that has not been told: so much
	// that its purse would buy one in this many. The purse then grows or shrinks
	// until the censor spends just what it earns, on the cheapest relays.
	thrift = 400
)

// A purse is the censor's unspent puzzles, counted at the least effort.
type purse struct {
	free, held float64 // held ones are for riding
	fresh      float64 // those of the free ones that are for this epoch's challenge

	movable []identity                  // Sybils that it can spare to re-hop, oldest first
	last    identity                    // the newest Sybil, from whose home the next may re-hop
	waiting [tariff.MaxRungs][]identity // paid for, and not yet given a home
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
		p.fresh = min(p.fresh+income, p.free, max(1, perDay*days(w.params.Epoch)))
	}
	w.buy()
}

// buy spends free puzzles: evenly on the first rung, or where they do most harm.
func (w *world) buy() {
	c, p := &w.sc.Censor, &w.censor.purse
	if !w.active() || w.now < c.SavesUntil.Duration {
		return
	}
	for rung, ok := oneIf(w.criesWolf()), true; ok && p.free >= 1; ok = w.spend(&p.free, rung) {
		if w.censor.choosy {
			if rung = w.bargain(); rung < 0 {
				return
			}
		}
	}
}

// bargain returns the rung where one more relay is cheapest, or -1 if none is worth
// its price. The censor is taken to see which homes are open, and which it is in.
// One that grinds will also fill homes by itself, to have new ones opened.
func (w *world) bargain() (best int) {
	c, p := &w.sc.Censor, &w.censor.purse
	state := w.dealer.(council).state
	least := c.Worth
	if least == 0 {
		least = p.free * thrift / float64(w.sc.Population.Relays)
	}
	best = -1
	for rung, effort := range tariff.Efforts {
		if float64(effort) > min(least, p.free) {
			break
		}
		if rung == tariff.SpareRung && !w.hasMovable() {
			continue
		}
		open, unseen := 0, 0
		for id := range state.Open(rung) {
			open++
			unseen += oneIf(!w.home(homeID(id.Serial())).spied)
		}
		tries := math.Inf(1)
		switch {
		case unseen > 0:
			tries = float64(open) / float64(unseen)
		case state.Credit(rung) > 0 && (open == 0 || w.criesWolf() && rung > 0):
			tries = 2 // it leaves a home, and is given a new one
		}
		if w.censor.grinds {
			tries = min(tries, float64(state.HomeSize(rung)))
		}
		if price := tries * float64(effort); price <= least {
			best, least = rung, price
		}
	}
	return best
}

// criesWolf reports whether each new Sybil re-hops from the home of the last. That
// closes the home, which suits a censor that would block it at once in any case.
func (w *world) criesWolf() bool {
	c := &w.sc.Censor
	return c.Uses(scenario.CryWolf) || w.censor.grinds && w.awake() && c.BlockDelay == scenario.BlockDelay{}
}

// landed lets the censor act on an honest client's landing in a home, which may have
// opened a cohort. One that rides may put a Sybil right behind a re-hopper.
func (w *world) landed(rung int, rehop bool) {
	p := &w.censor.purse
	if rehop && p.held >= float64(tariff.Efforts[rung]) && w.awake() && w.rng.IntN(rideGap) == 0 {
		w.spend(&p.held, rung)
	}
	if w.censor.choosy {
		w.buy()
	}
}

// spend redeems one voucher on a rung, and reports whether the council took it.
func (w *world) spend(puzzles *float64, rung int) bool {
	if !w.servers.councilReachable() {
		return false
	}
	p, effort := &w.censor.purse, tariff.Efforts[rung]
	if n := len(p.waiting[rung]); n > 0 && w.enter(p.waiting[rung][n-1], 0, rung) {
		p.waiting[rung] = p.waiting[rung][:n-1]
		return true
	}
	epoch := uint32(w.epoch())
	if saved := *puzzles-p.fresh >= float64(effort); saved && epoch > 0 {
		epoch--
	}
	w.serial++
	*puzzles -= float64(effort)
	p.fresh = min(p.fresh, p.free)
	if w.enter(w.serial, epoch, rung) {
		return true
	}
	if w.dealer.account(w.serial) == (tariff.Account{}) {
		*puzzles += float64(effort)
		return false
	}
	p.waiting[rung] = append(p.waiting[rung], w.serial)
	return true
}

// enter asks for a Sybil's home, and reports whether it got one.
func (w *world) enter(who identity, epoch uint32, rung int) bool {
	p, from := &w.censor.purse, identity(0)
	switch {
	case w.criesWolf() && rung > 0 && w.canMove(p.last):
		from = p.last
	case rung == tariff.SpareRung && w.hasMovable():
		from = p.movable[0]
	}
	id, _ := w.dealer.redeem(who, from, epoch, tariff.Efforts[rung])
	if id == 0 {
		return false
	}
	p.last = who
	w.absorb()
	w.addSybil(sybil{who, id})
	w.payDues(sybil{who, id})
	if w.awake() || w.homes[id].sybils > 1 {
		p.movable = append(p.movable, who)
	}
	return true
}

// canMove reports whether a Sybil could pass for someone who is blocked.
func (w *world) canMove(who identity) bool {
	c, ok := w.dealer.(council)
	return ok && c.state.RungOf(seating.Redemption{From: keyOf(who)}) == tariff.SpareRung
}

func (w *world) hasMovable() bool {
	p := &w.censor.purse
	for len(p.movable) > 0 && !w.canMove(p.movable[0]) {
		p.movable = p.movable[1:]
	}
	return len(p.movable) > 0
}

// payDues keeps the first Sybil in a home there until the censor wakes, if this
// epoch's puzzles are enough for that. Older ones are no good for dues.
func (w *world) payDues(s sybil) {
	if !w.sc.Censor.Uses(scenario.PayDues) || w.homes[s.home].sybils > 1 {
		return
	}
	p, account := &w.censor.purse, w.dealer.account(s.who)
	wake, epoch := uint32(w.sc.Censor.Wake.Duration/w.params.Epoch), max(account.Next, uint32(w.epoch()))
	if account.LastKeyed() >= wake {
		return
	}
	effort := (min(wake, epoch+tariff.MaxAhead) - account.Paid + tariff.PerPuzzle - 1) / tariff.PerPuzzle
	if float64(effort) <= p.fresh {
		p.fresh, p.free = p.fresh-float64(effort), p.free-float64(effort)
		w.dealer.redeem(s.who, 0, epoch, int(effort))
		w.noteKeys(s)
	}
}
