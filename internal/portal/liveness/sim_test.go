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
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

var seedCount = flag.Uint64("seeds", 0, "how many seeds to simulate for each kind of fault")

func seeds() uint64 { return cmp.Or(*seedCount, tier.Pick[uint64](2, 25)) }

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
	key      record.Key
	flooded  bool // its port takes no connections
	refuses  bool // or refuses them, even when it is dead
	overUDP  bool // so a refusal is heeded only once it has had time to answer
	uplink   int  // counts its uplinks, so that an old one's events are ignored
	attached bool
	pong     time.Duration // when the last ping is answered
	listed   time.Duration // from when the portal knows that the council counts on it
	reserve  bool          // it has no home
	pings    int           // that the Machine has asked for, but not of controls
	gone     time.Duration
	verdict  liveness.State
	facts    []fact.Claim
	network  int // zero if it has one to itself
	// Whatever befalls the others, a hostile relay answers a ping or
	// a fresh connection after exactly this long.
	hostile     bool
	answerAfter time.Duration
}

// prefix returns the network of the ith relay.
func (r *host) prefix(i int) netip.Prefix {
	n := cmp.Or(r.network, 2000+i)
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(n >> 8), byte(n)}), 16)
}

// A flaw is a mistake planted between the Machine and its world.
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
	machine  *liveness.Machine
	dials    int
	latest   map[liveness.Kind]liveness.Question // of a round
	// sibling says what a sibling makes of a relay. It is nil if the portal has none.
	sibling     func(*host) liveness.Outcome
	ingressShut bool
	easy        bool // clients say when they need a fact, and do not ask for every beat
	crowded     bool
	lost        time.Duration // in each tick, by its meter
	cores       float64       // that the portal gets; 2 if zero
	log         func(liveness.Action)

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
	w.easy = seed%2 == 0
	w.machine, w.latest = liveness.New(w.Rand), map[liveness.Kind]liveness.Question{}
	// This one misses every silent relay, so the portal's own controls must keep it from a mistake.
	w.sibling = func(r *host) liveness.Outcome {
		if !r.attached && w.machine.State(r.key) == liveness.Unattached {
			return liveness.Elsewhere
		}
		return liveness.Unchecked
	}
	newHost := func() *host {
		whole := func(time.Duration, bool) bool { return false }
		return &host{rtt: w.between(20*ms, 280*ms), dies: never, gone: never, cut: whole}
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

// soundSibling has relays of its own, and a path to every relay.
func (w *sim) soundSibling(r *host) liveness.Outcome {
	if w.now < r.dies && !r.flooded && !r.refuses {
		return liveness.Passed
	}
	return liveness.Failed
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

// dial answers a handshake on a fresh connection, or a probe.
func (w *sim) dial(r *host, limit time.Duration, answer func(time.Duration, liveness.Outcome)) {
	began := w.now
	if r.hostile {
		answer(began+r.answerAfter, liveness.Passed)
		return
	}
	if r.refuses && r.overUDP {
		answer(began+max(600*ms, limit-dialTimeout), liveness.Refused)
		return
	}
	if r.refuses {
		answer(began+r.rtt, liveness.Refused)
		return
	}
	if connected := w.connect(r); !r.flooded && connected <= began+limit {
		if w.flaw != noLag {
			w.at(connected, func() { w.step(liveness.Trip{Relay: r.key, Took: w.now - began}) })
		}
		if proved := w.exchange(r, connected); proved <= began+limit {
			answer(proved, liveness.Passed)
			return
		}
	}
	answer(began+limit, liveness.Failed)
}

func (w *sim) attach(r *host) {
	if r.key == (record.Key{}) { // It has been left out of the simulation.
		return
	}
	r.uplink++
	r.attached, r.pong = true, 0
	w.step(liveness.Attached{Relay: r.key})
	// Uplinks are of all ages, so the first ping may come at any time.
	usual := w.between(8*s, 20*s)
	w.keepAlive(r, r.uplink, usual, w.between(0, usual))
}

// keepAlive pings a relay at its own pace, for as long as an uplink lasts.
func (w *sim) keepAlive(r *host, uplink int, usual, wait time.Duration) {
	w.at(w.now+wait, func() {
		if r.uplink == uplink {
			sent := w.now
			if noticed := sent + w.between(0, 500*ms); w.ping(r) > noticed {
				w.at(noticed, func() {
					if r.uplink == uplink && r.pong > w.now {
						r.pings-- // The Machine only waits for this one.
						w.step(liveness.Owes{Relay: r.key, Since: zero.Add(sent)})
					}
				})
			}
			w.keepAlive(r, uplink, usual, usual+w.between(0, usual/4))
		}
	})
}

// ping returns when a relay's uplink is next heard. Only one ping is outstanding at a time.
func (w *sim) ping(r *host) time.Duration {
	if r.hostile {
		return w.now + r.answerAfter
	}
	if r.pong <= w.now {
		r.pong = w.exchange(r, w.now)
	}
	return r.pong
}

// complain is a client's word that a relay is silent.
func (w *sim) complain(r *host) {
	if w.easy {
		w.need(r, w.now+w.between(0, 5*s))
		return
	}
	w.step(liveness.Asked{Relay: r.key})
}

// need is a client's word that it waits for a handshake after some time.
func (w *sim) need(r *host, after time.Duration) {
	w.step(liveness.Asked{Relay: r.key, Need: zero.Add(after)})
}

// keepAsking has a client ask about a relay every second, from some time on.
func (w *sim) keepAsking(r *host, from time.Duration) {
	w.at(from, func() {
		w.complain(r)
		w.keepAsking(r, w.now+s)
	})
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
func (w *sim) leave(r *host) func() {
	return func() {
		r.uplink++
		r.attached = false
		w.step(liveness.Detached{Relay: r.key})
	}
}

func (w *sim) tick() {
	w.at(w.now+step+w.swamp()/8, w.tick)
	w.step(liveness.Tick{Lone: w.sibling == nil, Crowded: w.crowded, Lost: w.lost, Worked: time.Duration(cmp.Or(w.cores, 2) * float64(step))})
}

// list tells the Machine, when that is due, that the council counts on it for the ith relay.
func (w *sim) list(i int) {
	r := w.relays[i]
	w.at(max(r.listed, w.now), func() {
		w.step(liveness.Listed{Relay: r.key, Here: r.gone == never, Seated: !r.reserve, WidePrefix: r.prefix(i)})
	})
}

func keyOf(i int) record.Key { return record.Key{1, byte(i >> 8), byte(i)} }

func (w *sim) relay(key record.Key) *host { return w.relays[int(key[1])<<8|int(key[2])] }

func (w *sim) step(e liveness.Event) {
	for _, action := range w.machine.Step(zero.Add(w.now), e) {
		if w.log != nil {
			w.log(action)
		}
		switch a := action.(type) {
		case liveness.Question:
			w.put(a)
		case liveness.Fact:
			if r := w.relay(a.Relay); r.facts != nil {
				r.facts = append(r.facts, a.Claim)
			}
		case liveness.Change:
			if r := w.relay(a.Relay); r.gone == never && (a.To.Lost() || a.To == liveness.Closed && a.From == liveness.Serving) {
				r.gone, r.verdict = w.now, a.To
				w.at(w.now+200*ms, func() { w.step(liveness.Listed{Relay: r.key}) })
			}
		}
	}
}

func (w *sim) put(q liveness.Question) {
	machine, r := w.machine, w.relay(q.Relay)
	ofARound := liveness.OfARound(q)
	if ofARound {
		w.latest[q.Kind] = q
	}
	uplink := r.uplink
	answer := func(at time.Duration, o liveness.Outcome) {
		if at >= w.end {
			return
		}
		w.at(at, func() {
			if relay := q.Relay; ofARound && w.flaw == staleAnswers {
				q = w.latest[q.Kind]
				q.Relay = relay
			}
			if w.machine == machine && (q.Kind != liveness.Ping || r.uplink == uplink) {
				w.step(liveness.Answer{Question: q, Outcome: o})
			}
		})
	}
	switch {
	case q.Kind == liveness.Ping:
		if !ofARound {
			r.pings++
		}
		if w.flaw != noUplink && r.attached {
			answer(w.ping(r), liveness.Passed)
		}
	case q.Kind == liveness.PingCouncil && w.flaw == noCouncil, q.Kind == liveness.Dial && ofARound && w.flaw == noControls:
		answer(w.now, liveness.Passed)
	case q.Kind == liveness.PingCouncil:
		var answers []time.Duration
		for _, m := range w.council {
			answers = append(answers, w.exchange(m, w.now))
		}
		if slices.Sort(answers); answers[threshold-1] < w.now+15*s {
			answer(answers[threshold-1], liveness.Passed)
		}
	case q.Kind == liveness.Look:
		w.at(w.now+q.Wait, func() { answer(w.now+40*ms+w.swamp(), w.sibling(r)) })
	case q.Kind == liveness.Knock:
		if !w.ingressShut {
			answer(w.now+100*ms, liveness.Passed)
		}
	case q.Kind == liveness.Probe && !r.attached:
		answer(w.now+r.rtt, liveness.Failed)
	case q.Kind == liveness.Probe:
		w.dial(r, dialTimeout, func(at time.Duration, o liveness.Outcome) { answer(at, min(o, liveness.Failed)) })
	case w.flaw == noDial && !ofARound, w.flaw == neverAnswered && ofARound:
	default:
		w.dials++
		w.dial(r, dialTimeout+q.Wait, answer)
	}
}

func (w *sim) run() {
	for i, r := range w.relays {
		if r.key = keyOf(i); r.hostile {
			w.at(0, func() { w.attach(r) })
		}
		w.list(i)
	}
	w.at(0, w.tick)
	w.runUntil(w.end)
}

func (w *sim) runUntil(end time.Duration) {
	for len(w.events) > 0 && w.events[0].at < end {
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
			w.at(w.between(faultAt+1500*ms, until), w.leave(h))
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
			w.at(w.between(faultAt, over), w.leave(r))
		}
		return over
	},
	"some relays' ports are flooded": func(w *sim) time.Duration {
		for _, r := range w.some(w.relays, 0.1) {
			r.flooded = true
			w.at(faultAt+15*s, func() { r.flooded = false })
		}
		return faultAt + 15*s
	},
	"the portal pauses again and again": func(w *sim) time.Duration {
		at := faultAt
		for range 8 {
			lasts := w.between(100*ms, 20*s) >> w.IntN(5)
			w.at(at, func() { w.pausedUntil = w.now + lasts })
			w.at(at+1, w.leave(w.relays[w.IntN(len(w.relays))]))
			at += lasts + w.between(30*ms, 1500*ms)
		}
		return at
	},
	// The Machine keeps nothing, so a disk matters only for when the portal has
	// its list of relays: at once, or bit by bit from the council.
	"the portal restarts on an old or an empty disk": func(w *sim) time.Duration {
		w.at(faultAt, func() {
			w.machine = liveness.New(w.Rand)
			for i, r := range w.relays {
				w.leave(r)()
				r.listed = w.now + w.between(1, 2*s)*time.Duration(w.IntN(2))
				w.list(i)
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
			w.at(w.between(faultAt, faultAt+30*s), w.leave(r))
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
	"a few relays' links are slow, and lose their uplinks": func(w *sim) time.Duration {
		for _, h := range slices.Concat(w.relays, w.council) {
			h.rtt /= 4
		}
		slow := w.some(w.relays, 0.2)
		w.degrade(slow, w.between(400*ms, 800*ms), 0)
		for _, r := range slow {
			w.at(w.between(faultAt, faultAt+30*s), w.leave(r))
		}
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
			return fmt.Errorf("relay %d was well, and was found %v at %v; the fault ended at %v", i, r.verdict, r.gone, over)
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
			for seed := range seeds() {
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
		{0.05, 7 * s}, {0.2, 7 * s}, {0.5, 7 * s}, {0.8, 7 * s},
		{0.95, 40 * s}, // it looks like the portal's own trouble, until the relays have had time to fail over
	} {
		var took []time.Duration
		for seed := range seeds() {
			w := newSim(seed, "")
			w.end, w.sibling = faultAt+c.limit, w.soundSibling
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
		{0.2, 1, 8 * s}, {0.5, 1, 8 * s}, {0.2, 0, 9 * s}, {0.01, 0, longestIdle + 4*s},
	} {
		var last []time.Duration
		for seed := range seeds() {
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
			w.at(at, w.leave(r))
			w.at(at+800*ms, func() { w.attach(r) })
		}
	}
	w.run()
	pings := 0
	for _, r := range w.relays[10:] {
		pings += r.pings
	}
	if each := pings / len(w.relays); each == 0 || each > 12 {
		t.Errorf("each relay was pinged %d times in %v", each, w.end)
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
	for _, planted := range []flaw{noCouncil, noControls, noDial, noUplink, noLag, neverAnswered} {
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
