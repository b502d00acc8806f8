package client_test

// The servers of a world. Their decisions are the shipped ones: each portal runs package
// liveness, and the council runs packages seating, moves and member. Only the wiring is imitated.

import (
	"net/netip"
	"slices"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/ask/member"
	"example.com/hopscotch/internal/carrier/kinds"
	ledger "example.com/hopscotch/internal/council/moves"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/seating"
)

// What a relay does. The first group serve their portals well, whatever they do to the client.
const (
	works    = "works"
	blocked  = "blocked"
	swallows = "swallows" // proves its key, and forwards nothing
	empty    = "empty"    // passes handshakes, and nothing more
	freezes  = "freezes"  // passes 7 KB of each connection
	fickle   = "fickle"   // stalls, recovers, passes 3 KB and stalls again
	capped   = "capped"   // says that it is full, and tells its portal
	feigns   = "feigns"   // says so, unknown to its portal
	unseated = "unseated" // has its portal say that it is not in service
	sealed   = "sealed"   // its registration does not open

	dead         = "dead"
	away         = "away"         // silent to everyone, for a while
	refuses      = "refuses"      // resets connections, as while it restarts
	shut         = "shut"         // its port is silent, and its uplink works
	full         = "full"         // its portal knows that it turns people away
	crowded      = "crowded"      // or keeps them waiting, so that it seems to swallow
	unregistered = "unregistered" // no client can find it
)

// What the council does.
const (
	honest = "honest"
	down   = "down"
	mute   = "mute"   // its answers are lost
	lying  = "lying"  // a held question may be answered early, and any other with a fact of any age
	forgot = "forgot" // the client's identity, as after a restore
)

// What a portal does, unless it works.
const (
	stalled  = "stalled"  // its process stands still
	unheard  = "unheard"  // it is cut off from the council
	cutOff   = "cut-off"  // from its relays too
	deaf     = "deaf"     // only from those
	diskless = "diskless" // it cannot save grants, so no successor can register
)

const (
	serverTrip = 40 * time.Millisecond  // between any two servers, relays included
	blockTime  = 300 * time.Millisecond // for the council to agree
)

var network = recordtest.New(recordtest.Roster(1, epoch)).Network

type relay struct {
	saved.Relay
	name, state string // it has a name once it is in the client's home
	portal      *portal
	number      int
	seated      time.Time
	wakes       time.Time          // until then its process stands still, and its kernel keeps what comes
	further     time.Duration      // from the client than its gateways are, there and back
	pinged      *liveness.Question // that it has yet to answer
	unlisted    bool               // the council does not take it back
	cuts        int                // connections that stalled after delivering something

	// These are at the council.
	facts    []fact.Claim // the newest last
	factAt   time.Time
	passedOn time.Time
}

type portal struct {
	key      record.Key
	state    string
	machine  *liveness.Machine
	backlog  []liveness.Event // while it is stalled
	reported time.Time
	lost     time.Duration // by its monotonic clock, while its virtual machine was paused
}

// found starts two portals of one operator, their relays, and a council that has seated the client.
func (w *world) found() {
	var listed []seating.Relay
	for i := range 2 {
		w.portals = append(w.portals, &portal{key: record.Key{2, byte(i)}, state: works, machine: liveness.New(w.random), reported: w.now})
	}
	for i := range 40 {
		r := &relay{state: works, portal: w.portals[i%2], number: i}
		r.Key, r.Contact.Carrier = record.Key{1, byte(i)}, uint8(kinds.TCP)
		w.all = append(w.all, r)
		listed = append(listed, seating.Relay{Key: r.Key, Tags: seating.Tags{Address: r.Key, Prefix: r.Key, WidePrefix: r.Key}, Portal: r.portal.key, Carrier: 1})
	}
	people := make([]seating.Key, 200)
	for i := range people {
		people[i] = seating.Key{3, byte(i)}
	}
	w.identity = people[0]
	w.seating, _ = seating.Found(seating.Defaults(w.now.UnixMilli(), 6*time.Hour, 12), w.now.UnixMilli(), [32]byte{byte(w.random.Uint32())}, listed, people)
	for _, r := range w.all {
		w.observe(r.portal, liveness.Attached{Relay: r.Key})
		w.list(r)
	}
	w.every(liveness.TickEvery, w.tick)
	w.every(time.Second, func() { w.commit(w.report) })
}

func (w *world) relay(key record.Key) *relay { return w.all[key[1]] }

// inService returns the relay of the client's home, or nil. One that is new gets a name, and its part in the story.
func (w *world) inService() *relay {
	h := ledger.Of(w.seating, w.identity)
	if h.Relay == (record.Key{}) {
		return nil
	}
	r := w.relay(h.Relay)
	if r.name == "" {
		r.name, w.relays = string(rune('A'+len(w.relays))), append(w.relays, r)
		if len(w.fresh) > 0 {
			w.set(r, w.fresh[0])
			w.fresh = w.fresh[1:]
		}
	}
	return r
}

func (w *world) set(r *relay, state string) {
	was := r.state
	r.unlisted = r.unlisted && state == was
	switch r.state = state; {
	case state == refuses:
		w.observe(r.portal, liveness.Detached{Relay: r.Key})
	case was == refuses, r.reachable() && r.portal.machine.State(r.Key).Lost():
		w.observe(r.portal, liveness.Attached{Relay: r.Key})
	case r.reachable() && r.pinged != nil:
		w.put(r.portal, *r.pinged)
		r.pinged = nil
	}
	w.noteRegistration(r)
}

func (r *relay) reachable() bool {
	return r.state != dead && r.state != away && r.state != refuses && r.portal.reachesRelays()
}

func (p *portal) reachesRelays() bool { return p.state != cutOff && p.state != deaf }

func (w *world) setPortal(p *portal, state string) {
	was, backlog := p.state, p.backlog
	p.state, p.backlog = state, nil
	for _, e := range backlog {
		w.observe(p, e)
	}
	for _, r := range w.all {
		if r.portal == p && (was == cutOff || was == deaf || was == diskless) {
			w.set(r, r.state)
		}
	}
}

func (w *world) entry(r *relay) liveness.Entry {
	switch {
	case r.state == unregistered:
		return liveness.Missing
	case r.portal.state == diskless && r.seated.After(epoch):
		return liveness.Withheld
	}
	return liveness.Registered
}

func (w *world) noteRegistration(r *relay) {
	w.observe(r.portal, liveness.Registration{Relay: r.Key, Entry: w.entry(r)})
}

// registered returns what a client can find of a relay, which may be nil.
func (w *world) registered(r *relay) []saved.Relay {
	if r == nil || r.state == sealed || w.entry(r) != liveness.Registered {
		return nil
	}
	return []saved.Relay{r.Relay}
}

// list tells a relay's portal what the ledger says of it.
func (w *world) list(r *relay) {
	s, _ := w.seating.Relay(r.Key)
	if s.State == seating.Serving && r.seated.IsZero() {
		r.seated = w.now
	}
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(r.number)}), 16)
	w.observe(r.portal, liveness.Listed{Relay: r.Key, Here: s.State != seating.Gone, Seated: s.State == seating.Serving, WidePrefix: prefix})
	w.noteRegistration(r)
}

func (w *world) hears(p *portal) bool {
	return w.council != down && (p.state == works || p.state == diskless || p.state == deaf)
}

func (w *world) tick() {
	for _, p := range w.portals {
		if p.state != stalled {
			w.observe(p, liveness.Tick{})
		}
		if w.hears(p) && !p.machine.Stalled() || w.council == down { // Members that have just started call nobody silent.
			p.reported = w.now
		}
	}
}

// report is what members and portals tell the ledger every second.
func (w *world) report() {
	silent := map[seating.Key]bool{}
	for _, p := range w.portals {
		if w.now.Sub(p.reported) >= 3*time.Second {
			silent[p.key] = true
		} else {
			w.seating.Heard(p.key)
		}
	}
	w.seating.SetSilent(silent)
	for _, r := range w.all {
		if s, _ := w.seating.Relay(r.Key); s.State == seating.Gone && !r.unlisted && w.hears(r.portal) && r.portal.machine.State(r.Key) == liveness.Serving {
			w.seating.Enrol(s.Relay)
		}
	}
}

// commit applies a change in a later block, unless the council is down by then.
func (w *world) commit(change func()) {
	w.after(blockTime+2*w.councilDelay, func() {
		if w.council == down {
			return
		}
		w.seating.Advance(w.now.UnixMilli(), [32]byte{byte(w.random.Uint32())})
		change()
		for _, key := range w.seating.Changed() {
			w.list(w.relay(key))
		}
		w.release()
	})
}

// observe steps a portal's machine.
func (w *world) observe(p *portal, e liveness.Event) {
	if p.state == stalled {
		p.backlog = append(p.backlog, e)
		return
	}
	for _, action := range slices.Clone(p.machine.Step(w.now.Add(-p.lost), e)) {
		switch a := action.(type) {
		case liveness.Question:
			w.put(p, a)
		case liveness.Fact:
			claim := p.machine.Date(w.now.Add(-p.lost), timebound.Span{Earliest: w.now.Add(-serverTrip / 2), Latest: w.now.Add(serverTrip / 2)}, a)[0]
			if r := w.relay(a.Relay); w.hears(p) && w.random.Float64() >= w.reportLoss {
				w.after(serverTrip/2+w.councilDelay, func() {
					r.facts, r.factAt = append(r.facts, claim), w.now
					w.release()
				})
			}
		case liveness.Change:
			if w.hears(p) && a.To == liveness.GivenUp {
				w.commit(func() { w.seating.GiveUp(a.Relay, p.key) })
			} else if w.hears(p) && a.To.Lost() {
				w.commit(func() { w.seating.Gone(a.Relay, p.key, p.machine.Watched(a.Relay)) })
			}
		}
	}
}

// put answers a portal's question, if it has an answer.
func (w *world) put(p *portal, q liveness.Question) {
	answer := func(after time.Duration, o liveness.Outcome) {
		if q.Kind != liveness.PingCouncil && q.Kind != liveness.Knock {
			after += max(w.relay(q.Relay).wakes.Sub(w.now), 0)
		}
		w.after(after, func() {
			if r := w.relay(q.Relay); r.portal == p && (r.state == full || r.state == capped || r.state == crowded) {
				w.observe(p, liveness.TurnedAway{Relay: r.Key, At: w.now})
			}
			w.observe(p, liveness.Answer{Question: q, Outcome: o})
		})
	}
	r := w.relay(q.Relay)
	portOpen := r.state != dead && r.state != away && r.state != refuses && r.state != shut
	trustsItself := w.flaw == portalTrustsItself && r.name == ""
	switch {
	case q.Kind == liveness.PingCouncil && (w.hears(p) || w.flaw == portalTrustsItself):
		answer(serverTrip+w.councilDelay, liveness.Passed)
	case q.Kind == liveness.Knock && p.reachesRelays(), q.Kind == liveness.Ping && (r.reachable() || trustsItself):
		answer(serverTrip, liveness.Passed)
	case q.Kind == liveness.Ping:
		r.pinged = &q
	case q.Kind == liveness.Look && w.flaw == portalTrustsItself:
		answer(q.Wait, liveness.Failed)
	case q.Kind == liveness.Look:
		sibling := w.portals[1-r.number%2]
		w.observe(sibling, liveness.Onlooking{})
		w.after(q.Wait, func() {
			switch {
			case sibling.state == stalled || sibling.state == cutOff || p.state == cutOff:
			case portOpen && sibling.reachesRelays():
				answer(serverTrip, liveness.Passed)
			default:
				answer(serverTrip, sibling.machine.Testify(w.now, q.At, 0))
			}
		})
	case q.Kind != liveness.Dial && q.Kind != liveness.Probe:
	case q.Kind == liveness.Dial && r.name != "" && w.random.Float64() < w.portLoss:
	case portOpen && p.reachesRelays() || trustsItself:
		answer(2*serverTrip, liveness.Passed)
	case r.state == refuses && p.reachesRelays() && q.Kind == liveness.Dial:
		answer(serverTrip, liveness.Refused)
	default:
		answer(liveness.DialTimeout, liveness.Failed)
	}
}

func verified(claim fact.Claim) fact.Fact {
	signed := claim.Sign(network.ID(), portalSigner)
	f, _ := signed.Verify(network, claim.Relay, network.Roster().Portals[0].Operator)
	return f
}

var portalSigner = recordtest.Seed("portal").Signer()

// A heldQuestion waits at the council.
type heldQuestion struct {
	message.Question
	until  time.Time
	answer func(machine.Told)
}

// question takes the client's question, and answers it when that is due.
func (w *world) question(a machine.Ask, answer func(machine.Told)) {
	if home, _ := w.seating.HomeOf(w.identity); w.seating.NeedsRefill(home) {
		w.commit(func() { w.seating.Refill(home) })
	}
	q := message.Question{Have: a.Have, Renew: a.Renew, Need: a.Need, Hold: a.Hold}
	if r := w.inService(); member.InDoubt(&q, w.standing()) && w.hears(r.portal) {
		if w.now.Sub(r.passedOn) >= timing.PassOnEvery || !a.Need.IsZero() {
			w.passOn(r, a.Need)
		}
	}
	hold := member.HoldFor(&q)
	if w.council == lying && w.random.IntN(3) == 0 {
		hold = w.upTo(hold + 1)
	}
	w.held = &heldQuestion{q, w.now.Add(hold), answer}
	w.after(hold, w.release)
	w.release()
}

func (w *world) release() {
	q := w.held
	if q == nil || w.council == down {
		return
	}
	whole, r := w.standing(), w.inService()
	if w.now.Before(q.until) && !member.IsNews(&q.Question, whole) {
		return
	}
	s := member.Answer(&q.Question, whole)
	told := machine.Told{Summary: s.Summary()}
	if s.Record != nil {
		told.Relays, told.Sealed = w.registered(r), r.state == sealed
	}
	if s.Fact != nil {
		if w.council == lying && q.Hold == nil && w.random.IntN(3) == 0 {
			s.Fact.Claim = pick(w, r.facts...)
		}
		told.Fact = verified(s.Fact.Claim)
	}
	w.held = nil
	q.answer(told)
}

// standing returns all that a member knows of the client's home.
func (w *world) standing() *message.Standing {
	h, r := ledger.Of(w.seating, w.identity), w.inService()
	s := &message.Standing{Prospect: h.Prospect, Relay: h.Relay, Left: w.seating.Left(w.identity)}
	if r == nil {
		return s
	}
	if w.entry(r) == liveness.Registered {
		s.Record = r.Key[:]
	}
	if len(r.facts) > 0 && w.now.Sub(r.factAt) < timing.FactLife {
		s.Fact = &fact.Signed{Claim: r.facts[len(r.facts)-1]}
	}
	return s
}

func (w *world) watch(r *relay) { w.passOn(r, time.Time{}) }

// passOn has a portal watch its relay. The portal allows for the doubt in its own clock.
func (w *world) passOn(r *relay, need time.Time) {
	r.passedOn = w.now
	w.after(serverTrip+w.councilDelay, func() {
		asked := liveness.Asked{Relay: r.Key}
		if !need.IsZero() {
			asked.Need = need.Add(serverTrip/2 + time.Millisecond - r.portal.lost)
		}
		w.observe(r.portal, asked)
	})
}

// hasLookFor stands in for the ledger's rule on a look that a move rules out, since this world's has all its relays on one carrier.
func (w *world) hasLookFor(a machine.Move) bool {
	notTLS := func(r *relay) bool { return r.Contact.Carrier != uint8(kinds.TLS) }
	return !slices.Contains(a.Log.Wish(a.From, reach.Line{}, w.now), reach.NoTLS) || slices.ContainsFunc(w.all, notTLS)
}

// redeem is the ledger's part in a move. It returns nil if the voucher has a home.
func (w *world) redeem(from, voucher record.Key, move message.Move) *machine.Failure {
	if _, spent := w.seating.HomeOf(voucher); spent {
		return nil
	}
	verdict := ledger.Spend
	if _, known := w.seating.HomeOf(from); known && w.council != forgot {
		verdict = ledger.Decide(w.seating, from, move, w.now)
	}
	switch {
	case verdict == ledger.Stay && w.flaw != ledgerIgnoresSuccessors:
		return &machine.Failure{Reason: "the council says to stay", Stay: true}
	case verdict == ledger.Expired && w.flaw != movesNeverExpire:
		return &machine.Failure{Reason: "the move has expired"}
	}
	if home, hint := w.seating.Redeem(seating.Redemption{Identity: voucher, Effort: 1, From: from, Blame: ledger.Blame(move.Reason)}); home == 0 {
		return &machine.Failure{Reason: "the council has no home yet", RetryAfter: min(hint, time.Minute)}
	}
	if w.paid, w.lastPaid = w.paid+1, w.now; w.council == forgot {
		w.council = honest
	}
	w.logAtPayment = slices.Clone(w.log[max(0, len(w.log)-80):])
	return nil
}
