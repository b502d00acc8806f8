package model

import (
	"time"

	"example.com/hopscotch/internal/proto/tariff"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/scenario"
)

const (
	// rideGap is the number of re-hoppers between two riding Sybils: about one for
	// each home. A real censor would have to guess at it.
	rideGap = 100
	// grindMisses is the number of known relays in a row that end a burst.
	grindMisses = 3
)

// A purse is the censor's unspent puzzles, counted at the least effort.
type purse struct {
	free, held float64       // held ones are for riding
	fresh      float64       // those of the free ones that are for this epoch's challenge
	notBefore  time.Duration // after a retry hint
	turn       int           // of the lane that grinding tries next

	// Identities that can still re-hop, by the lane that would take them.
	settled, young []identity
	ageing         []purchase
}

type purchase struct {
	who identity
	at  time.Duration
}

// buy earns one tick's puzzles, and spends what the strategies allow.
func (w *world) buy() {
	c, p := &w.sc.Censor, &w.censor.purse
	perDay := float64(c.IdentitiesPerDay)
	if c.BuyingEnds.Duration == 0 || w.now < c.BuyingEnds.Duration {
		income := perDay * float64(tick) / float64(day)
		if w.censor.rides {
			p.held += income * 3 / 5
			income *= 2.0 / 5
		}
		life := time.Duration(w.params.VoucherLife) * w.params.Epoch
		p.free = min(p.free+income, perDay*float64(life)/float64(day)) // older vouchers expire
		p.fresh = min(p.fresh+income, p.free, max(1, perDay*days(w.params.Epoch)))
	} else {
		perDay = 0
	}
	if !w.active() || w.now < max(p.notBefore, c.SavesUntil.Duration) {
		return
	}
	lane := seating.Newcomers
	if c.Uses(scenario.CryWolf) {
		lane = seating.Unsettled
	}
	if c.Uses(scenario.Grind) {
		w.grind(perDay / 24)
		return
	}
	for p.free >= 1 {
		if _, ok := w.spend(&p.free, lane); !ok {
			return
		}
	}
}

// grind uses the choices of lane and of timing. It keeps some savings, tries the
// lanes in turn with the rest, and spends freely while that turns up new relays.
func (w *world) grind(savings float64) {
	p := &w.censor.purse
	for p.free >= savings+1 {
		p.turn++
		lane := seating.Lane(p.turn % int(seating.Lanes))
		for misses := grindMisses - 1; misses < grindMisses; misses++ {
			fresh, ok := w.spend(&p.free, lane)
			if !ok {
				return
			}
			if fresh {
				misses = -1
			}
		}
	}
}

// ride may put a Sybil right behind an honest re-hopper who has landed in a home.
func (w *world) ride(behind homeID) {
	p := &w.censor.purse
	if p.held >= 1 && w.awake() && w.rng.IntN(rideGap) == 0 {
		if c, ok := w.dealer.(council); ok {
			st, _ := c.state.Home(c.ids[behind])
			w.spend(&p.held, st.Lane)
		}
	}
}

// spend redeems one voucher in a lane, or as near to it as the censor's identities
// allow, at the least effort that is accepted. It reports whether that showed a
// new relay, and whether it went through.
func (w *world) spend(puzzles *float64, lane seating.Lane) (fresh, ok bool) {
	if !w.servers.councilReachable() {
		return false, false
	}
	p := &w.censor.purse
	source, from := w.source(lane), identity(0)
	if source != nil {
		from = (*source)[len(*source)-1]
	}
	for effort := 1; effort <= seating.MaxPrice && float64(effort) <= *puzzles; effort *= 2 {
		epoch := uint32(w.epoch())
		if *puzzles-p.fresh >= float64(effort) && epoch > 0 {
			epoch--
		}
		id, _ := w.dealer.redeem(w.serial+1, from, epoch, effort)
		if id == 0 {
			continue
		}
		*puzzles -= float64(effort)
		w.serial++
		if source != nil {
			*source = (*source)[:len(*source)-1]
		}
		if lane == seating.Newcomers && len(p.young) > 0 {
			p.ageing = append(p.ageing, purchase{w.serial, w.now})
		} else {
			p.young = append(p.young, w.serial)
		}
		known := w.meter.known
		w.absorb()
		w.addSybil(sybil{w.serial, id})
		p.fresh = min(p.fresh, p.free)
		w.payDues(sybil{w.serial, id})
		return w.meter.known > known, true
	}
	p.notBefore = w.now + outageHint
	return false, false
}

// source returns the list whose last identity would re-hop into a lane, or nil to
// come as a newcomer.
func (w *world) source(lane seating.Lane) *[]identity {
	p := &w.censor.purse
	ripe := w.now - time.Duration(w.set.Settled+4)*w.params.Epoch
	for len(p.ageing) > 0 && p.ageing[0].at < ripe {
		p.settled, p.ageing = append(p.settled, p.ageing[0].who), p.ageing[1:]
	}
	switch {
	case lane == seating.Settled && len(p.settled) > 0:
		return &p.settled
	case lane != seating.Newcomers && len(p.young) > 0:
		return &p.young
	}
	return nil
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
