package model

import (
	"math"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/report"
)

// What the model assumes of a client and of each step of an ask.
const (
	checkInGap  = 28 // epochs
	dialTimeout = 2 * time.Second
	commitTime  = time.Second // for the council to commit, and a successor to register
	outageHint  = 20 * time.Second

	connectTrips = 5 // across the border, from a known relay to the first byte
	requestTrips = 3 // for one request through a gateway
)

type client struct {
	who       identity // 0 for a newcomer
	home      homeID
	last      relayID
	checkedIn int32 // epoch
	phone
	log     reach.Log
	filters int8  // events that block the commonest carrier for it
	habit   uint8 // its index in the scenario
	hardNAT bool
	asking  bool
	left    bool
}

// An ask that needs more than a lookup. The client keeps trying after the
// person's patience has run out, so that time spent stranded can be measured.
type ask struct {
	client   int
	group    *group
	start    time.Duration
	newcomer bool
	stranded bool
	voucher  identity // in hand, once it has been offered
	effort   int      // of that voucher
	puzzle   time.Duration
	landings int
}

func (w *world) foundClients() {
	w.clients = make([]client, w.sc.Population.Clients)
	for i := range w.clients {
		who := identity(i + 1)
		id := w.dealer.checkIn(who)
		h := w.home(id)
		if h.clients++; h.clients == 1 {
			w.refresh(id)
		}
		w.clients[i] = client{who: who, home: id, last: h.seats[0], phone: w.foundPhone(), habit: w.drawHabit(), hardNAT: w.hardNAT(i), checkedIn: -w.rng.Int32N(checkInGap)}
	}
	w.meter.clients = len(w.clients)
}

// demand plays one tick of background asks and of turnover.
func (w *world) demand() {
	if len(w.clients) == 0 {
		return
	}
	// With habits, everyone is drawn at the rate of those who ask most, and some then do not.
	rate, habits := w.sc.RateAt(w.now), w.sc.Demand.Habits
	if len(habits) > 0 && rate > 0 {
		rate *= float64(len(w.clients)) / habits[0].Gap.Seconds() / w.sc.Demand.Rate
	}
	for range w.poisson(rate * tick.Seconds()) {
		i := zipf(w.rng.Float64(), len(w.clients), w.sc.Demand.Skew)
		if len(habits) == 0 || w.rng.Float64()*habits[w.clients[i].habit].Gap.Seconds() <= habits[0].Gap.Seconds() {
			w.ask(i, w.meter.groups[0])
		}
	}
	for range w.poisson(w.sc.Churn.Clients * float64(len(w.clients)) * float64(tick) / float64(day)) {
		if i := w.rng.IntN(len(w.clients)); w.quit(i) {
			w.arrive(i, w.meter.groups[0])
		}
	}
}

func (w *world) drawHabit() (i uint8) {
	if habits := w.sc.Demand.Habits; len(habits) > 0 {
		for u := w.rng.Float64(); int(i) < len(habits)-1 && u >= habits[i].Share; i++ {
			u -= habits[i].Share
		}
	}
	return i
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
	w.homes[c.home].clients--
	w.meter.clients--
	w.closeDay(&c.phone)
	*c = client{left: true, filters: c.filters}
	return true
}

// arrive puts a newcomer in place i, which may be one past the last.
func (w *world) arrive(i int, g *group) {
	if i == len(w.clients) {
		w.clients = append(w.clients, client{})
	}
	w.clients[i] = client{asking: true, habit: w.drawHabit(), hardNAT: w.hardNAT(i), filters: w.clients[i].filters}
	w.homes[0].clients++
	w.meter.clients++
	w.move(w.meter.begin(&ask{client: i, group: g, start: w.now, newcomer: true}))
}

// ask is a person wanting a connection. Nearly all end here, at once.
func (w *world) ask(i int, g *group) {
	c := &w.clients[i]
	if c.left {
		return
	}
	if w.watchAsk(i); c.asking {
		return
	}
	r := w.passes(c, w.reach(c.home))
	if r != 0 && w.mistakes() {
		c.asking = true
		w.meter.mistaken++
		w.move(w.meter.begin(&ask{client: i, group: g, start: w.now}))
		return
	}
	if r != 0 && (r == c.last || w.works(c.last) || w.lookupWorks(c.home)) {
		trips := connectTrips
		if r != c.last {
			trips += requestTrips
		}
		w.watchConnection(i, r, 0)
		w.connect(i, r)
		if g.tally() {
			g.waits = append(g.waits, report.Wait{Seconds: w.trips(trips).Seconds()})
		}
		return
	}
	c.asking = true
	a := w.meter.begin(&ask{client: i, group: g, start: w.now, stranded: r == 0})
	w.after(dialTimeout, func() { w.check(a) })
}

// mistakes draws whether someone pays to leave a home whose relay works.
func (w *world) mistakes() bool {
	_, shipped := w.dealer.(council)
	return shipped && w.chance(w.longFaults)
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
	if !c.log.Empty() {
		c.log, _ = c.log.Worked(uint8(w.carrierOf(r)), 1, w.date())
	}
	if r != c.last {
		w.follow(c.last, r)
		c.last, w.relays[r].carried = r, true
	}
	if epoch := int32(w.epoch()); epoch-c.checkedIn >= checkInGap && w.servers.councilUp() {
		c.checkedIn = epoch
		w.dealer.checkIn(c.who)
	}
	w.earnSpares(&c.phone)
}

// check asks the council about the client's relays, and moves if that is no help.
func (w *world) check(a *ask) {
	c := &w.clients[a.client]
	id := c.home
	if !w.servers.councilReachable() {
		if r := w.passes(c, w.reach(id)); r != 0 && (r == c.last || w.lookupWorks(id)) {
			w.finish(a, r)
		} else {
			w.retry(a, outageHint, w.check)
		}
		return
	}
	before := w.homes[id].seats
	w.probe(id)
	_, canMove := w.dealer.(council)
	switch r := w.passes(c, w.workingRelay(&w.homes[id])); {
	case r != 0:
		w.after(commitTime+w.trips(requestTrips), func() { w.finish(a, r) })
	case w.homes[id].seats != before: // the successor is no good either
		w.after(commitTime+dialTimeout, func() { w.check(a) })
	case canMove && w.inDoubt(a):
		w.retry(a, timing.AskEvery, w.check)
	case canMove && c.log.Wait(false, w.date()) > 0:
		w.retry(a, c.log.Wait(false, w.date()), w.check)
	case canMove:
		w.giveUp(c)
		w.move(a)
	default:
		w.finish(a, 0)
	}
}

// inDoubt reports whether a client must wait, because its relay's portal is silent and so gives no evidence.
func (w *world) inDoubt(a *ask) bool {
	c := w.dealer.(council)
	prospect, serving := c.state.Prospect(c.ids[w.clients[a.client].home])
	return prospect == seating.Outage || prospect == seating.Seated && c.state.Silent(serving.Portal) && w.now-a.start < timing.DoubtBound
}

// move gets a voucher, from the spares if there is one, and redeems it.
func (w *world) move(a *ask) {
	c := &w.clients[a.client]
	if a.voucher, a.effort = 0, w.takeSpare(&c.phone); a.effort > 0 {
		w.redeem(a)
		return
	}
	w.meter.unready += oneIf(c.who != 0)
	a.effort = c.climb.Bid(uint32(w.epoch()))
	w.solve(a)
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
	epoch, rung := uint32(w.epoch()), w.rungOf(c.who, a.effort)
	id, hint := w.dealer.redeem(a.voucher, c.who, a.effort, w.avoided(c))
	w.absorb()
	if id == 0 {
		if hint >= ladder.LongHint {
			c.climb.PutOff(epoch, a.effort)
		}
		if bid := c.climb.Bid(epoch); hint >= ladder.LongHint && bid > a.effort {
			a.voucher, a.effort = 0, bid // a real client would also go on offering the old one
			w.solve(a)
		} else {
			w.retry(a, hint, w.redeem)
		}
		return
	}
	w.noteDeparture(a.client)
	c.climb.Moved(epoch, a.effort)
	w.rest(&c.phone, 0)
	w.meter.moves += oneIf(c.who != 0)
	w.homes[c.home].clients--
	w.home(id).clients++
	w.refresh(id)
	c.who, c.home, c.checkedIn = a.voucher, id, int32(epoch)
	w.meter.byRung[rung]++
	w.landed(rung)

	r := w.passes(c, w.reach(id))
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

// retry takes the next step after a wait. After an hour without success, not counting
// puzzles, the person tries less and less often.
func (w *world) retry(a *ask, wait time.Duration, step func(*ask)) {
	w.after(max(wait, (w.now-a.start-a.puzzle-time.Hour)/2), func() { step(a) })
}

// finish ends an ask, through relay r or, if that is 0, in failure.
func (w *world) finish(a *ask, r relayID) {
	w.clients[a.client].asking = false
	waited := math.Inf(1)
	if r != 0 {
		w.watchConnection(a.client, r, w.now-a.start)
		w.connect(a.client, r)
		waited = (w.now - a.start + w.trips(connectTrips)).Seconds()
	}
	w.meter.close(a, waited)
}

func (w *world) trips(n int) time.Duration {
	return time.Duration(n) * w.sc.Network.ClientRTT.Draw(w.rng)
}
