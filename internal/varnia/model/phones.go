package model

import (
	"time"

	"example.com/hopscotch/internal/proto/tariff"
)

// What a client does with its processor while the app is open, and what becomes
// of one that stays closed.

// session is how long the app stays open after an ask, in puzzles: ten minutes.
const session = 20

// foundPlan gives a client the spares and the credit of one that has long been in use.
func (w *world) foundPlan(who identity) (p tariff.Plan) {
	p.Account = w.dealer.account(who)
	life := w.params.VoucherLife
	p.Spares[0] = life - w.rng.Uint32N(life/4)
	for rung := 1; rung <= tariff.Knob("CALMTOP", 1); rung++ {
		p.Spares[rung] = 1 + w.rng.Uint32N(life)
	}
	return p
}

// tend solves the puzzles that a connected client wants, as far as it may in one session.
func (w *world) tend(c *client) {
	epoch := uint32(w.epoch())
	if today := int16(w.now / day); c.day != today {
		c.day, c.spent = today, 0
	}
	allowed := int16(tariff.Allowance) - c.spent
	if c.plan.Bid(epoch) > 1 {
		allowed = session
	}
	for allowed > 0 && w.servers.councilUp() {
		effort, rung := c.plan.Puzzle(epoch)
		if effort == 0 {
			return
		}
		if c.work == 0 {
			c.begun = epoch
		}
		step := min(allowed, max(0, int16(effort)-c.work))
		allowed, c.spent, c.work = allowed-step, c.spent+step, c.work+step
		w.meter.puzzles += int(step)
		if c.work < int16(effort) {
			return
		}
		c.work = 0
		if rung >= 0 {
			c.plan.Spares[rung] = c.begun + w.params.VoucherLife
			continue
		}
		begun := max(c.begun, c.plan.Next)
		w.dealer.redeem(c.who, 0, begun, effort)
		c.plan.Pay(begun, effort)
		w.meter.payments++
	}
}

// lapse takes out of their homes the clients whose keys have run out. They keep
// the relay that they last used, for as long as it works.
func (w *world) lapse() {
	epoch, m := uint32(w.epoch()), &w.meter
	m.servedLapsed = 0
	for i := range w.clients {
		c := &w.clients[i]
		if c.plan.LastKeyed() >= epoch || c.left || c.asking {
			continue
		}
		if c.home != 0 {
			m.lapses++
			w.count(c, -1)
			c.home = 0
			w.count(c, 1)
		}
		m.servedLapsed += oneIf(c.away == 0 && c.last != 0 && w.works(c.last))
	}
}

// count adds n to the people in c's home, unless c is away.
func (w *world) count(c *client, n int32) {
	if c.away == 0 {
		w.home(c.home).clients += n
		w.meter.clients += int(n)
	}
}

// stayAway keeps the app closed at some clients for a while. They count for
// nothing meanwhile, and each one's first ask afterwards is timed.
func (w *world) stayAway(clients []int, lasts time.Duration) {
	for _, i := range clients {
		w.count(&w.clients[i], -1)
		w.clients[i].away++
	}
	w.after(lasts, func() {
		for _, i := range clients {
			if c := &w.clients[i]; c.away > 0 { // else it has left, and a newcomer has its place
				c.away--
				c.returning = true
				w.count(c, 1)
				w.refresh(c.home)
			}
		}
	})
}
