package model

import (
	"time"

	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/scenario"
)

const (
	followedShare = 0.05
	// knockGap is the pause between attempts to knock out the relays of one home.
	knockGap = time.Hour
)

type sybil struct {
	who  identity
	home homeID
}

type censor struct {
	sybils []sybil
	purse  purse
	border border
	claims []seating.Carrier // what its Sybils say of their lines
	// The strategies that are consulted on every ask.
	follows, rides, eager, choosy bool
}

// foundCensor returns how many identities the censor holds at time zero.
func (w *world) foundCensor(d Design) int {
	c, founders := &w.sc.Censor, w.sc.Censor.Identities
	w.censor.follows = c.Uses(scenario.Follow)
	w.censor.border = newBorder(c)
	w.censor.rides = c.Uses(scenario.Ride) && d == Hopscotch
	w.censor.choosy = (c.Uses(scenario.Grind) || c.Uses(scenario.Shadow)) && d == Hopscotch
	w.censor.eager = c.Uses(scenario.Race) || c.Uses(scenario.CryWolf)
	if c.Uses(scenario.Strict) {
		w.censor.claims = append(w.censor.claims, seating.StrictLine)
	}
	if c.Uses(scenario.ClaimOpen) {
		w.censor.claims = append(w.censor.claims, seating.NoPunch)
	}
	if w.censor.rides {
		w.censor.purse.held = float64(founders * 3 / 5)
		founders -= founders * 3 / 5
	}
	return founders
}

// startCensor gives the censor every identity after the given one.
func (w *world) startCensor(after identity) {
	for who := after + 1; who <= w.serial; who++ {
		w.addSybil(sybil{who, w.dealer.checkIn(who)})
		w.censor.purse.movable = append(w.censor.purse.movable, who)
	}
	w.after(w.sc.Censor.Wake.Duration, func() {
		for _, s := range w.censor.sybils {
			w.harvest(s.home)
		}
		w.surveyShards()
	})
	week := checkInGap * w.params.Epoch
	w.every(week, week, func() { // so as to look like users
		for _, s := range w.censor.sybils {
			if w.active() && w.servers.councilUp() {
				w.dealer.checkIn(s.who)
			}
		}
	})
	if w.sc.Censor.IdentitiesPerDay > 0 {
		w.every(0, payday, w.earn)
	}
	if w.sc.Censor.Uses(scenario.FakeRelays) {
		w.after(w.sc.Censor.Wake.Duration, w.enrolFakes)
	}
	if w.sc.HostileRelays() > 0 {
		w.every(time.Hour, time.Hour, w.renewHostileRelays)
	}
}

func (w *world) addSybil(s sybil) {
	w.censor.sybils = append(w.censor.sybils, s)
	h := w.home(s.home)
	h.sybils++
	w.refresh(s.home)
	switch {
	case h.sybils > 1 || !w.sc.Censor.Uses(scenario.KnockOut):
	case w.drainTime > 0:
		w.after(w.sc.Censor.Wake.Duration-w.now, func() { w.drain(s.home) })
	default:
		w.after(w.sc.Censor.Wake.Duration-w.now, func() { w.knock(s.home, w.now+w.sc.Censor.KnockFor.Duration) })
	}
}

func (w *world) awake() bool { return w.now >= w.sc.Censor.Wake.Duration }

// active reports whether the censor's identities make any requests yet.
func (w *world) active() bool { return w.awake() || !w.sc.Censor.Uses(scenario.Stockpile) }

// watchesClosely reports whether the censor asks for a successor the moment one
// of its relays falls silent.
func (w *world) watchesClosely() bool { return w.censor.eager && w.awake() }

// claimSuccessors has every Sybil ask about its home, in case its portal has been silent long enough.
func (w *world) claimSuccessors() {
	for _, s := range w.censor.sybils {
		if w.watchesClosely() && w.servers.councilReachable() {
			w.probe(s.home)
		}
	}
}

// harvest learns all that a member of the home can, the moment that it can.
func (w *world) harvest(id homeID) {
	if !w.active() {
		return
	}
	for _, r := range w.homes[id].seats {
		w.learn(r)
	}
}

func (w *world) learn(id relayID) {
	r := &w.relays[id]
	if id == 0 || r.known || r.left || r.hostile {
		return
	}
	r.known = true
	w.meter.known++
	if c := &w.sc.Censor; !c.BlockDelay.Wave {
		w.after(max(0, c.Wake.Duration-w.now)+c.BlockDelay.After, func() { w.relays[id].blocked = true })
	}
}

// follow may learn the relay that a client has moved to, from the one it left.
func (w *world) follow(from, to relayID) {
	if r := &w.relays[from]; w.censor.follows && (r.known || r.hostile) && w.rng.Float64() < followedShare {
		w.learn(to)
	}
}

// knock keeps every relay of a home silent until the given time, and asks for
// successors for as long as any are to be had. Then it starts again.
func (w *world) knock(id homeID, until time.Duration) {
	h, targets := &w.homes[id], 0
	for _, r := range append(h.seats[:], h.entitled...) {
		if target := &w.relays[r]; target.known && !target.left {
			if targets++; target.knockedTo < until {
				target.knockedTo = until
				w.silence(r, until-w.now)
			}
		}
	}
	before := h.seats
	if w.servers.councilReachable() {
		w.probe(id)
	}
	const poll = 10 * time.Minute
	switch h := &w.homes[id]; {
	case h.seats != before && w.now+2*commitTime < until:
		w.after(2*commitTime, func() { w.knock(id, until) })
	case w.now+poll < until:
		w.after(poll, func() { w.knock(id, until) })
	case targets > 0 || h.seats[0] != 0:
		w.after(until-w.now+knockGap, func() { w.knock(id, w.now+w.sc.Censor.KnockFor.Duration) })
	}
}

// drain uses up the monthly cap of each relay that a home has, and then of their successors. They return when the month ends.
func (w *world) drain(id homeID) {
	const month = 30 * 24 * time.Hour
	targets := w.homes[id].seats
	w.after(w.drainTime, func() {
		for _, r := range targets {
			if r != 0 && w.answers(r) {
				w.relays[r].spentTo = w.now.Truncate(month) + month
				w.silence(r, w.relays[r].spentTo-w.now)
			}
		}
		w.after(detection+2*commitTime, func() { w.drain(id) })
	})
}

// renewHostileRelays moves each hostile relay to a new address, once as many have left it as remain.
func (w *world) renewHostileRelays() {
	loads := w.loads()
	for i := len(w.live) - 1; i >= 0; i-- {
		if id := w.live[i]; w.relays[id].hostile && !w.relays[id].fake && w.relays[id].leavers >= max(1, loads[id]) {
			w.replace(id)
		}
	}
}
