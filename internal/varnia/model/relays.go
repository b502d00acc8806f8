package model

import (
	"math"
	"time"

	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/seating"
)

// detection is how long a portal takes to notice, unasked, that a relay is silent.
const detection = 15 * time.Second

type relay struct {
	left      bool  // for good
	silences  int16 // outages in progress
	portal    int16
	hostile   bool
	fake      bool // hostile, and with no other address to go to
	flaps     bool
	behindNAT bool
	partTime  bool
	carried   bool // someone has connected through it
	known     bool
	blocked   bool
	withdrawn bool
	stable    bool // of the long-lived class
	site      int32
	leavers   int32 // honest people who paid to leave it
	address   address
	slot      int32         // in world.live
	seenUp    time.Duration // when a flapping relay was last looked at
	knockedTo time.Duration
	spentTo   time.Duration // when the month that the censor has used up ends
}

func (w *world) foundRelays() {
	w.relays = make([]relay, 1)
	for range w.sc.Population.Relays {
		w.addRelay(w.volunteer())
	}
	for range w.sc.HostileRelays() {
		w.addRelay(relay{hostile: true})
	}
}

// volunteer draws an honest relay.
func (w *world) volunteer() relay {
	return relay{
		flaps:  w.rng.Float64() < w.sc.Churn.Flapping,
		stable: w.sc.Churn.Lifetime == "two_class" && w.rng.Float64() < stableShare,

		behindNAT: w.chance(w.sc.Population.RelayNAT),
		partTime:  w.chance(w.sc.Churn.PartTime),
	}
}

const stableShare, stableFactor = 0.3, 20

func (w *world) addRelay(kind relay) relayID {
	id := relayID(len(w.relays))
	w.relays = append(w.relays, relay{
		hostile: kind.hostile, flaps: kind.flaps, stable: kind.stable, behindNAT: kind.behindNAT, partTime: kind.partTime && !kind.flaps,
		portal: w.servers.anyPortal(w.rng), site: w.site(), slot: int32(len(w.live)), seenUp: w.now,
	})
	w.relays[id].address = w.newAddress(id)
	w.live = append(w.live, id)
	if kind.hostile {
		return id
	}
	w.meter.honest++
	if kind.flaps {
		w.longOutages(id, 0)
	} else if kind.partTime {
		w.beginShifts(id)
	}
	if w.sc.Churn.Relays > 0 {
		w.after(w.lifetime(kind), func() {
			if !w.relays[id].left {
				w.replace(id)
			}
		})
	}
	return id
}

func (w *world) lifetime(r relay) time.Duration {
	mean := float64(day) / w.sc.Churn.Relays
	if w.sc.Churn.Lifetime == "two_class" {
		mean *= 1 - stableShare + stableShare/stableFactor
	}
	if r.stable {
		mean *= stableFactor
	}
	return w.exponential(mean)
}

// replace has a relay leave silently, and one of its kind enrol.
func (w *world) replace(id relayID) {
	w.leave(id, false)
	w.tell(w.addRelay(w.relays[id]), false)
}

func (w *world) leave(id relayID, withdrawn bool) {
	r := &w.relays[id]
	if r.left {
		return
	}
	last := w.live[len(w.live)-1]
	w.live[r.slot], w.relays[last].slot = last, r.slot
	w.live = w.live[:len(w.live)-1]
	r.left, r.withdrawn = true, withdrawn
	if !r.hostile {
		w.meter.honest--
	}
	if r.known {
		w.meter.known--
	}
	w.fellSilent(id)
}

// silence makes a relay unreachable for a while.
func (w *world) silence(id relayID, lasts time.Duration) {
	w.relays[id].silences++
	w.fellSilent(id)
	w.after(lasts, func() {
		r := &w.relays[id]
		r.silences, r.seenUp = r.silences-1, w.now
		if w.answers(id) {
			w.tell(id, false)
		}
	})
}

func (w *world) fellSilent(id relayID) {
	delay, asked := detection, false
	if r := &w.relays[id]; r.withdrawn || r.known && w.watchesClosely() {
		delay, asked = 0, true
	} else if r.behindNAT { // No sibling can look for it.
		delay = timing.Failover
	}
	w.after(delay, func() {
		if !w.answers(id) {
			w.tell(id, asked)
		}
	})
}

// tell has a relay's portal report the truth about it to the council.
func (w *world) tell(id relayID, asked bool) {
	r := &w.relays[id]
	switch c, shipped := w.dealer.(council); {
	case !w.servers.councilUp() || !w.servers.portalUp(r.portal):
		w.pending = append(w.pending, id)
		return
	case w.answers(id):
		w.dealer.alive(w.enrolment(id))
	case shipped && w.shutPorts && !r.left && w.now < r.knockedTo:
		c.registered(keyOf(id))
		_ = c.state.GiveUp(keyOf(id), keyOf(int(r.portal)))
	case shipped && !r.left && w.now < r.spentTo:
		_ = c.state.Spend(keyOf(id), keyOf(int(r.portal)))
	default:
		w.dealer.gone(w.enrolment(id), r.withdrawn, asked)
	}
	w.absorb()
}

func (w *world) enrolment(id relayID) seating.Relay {
	portal := int(w.relays[id].portal)
	return seating.Relay{
		Key: keyOf(id), Tags: w.relays[id].address.tags(portal), Carrier: w.carrierOf(id), PartTime: w.relays[id].partTime,
		Portal: keyOf(portal), Operator: keyOf(portal / portalsPerOperator),
	}
}

// answers reports whether a relay would pass its portal's probe.
func (w *world) answers(id relayID) bool {
	r := &w.relays[id]
	return !r.left && r.silences == 0 && w.servers.portalUp(r.portal)
}

// works reports whether an honest client can get through a relay.
func (w *world) works(id relayID) bool {
	r := &w.relays[id]
	return w.answers(id) && !r.blocked && !(r.hostile && w.awake())
}

// A month of flapping is hundreds of millions of outages, so only two kinds are
// played out: those that someone runs into, and some of those long enough to
// cause a refill unasked.

// look decides whether a flapping relay has gone down since it was last seen up.
func (w *world) look(id relayID) {
	r := &w.relays[id]
	if !r.flaps || !w.answers(id) {
		return
	}
	period := float64(w.sc.Churn.FlapPeriod.Duration)
	mixing := 4.5 / period // the rates of going down and of coming up, summed
	down := w.rng.Float64() < (1-math.Exp(-mixing*float64(w.now-r.seenUp)))/3
	if r.seenUp = w.now; down {
		w.silence(id, w.exponential(period/3))
	}
}

// longOutages plays the next long outage. Beyond a few in each probation, more
// would tell seating nothing new.
func (w *world) longOutages(id relayID, leastGap time.Duration) {
	period, long := float64(w.sc.Churn.FlapPeriod.Duration), detection+w.set.Grace
	w.after(leastGap+w.exponential(period*math.Exp(3*float64(long)/period)), func() {
		if !w.relays[id].left {
			lasts := long + w.exponential(period/3)
			w.silence(id, lasts)
			w.longOutages(id, lasts+w.set.Probation/2)
		}
	})
}

// site draws a hosting site or an ISP. Site 0 is the largest.
func (w *world) site() int32 {
	return int32(zipf(w.rng.Float64(), w.sc.Population.Sites, w.sc.Population.SiteSkew))
}

// zipf maps u, in [0, 1), to a rank below n, by the continuous form of Zipf's law.
func zipf(u float64, n int, exponent float64) int {
	var x float64
	switch top := float64(n + 1); exponent {
	case 0:
		x = 1 + u*float64(n)
	case 1:
		x = math.Pow(top, u)
	default:
		x = math.Pow(1+u*(math.Pow(top, 1-exponent)-1), 1/(1-exponent))
	}
	return min(n, max(1, int(x))) - 1
}
