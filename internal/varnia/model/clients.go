package model

import (
	"math"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/tariff"
	"example.com/hopscotch/internal/varnia/report"
)

// What the model assumes of a client and of each step of an ask.
const (
	puzzleTime  = 30 * time.Second // on a phone, at the least effort
	subPuzzles  = 16
	dialTimeout = 2 * time.Second
	commitTime  = time.Second // for the council to commit, and a successor to register
	outageHint  = 20 * time.Second

	connectTrips = 5 // across the border, from a known relay to the first byte
	requestTrips = 3 // for one request through a gateway
)

type client struct {
	who  identity // 0 for a newcomer
	home homeID   // 0 if it has none, or has lapsed
	last relayID
	plan tariff.Plan

	begun      uint32 // the epoch of the puzzle in progress
	work       int16  // done on it, in puzzles
	day, spent int16  // puzzles solved on the day when it was last open

	away      int8 // absences in progress
	returning bool // it has not asked since one ended
	asking    bool
	left      bool
}

// An ask that needs more than a lookup. The client keeps trying after the
// person's patience has run out, so that time spent stranded can be measured.
type ask struct {
	client    int
	group     *group
	start     time.Duration
	newcomer  bool
	stranded  bool
	returning bool
	voucher   identity // in hand, once it has been offered
	bid       int      // the rung that it wants
	effort    int      // of the voucher in hand
	epoch     uint32   // of that voucher
	puzzle    time.Duration
	landings  int
}

func (w *world) foundClients() {
	w.clients = make([]client, w.sc.Population.Clients)
	for i := range w.clients {
		who := identity(i + 1)
		id := w.dealer.homeOf(who)
		h := w.home(id)
		if h.clients++; h.clients == 1 {
			w.refresh(id)
		}
		w.clients[i] = client{who: who, home: id, last: h.seats[0], plan: w.foundPlan(who)}
	}
	w.meter.clients = len(w.clients)
}

// demand plays one tick of background asks and of turnover.
func (w *world) demand() {
	if len(w.clients) == 0 {
		return
	}
	for range w.poisson(w.sc.RateAt(w.now) * tick.Seconds()) {
		w.ask(zipf(w.rng.Float64(), len(w.clients), w.sc.Demand.Skew), w.meter.groups[0])
	}
	for range w.poisson(w.sc.Churn.Clients * float64(len(w.clients)) * float64(tick) / float64(day)) {
		if i := w.rng.IntN(len(w.clients)); w.quit(i) {
			w.arrive(i, w.meter.groups[0])
		}
	}
}

func (w *world) poisson(mean float64) (n int) {
	if mean == 0 {
		return 0
	}
	for sum := w.rng.ExpFloat64(); sum < mean; sum += w.rng.ExpFloat64() {
		n++
	}
	return n
}

// quit has a client leave without a word, unless it is in the middle of an ask.
func (w *world) quit(i int) bool {
	c := &w.clients[i]
	if c.left || c.asking {
		return false
	}
	w.count(c, -1)
	*c = client{left: true}
	return true
}

// arrive puts a newcomer in place i, which may be one past the last.
func (w *world) arrive(i int, g *group) {
	if i == len(w.clients) {
		w.clients = append(w.clients, client{})
	}
	w.clients[i] = client{asking: true}
	w.count(&w.clients[i], 1)
	w.rehop(w.meter.begin(&ask{client: i, group: g, start: w.now, newcomer: true}), false)
	w.after(day, func() {
		if c := &w.clients[i]; !c.left && c.away == 0 {
			w.meter.dayOld++
			w.meter.dayOldServed += oneIf(w.workingRelay(&w.homes[c.home]) != 0)
		}
	})
}

// ask is a person wanting a connection. Nearly all end here, at once.
func (w *world) ask(i int, g *group) {
	c := &w.clients[i]
	if c.left || c.asking || c.away > 0 {
		return
	}
	returning := c.returning
	c.returning = false
	r := w.reach(c.home)
	if c.home == 0 && w.works(c.last) {
		r = c.last
	}
	if r != 0 && (r == c.last || w.works(c.last) || w.lookupWorks(c.home)) {
		trips := connectTrips
		if r != c.last {
			trips += requestTrips
		}
		w.connect(i, r)
		if g.tally() {
			g.waits = append(g.waits, report.Wait{Seconds: w.trips(trips).Seconds()})
		}
		if returning {
			w.meter.returning = append(w.meter.returning, w.trips(trips).Seconds())
		}
		return
	}
	c.asking = true
	a := w.meter.begin(&ask{client: i, group: g, start: w.now, stranded: r == 0, returning: returning})
	w.after(dialTimeout, func() { w.check(a) })
}

// reach returns a relay of the home that works at this moment, or 0.
func (w *world) reach(id homeID) relayID {
	h := &w.homes[id]
	if w.sc.Churn.Flapping > 0 {
		for _, r := range h.seats {
			w.look(r)
		}
	}
	return w.workingRelay(h)
}

func (w *world) connect(i int, r relayID) {
	c := &w.clients[i]
	if r != c.last {
		w.follow(c.last, r)
		c.last = r
	}
	w.tend(c)
}

// check asks the council about the client's relays, and re-hops if that is no help.
func (w *world) check(a *ask) {
	id := w.clients[a.client].home
	if !w.servers.councilReachable() {
		if r := w.reach(id); r != 0 && (r == w.clients[a.client].last || w.lookupWorks(id)) {
			w.finish(a, r)
		} else {
			w.retry(a, outageHint, w.check)
		}
		return
	}
	if id == 0 {
		w.rehop(a, false)
		return
	}
	before := w.homes[id].seats
	w.probe(id)
	_, canRehop := w.dealer.(council)
	switch r := w.workingRelay(&w.homes[id]); {
	case r != 0:
		w.after(commitTime+w.trips(requestTrips), func() { w.finish(a, r) })
	case w.homes[id].seats != before: // the successor is no good either
		w.after(commitTime+dialTimeout, func() { w.check(a) })
	case canRehop:
		w.rehop(a, slices.ContainsFunc(before[:], func(r relayID) bool { return r != 0 && w.answers(r) }))
	default:
		w.finish(a, 0)
	}
}

// rehop gets a voucher, from the spares if there is one, and redeems it.
func (w *world) rehop(a *ask, blocked bool) {
	plan, epoch := &w.clients[a.client].plan, uint32(w.epoch())
	a.voucher = 0
	if a.bid = 0; blocked || plan.Rung > 0 && epoch < plan.Since+12 {
		a.bid = plan.Bid(epoch)
	}
	if rung, ok := plan.Choose(epoch, a.bid); ok && rung >= min(a.bid, minRung) {
		a.effort, a.epoch = tariff.Efforts[rung], plan.Spares[rung]-w.params.VoucherLife
		if plan.Spares[rung] < w.params.VoucherLife {
			a.epoch = 0
		}
		plan.Spares[rung] = 0
		w.redeem(a)
		return
	}
	a.effort = tariff.Efforts[a.bid]
	w.retry(a, w.solve(a), w.redeem)
}

var minRung = tariff.Knob("MINRUNG", 0)

// solve returns the time that a puzzle of the ask's effort takes.
func (w *world) solve(a *ask) (took time.Duration) {
	c := &w.clients[a.client]
	left := max(1, a.effort-int(c.work))
	for range subPuzzles {
		took += w.exponential(float64(puzzleTime) * float64(left) / subPuzzles)
	}
	a.epoch, c.work = uint32(w.epoch()), 0
	w.meter.puzzles += left
	a.puzzle += took
	return took
}

func (w *world) redeem(a *ask) {
	if !w.servers.councilReachable() {
		w.retry(a, outageHint, w.redeem)
		return
	}
	c := &w.clients[a.client]
	if a.voucher == 0 {
		w.serial++
		a.voucher = w.serial
	}
	id, hint := w.dealer.redeem(a.voucher, c.who, a.epoch, a.effort)
	w.absorb()
	if id == 0 {
		if hint >= puzzleTime { // a long wait is spent on a dearer puzzle
			c.plan.Moved(uint32(w.epoch()), tariff.Rung(a.effort), true)
			w.rehop(a, true)
			return
		}
		w.retry(a, hint, w.redeem)
		return
	}
	w.meter.rehops += oneIf(c.who != 0)
	w.count(c, -1)
	c.who, c.home = a.voucher, id
	w.count(c, 1)
	w.refresh(id)
	c.plan.Account = w.dealer.account(c.who)
	c.plan.Moved(uint32(w.epoch()), tariff.Rung(a.effort), a.bid > 0)

	dbgLand[max(min(a.bid, 1), tariff.Rung(a.effort))]++
	w.landed(max(min(a.bid, 1), tariff.Rung(a.effort)), !a.newcomer || a.landings > 0)

	r := w.reach(id)
	if a.landings++; a.newcomer && a.landings == 1 {
		w.homes[id].newcomers++
		w.meter.landed(r != 0)
	}
	w.after(commitTime+w.trips(requestTrips), func() {
		if r != 0 && w.works(r) { // the censor may have been quicker
			w.finish(a, r)
		} else {
			w.after(dialTimeout, func() { w.check(a) })
		}
	})
}

// retry takes the next step after a wait. After an hour without success the
// person tries less and less often.
func (w *world) retry(a *ask, wait time.Duration, step func(*ask)) {
	w.after(max(wait, (w.now-a.start-time.Hour)/2), func() { step(a) })
}

// finish ends an ask, through relay r or, if that is 0, in failure.
func (w *world) finish(a *ask, r relayID) {
	w.clients[a.client].asking = false
	waited := math.Inf(1)
	if r != 0 {
		w.connect(a.client, r)
		waited = (w.now - a.start + w.trips(connectTrips)).Seconds()
	}
	w.meter.close(a, waited)
}

func (w *world) trips(n int) time.Duration {
	return time.Duration(n) * w.sc.Network.ClientRTT.Draw(w.rng)
}
