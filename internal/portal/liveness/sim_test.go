package liveness_test

import (
	"cmp"
	"container/heap"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/testbed/tier"
)

var seeds = flag.Uint64("seeds", 25, "how many seeds to simulate for each kind of fault")

const (
	ms = time.Millisecond
	s  = time.Second

	members, threshold = 7, 5
	step               = 50 * ms
	dialTimeout        = 4 * s
	never              = 1000 * time.Hour
	faultAt            = 5 * s
	longestIdle        = 25 * s // before an uplink is pinged
)

// A host is a relay or a council member, as the portal's network sees it.
type host struct {
	rtt  time.Duration
	loss float64 // each way
	dies time.Duration
	// cut says whether packets are dropped at a time, towards the host or from it.
	cut func(at time.Duration, towards bool) bool

	// The rest is for relays.
	flooded    bool // its port takes no connections
	uplink     int  // counts its uplinks, so that an old one's events are ignored
	attached   bool
	heard      time.Duration
	owed       time.Duration // since when a ping has been unanswered; never if none is
	complained time.Duration // when the first unanswered complaint came; zero if none
	urgent     time.Duration // until when
	lag        time.Duration
	listed     time.Duration // from when the portal knows that the council counts on it
	gone       time.Duration
	network    int // zero if it has one to itself
	// A hostile relay is always heard, and whatever befalls the others it answers
	// a fresh connection after exactly this long.
	hostile     bool
	answerAfter time.Duration
}

// prefix returns the network of the ith relay.
func (r *host) prefix(i int) netip.Prefix {
	n := cmp.Or(r.network, 2000+i)
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(n >> 8), byte(n)}), 16)
}

// A flaw is a mistake planted between the Detector and its world.
type flaw string

const (
	noCouncil     flaw = "the council is no control"
	noControls    flaw = "other relays are no control"
	noDial        flaw = "a quiet relay is not dialed"
	noUplink      flaw = "the uplink is no sign of life"
	noLag         flaw = "a relay's own lag is ignored"
	staleAnswers  flaw = "an answer counts for a later round"
	neverAnswered flaw = "controls' answers are dropped"
)

// A sim is one portal among its relays and the council, over an imitation of TCP.
type sim struct {
	*rand.Rand
	flaw     flaw
	now, end time.Duration
	events   events
	detector *liveness.Detector[int]
	round    uint64
	pings    int // that the Detector has asked for
	list     []liveness.Relay[int]

	relays, council []*host
	// The portal is frozen, or slow by a random time, while these say so.
	pausedUntil time.Duration
	swamp       func() time.Duration
}

var zero = time.Unix(1e9, 0)

type event struct {
	at time.Duration
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at < e[j].at }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (w *sim) at(t time.Duration, do func()) { heap.Push(&w.events, event{t, do}) }

func (w *sim) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.Int64N(int64(high-low)))
}

func newSim(seed uint64, f flaw) *sim {
	w := &sim{Rand: rand.New(rand.NewPCG(seed, 0)), flaw: f, swamp: func() time.Duration { return 0 }}
	w.detector = liveness.New[int](w.Rand)
	if f == farCouncil {
		w.detector.SetCouncilTrip(time.Hour)
	}
	newHost := func() *host {
		whole := func(time.Duration, bool) bool { return false }
		return &host{rtt: w.between(20*ms, 280*ms), dies: never, gone: never, owed: never, cut: whole}
	}
	for range members {
		w.council = append(w.council, newHost())
	}
	for range 20 + w.IntN(100) {
		r := newHost()
		w.relays = append(w.relays, r)
		w.at(w.between(0, 600*ms), func() { w.attach(r) })
		r.listed = 2 * s
	}
	return w
}

func (w *sim) dropped(h *host, at time.Duration, towards bool) bool {
	return at >= h.dies || h.cut(at, towards) || w.Float64() < h.loss
}

// send returns when a segment arrives, sent again ever more slowly while it is lost.
func (w *sim) send(h *host, at time.Duration, towards bool) time.Duration {
	for timeout := h.rtt + 200*ms; at < w.end; timeout *= 2 {
		if w.dropped(h, at, towards) {
			at += timeout
		} else if towards {
			return at + h.rtt/2
		} else {
			return at + h.rtt/2 + w.swamp()
		}
	}
	return never
}

func (w *sim) exchange(h *host, at time.Duration) time.Duration {
	return w.send(h, w.send(h, at, true), false)
}

// connect returns when a TCP handshake that begins now ends.
func (w *sim) connect(h *host) time.Duration {
	for _, retry := range []time.Duration{0, 1 * s, 3 * s} {
		if at := w.now + retry; !w.dropped(h, at, true) && !w.dropped(h, at+h.rtt/2, false) {
			return at + h.rtt + w.swamp()
		}
	}
	return never
}

// dial calls answered when a relay has proved its key on a fresh connection.
func (w *sim) dial(r *host, answered func()) {
	if r.hostile {
		w.at(w.now+r.answerAfter, answered)
		return
	}
	began, connected := w.now, w.connect(r)
	if r.flooded || connected > began+dialTimeout {
		return
	}
	w.at(connected, func() { w.noteLag(r, w.now-began) })
	if proved := w.exchange(r, connected); proved <= began+dialTimeout {
		w.at(proved, answered)
	}
}

// noteLag keeps the worst of the last few round trips, as an uplink does.
func (w *sim) noteLag(r *host, d time.Duration) { r.lag = max(min(d, s), r.lag*7/8) }

func (w *sim) lag(r *host) time.Duration {
	if w.flaw == noLag {
		return 0
	}
	return r.lag
}

func (w *sim) attach(r *host) {
	r.uplink++
	r.attached, r.heard, r.owed, r.lag = true, w.now, never, 0
	w.ping(r)
	// Uplinks are of all ages, so the first ping may come at any time.
	usual := w.between(8*s, 20*s)
	w.keepAlive(r, r.uplink, usual, w.between(0, usual))
}

// keepAlive pings a relay at its own pace, for as long as an uplink lasts.
func (w *sim) keepAlive(r *host, uplink int, usual, wait time.Duration) {
	w.at(w.now+wait, func() {
		if r.uplink == uplink {
			w.ping(r)
			w.keepAlive(r, uplink, usual, usual+w.between(0, usual/4))
		}
	})
}

// ping asks for a sign of life on a relay's uplink, unless one is owed already.
func (w *sim) ping(r *host) {
	if !r.attached || r.owed != never {
		return
	}
	sent, uplink := w.now, r.uplink
	r.owed = sent
	w.at(w.exchange(r, sent), func() {
		if r.uplink != uplink {
			return
		}
		w.noteLag(r, w.now-sent)
		if w.flaw != noUplink {
			r.heard, r.owed = w.now, never
		}
		if sent >= r.complained {
			r.urgent, r.complained = 0, 0
		} else {
			w.ping(r) // that one was sent too early to answer the complaint
		}
	})
}

// complain is a client's word that a relay is silent.
func (w *sim) complain(r *host) {
	r.urgent, r.complained = w.now+5*s, cmp.Or(r.complained, w.now)
	w.ping(r)
}

// complainAllAlong has each relay complained of every five seconds or so, since a
// hostile client can hurry the rule whenever it likes.
func (w *sim) complainAllAlong() {
	for _, r := range w.relays {
		for at := w.between(2*s, 12*s); at < w.end; at += w.between(0, 10*s) {
			w.at(at, func() { w.complain(r) })
		}
	}
}

// complainOfTheDead has a client complain of each of up to n relays as it dies.
func (w *sim) complainOfTheDead(n int) {
	for _, r := range w.relays {
		if r.dies != never && n > 0 {
			w.at(r.dies, func() { w.complain(r) })
			n--
		}
	}
}

// leave ends an uplink, as when the relay moves to a sibling unknown to this portal.
func (r *host) leave() {
	r.uplink++
	r.attached, r.heard, r.owed, r.lag = false, -never, -never, 0
}

func (w *sim) step() {
	w.at(w.now+step+w.swamp()/8, w.step)
	list := w.list[:0]
	for i, r := range w.relays {
		if r.hostile {
			r.heard = w.now
		}
		if r.listed <= w.now && r.gone == never {
			list = append(list, liveness.Relay[int]{
				Key: i, WidePrefix: r.prefix(i), Heard: zero.Add(r.heard), Lag: w.lag(r),
				Silence: max(0, w.now-max(r.owed, r.heard)), Urgent: w.now < r.urgent,
			})
		}
	}
	w.list = list
	needed := threshold
	if w.flaw == noCouncil {
		needed = 0
	}
	detector := w.detector
	do := detector.Step(zero.Add(w.now), list, needed)
	for _, i := range do.Gone {
		w.relays[i].gone = w.now
	}
	for _, i := range do.Ping {
		w.pings++
		w.ping(w.relays[i])
	}
	for _, i := range do.Suspects {
		if r := w.relays[i]; w.flaw != noDial {
			w.dial(r, func() { r.heard = w.now })
		}
	}
	if do.Round == 0 {
		return
	}
	w.round = do.Round
	round := func() uint64 {
		if w.flaw == staleAnswers {
			return w.round
		}
		return do.Round
	}
	for _, i := range do.Controls {
		switch w.flaw {
		case noControls:
			detector.ControlAnswered(do.Round, i)
		case neverAnswered:
		default:
			w.dial(w.relays[i], func() {
				w.relays[i].heard = w.now
				detector.ControlAnswered(round(), i)
			})
		}
	}
	if !do.Begins {
		return
	}
	for _, m := range w.council {
		w.at(w.exchange(m, w.now), func() { detector.MemberAnswered(round()) })
	}
}

func (w *sim) run() {
	w.at(0, w.step)
	for len(w.events) > 0 && w.events[0].at < w.end {
		e := heap.Pop(&w.events).(event)
		if e.at < w.pausedUntil { // all that waited happens at once, in any order
			w.at(w.pausedUntil+w.between(0, 20*ms), e.do)
			continue
		}
		w.now = e.at
		e.do()
	}
}

// some returns a random share of hosts.
func (w *sim) some(hosts []*host, share float64) []*host {
	hosts = slices.Clone(hosts)
	w.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts[:int(share*float64(len(hosts)))]
}

// partition cuts hosts off from the portal for a while, one way or both. Each
// of their sites is reached again up to spread later. Relays that are cut off
// may leave for a sibling.
func (w *sim) partition(hosts []*host, lasts, spread time.Duration) {
	way := w.IntN(3)
	for _, h := range hosts {
		until, other := faultAt+lasts+w.between(0, spread+1), h.cut
		h.cut = func(at time.Duration, towards bool) bool {
			return other(at, towards) || at >= faultAt && at < until && (way == 2 || towards == (way == 0))
		}
		if lasts > 2*s && w.IntN(2) == 0 {
			w.at(w.between(faultAt+1500*ms, until), h.leave)
		}
		// The others do not wait out TCP's backoff for long: they open a new uplink.
		w.at(until+w.between(300*ms, 6*s), func() {
			if h.attached && w.now < h.dies {
				w.attach(h)
			}
		})
	}
}

// kill ends a share of the relays at some time.
func (w *sim) kill(share float64, at time.Duration) {
	for _, r := range w.some(w.relays, share) {
		r.dies = at
	}
}

// A fault harms the portal or its links, and returns when all is well again.
// No relay dies of it.
type fault func(w *sim) time.Duration

var faults = map[string]fault{
	"none": func(*sim) time.Duration { return faultAt },
	"the portal is cut off": func(w *sim) time.Duration {
		lasts := w.between(100*ms, 90*s) >> w.IntN(6)
		w.partition(slices.Concat(w.relays, w.council), lasts, 0)
		return faultAt + lasts
	},
	"its site is cut off, with some relays and members": func(w *sim) time.Duration {
		lasts := w.between(s, 90*s) >> w.IntN(4)
		w.partition(slices.Concat(w.some(w.relays, 0.2+0.7*w.Float64()), w.some(w.council, 0.45+0.5*w.Float64())), lasts, 0)
		return faultAt + lasts
	},
	"routes come back one by one": func(w *sim) time.Duration {
		lasts := w.between(10*s, 60*s)
		w.partition(slices.Concat(w.some(w.relays, 0.7), w.some(w.council, 0.8)), lasts, 3*s)
		return faultAt + lasts + 3*s
	},
	"the ingress is cut off": func(w *sim) time.Duration {
		lasts := w.between(s, 120*s)
		w.partition(w.relays, lasts, 0)
		return faultAt + lasts
	},
	"the ingress is cut off from all but a neighbour": func(w *sim) time.Duration {
		lasts := w.between(s, 55*s)
		w.partition(w.relays[1:], lasts, 0)
		return faultAt + lasts
	},
	"no new connection can be made, while some relays move": func(w *sim) time.Duration {
		over := faultAt + w.between(s, 40*s)
		for _, r := range w.relays {
			w.at(faultAt, func() { r.flooded = true })
			w.at(over, func() { r.flooded = false })
		}
		for _, r := range w.some(w.relays, 0.3) {
			w.at(w.between(faultAt, over), r.leave)
		}
		return over
	},
	"some relays' ports are flooded": func(w *sim) time.Duration {
		for _, r := range w.some(w.relays, 0.1) {
			r.flooded = true
		}
		return faultAt
	},
	"the portal pauses again and again": func(w *sim) time.Duration {
		at := faultAt
		for range 8 {
			lasts := w.between(100*ms, 20*s) >> w.IntN(5)
			w.at(at, func() { w.pausedUntil = w.now + lasts })
			w.at(at+1, w.relays[w.IntN(len(w.relays))].leave)
			at += lasts + w.between(30*ms, 1500*ms)
		}
		return at
	},
	// The Detector keeps nothing, so a disk matters only for when the portal has
	// its list of relays: at once, or bit by bit from the council.
	"the portal restarts on an old or an empty disk": func(w *sim) time.Duration {
		w.at(faultAt, func() {
			w.detector = liveness.New[int](w.Rand)
			for _, r := range w.relays {
				r.leave()
				r.listed = w.now + w.between(1, 2*s)*time.Duration(w.IntN(2))
				if w.IntN(4) > 0 {
					w.at(w.now+w.between(100*ms, 6*s), func() { w.attach(r) })
				}
			}
		})
		return faultAt + 6*s
	},
	"the portal's link is slow and lossy": func(w *sim) time.Duration {
		w.degrade(slices.Concat(w.relays, w.council), w.between(0, 800*ms), 0.1*w.Float64())
		return faultAt + 30*s
	},
	"the portal's link fills and queues, while some relays move": func(w *sim) time.Duration {
		w.degrade(slices.Concat(w.relays, w.council), w.between(300*ms, 2*s), 0)
		for _, r := range w.some(w.relays, 0.3) {
			w.at(w.between(faultAt, faultAt+30*s), r.leave)
		}
		return faultAt + 30*s
	},
	"some relays' links are slow and lossy": func(w *sim) time.Duration {
		w.degrade(w.some(w.relays, 0.3), w.between(0, 800*ms), 0.05*w.Float64())
		return faultAt + 30*s
	},
	"a few relays' links are slow and lossy, and all else is near": func(w *sim) time.Duration {
		for _, h := range slices.Concat(w.relays, w.council) {
			h.rtt /= 4
		}
		w.degrade(w.some(w.relays, 0.2), w.between(400*ms, 800*ms), 0.05)
		return faultAt + 30*s
	},
	"the portal is swamped": func(w *sim) time.Duration {
		mean := float64(w.between(100*ms, 3*s))
		w.swamp = func() time.Duration {
			if w.now < faultAt || w.now > faultAt+30*s {
				return 0
			}
			return time.Duration(w.ExpFloat64() * mean)
		}
		return faultAt + 30*s
	},
}

// degrade adds delay and loss to some links for 30 seconds.
func (w *sim) degrade(hosts []*host, delay time.Duration, loss float64) {
	for _, h := range hosts {
		w.at(faultAt, func() { h.rtt, h.loss = h.rtt+delay, loss })
		w.at(faultAt+30*s, func() { h.rtt, h.loss = h.rtt-delay, 0 })
	}
}

// simulate runs one fault, kills a few relays during it and a few long after,
// and returns the first invariant that was broken.
func simulate(f fault, seed uint64, planted flaw) error {
	return cmp.Or(simulateOnce(f, seed, planted, true), simulateOnce(f, seed, planted, false))
}

func simulateOnce(f fault, seed uint64, planted flaw, complaints bool) error {
	w := newSim(seed, planted)
	over := f(w)
	w.kill(0.05, w.between(faultAt, over+1))
	w.end = over + 20*s
	if complaints {
		w.complainAllAlong()
	} else {
		w.end += longestIdle
	}
	w.run()
	for i, r := range w.relays {
		switch {
		case r.gone < r.dies:
			return fmt.Errorf("relay %d was well, and was found gone at %v; the fault ended at %v", i, r.gone, over)
		case r.dies != never && r.gone == never:
			return fmt.Errorf("relay %d died at %v, and was never found gone", i, r.dies)
		}
	}
	return nil
}

func TestNoFaultOfThePortalCostsARelay(t *testing.T) {
	tier.Slow(t)
	for name, f := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				if err := simulate(f, seed, ""); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

func TestDieOffsAreFoundPromptly(t *testing.T) {
	for _, c := range []struct {
		share float64
		limit time.Duration
	}{
		{0.05, 4 * s}, {0.2, 4 * s}, {0.5, 4 * s}, {0.8, 4 * s},
		{0.95, 80 * s}, // it looks like the portal's own trouble, for a minute
	} {
		var took []time.Duration
		for seed := range *seeds {
			w := newSim(seed, "")
			w.end = faultAt + c.limit
			w.kill(c.share, faultAt)
			w.complainOfTheDead(len(w.relays))
			w.run()
			for i, r := range w.relays {
				if dead := r.dies != never; dead != (r.gone != never) {
					t.Fatalf("%v die, seed %d: relay %d died at %v, and was found gone at %v", c.share, seed, i, r.dies, r.gone)
				} else if dead {
					took = append(took, r.gone-r.dies)
				}
			}
		}
		slices.Sort(took)
		t.Logf("%v die: median %v, worst %v", c.share, took[len(took)/2].Round(ms), took[len(took)-1].Round(ms))
	}
}

// Nobody complains of the others, and with no complaint at all a portal of this
// size pings one of the dead within a second or so.
func TestOneDeathLeadsToTheRestOfADieOff(t *testing.T) {
	for _, c := range []struct {
		share      float64
		complaints int
		limit      time.Duration
	}{
		{0.2, 1, 5 * s}, {0.5, 1, 5 * s}, {0.2, 0, 6 * s}, {0.01, 0, longestIdle + 4*s},
	} {
		var last []time.Duration
		for seed := range *seeds {
			w := newSim(seed, "")
			gang{honest: 500}.populate(w)
			for _, r := range w.relays {
				r.rtt = 40 * ms
			}
			w.end = faultAt + c.limit
			w.kill(c.share, faultAt)
			w.complainOfTheDead(c.complaints)
			w.run()
			var took time.Duration
			for i, r := range w.relays {
				if dead := r.dies != never; dead != (r.gone != never) {
					t.Fatalf("%+v, seed %d: relay %d died at %v, and was found gone at %v", c, seed, i, r.dies, r.gone)
				} else if dead {
					took = max(took, r.gone-r.dies)
				}
			}
			last = append(last, took)
		}
		slices.Sort(last)
		t.Logf("%v die, %d complaints: the last is found after a median of %v, at worst %v", c.share, c.complaints, last[len(last)/2], last[len(last)-1])
	}
}

func TestHostileRelaysCannotBringBackAHeartbeat(t *testing.T) {
	w := newSim(1, "")
	w.end = 100 * s
	for _, r := range w.relays[:10] {
		for at := w.between(2*s, 3*s); at < w.end; at += s {
			w.at(at, r.leave)
			w.at(at+800*ms, func() { w.attach(r) })
		}
	}
	w.run()
	if each := w.pings / len(w.relays); each == 0 || each > 12 {
		t.Errorf("each relay was pinged %d times in %v", each, w.end)
	}
}

// Nothing tells the death of all from a cut at the ingress, until one relay arrives.
func TestTheDeathOfAllIsFoundWhenAnotherRelayArrives(t *testing.T) {
	const arrives = 100 * s
	for seed := range *seeds {
		w := newSim(seed, "")
		w.end = arrives + 20*s
		dead := w.relays
		w.kill(1, faultAt)
		fresh := *dead[0]
		fresh.dies, fresh.listed = never, arrives
		w.relays = append(w.relays, &fresh)
		w.at(arrives, func() { w.attach(&fresh) })
		w.run()
		for i, r := range dead {
			if r.gone < arrives || r.gone == never {
				t.Fatalf("seed %d: relay %d was found gone at %v", seed, i, r.gone)
			}
		}
	}
}

func TestPlantedFlawsAreCaught(t *testing.T) {
	tier.Slow(t)
	caught := func(planted flaw) string {
		for seed := range uint64(200) {
			for _, name := range slices.Sorted(maps.Keys(faults)) {
				if err := simulate(faults[name], seed, planted); err != nil {
					return fmt.Sprintf("%s, seed %d: %v", name, seed, err)
				}
			}
		}
		return ""
	}
	for _, planted := range []flaw{noCouncil, noControls, noDial, noUplink, noLag, staleAnswers, neverAnswered} {
		t.Run(string(planted), func(t *testing.T) {
			t.Parallel()
			if by := caught(planted); by == "" {
				t.Error("no simulation noticed")
			} else {
				t.Log(by)
			}
		})
	}
}
