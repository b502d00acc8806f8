package seeker

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/internal/errand"
	"example.com/hopscotch/internal/line"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/wallet"
)

const (
	// quickDials is how many dials of one relay start close together, so that
	// one lost packet is not taken for a block. It also bounds those in flight.
	quickDials = 4
	// slowestDial is the longest gap between dials, unless the line needs more.
	slowestDial = 5 * time.Second
	// portalWait is how long a relay whose portal is silent is worth waiting for.
	portalWait = time.Minute
)

// A cutOff says why no relay of the client's home will work.
type cutOff string

const (
	blocked   cutOff = "your relay is blocked"
	vacant    cutOff = "your relay is gone"
	forgotten cutOff = "your identity has lapsed"
)

func (c cutOff) Error() string { return string(c) }

type winner struct {
	carrier  *tunnel.Carrier
	relay    wallet.Relay
	identity *wallet.Identity
}

// A race tries every relay that an identity knows or can find, all at once.
//
// It dials the remembered relays while a lookup looks for others. When all are
// silent it asks the council to check on them, which either brings a successor
// or shows that the silence is for this client alone. The dials go on
// throughout, so that the time spent asking also counts as time spent waiting.
// So does the time spent on a puzzle: a race is given up only with a voucher at hand.
type race struct {
	s     *Seeker
	id    *wallet.Identity
	avoid shun
	ctx   context.Context
	began time.Time
	news  chan func() // run on the race's goroutine

	entrants []*entrant
	looking  task
	looked   bool // at least once
	checking task
	verdict  cutOff    // for the present entrants, once the council has spoken
	ruled    time.Time // when it first gave that verdict
	asked    time.Time // when the last check began

	won winner
}

// A task is an errand that is repeated until it works.
type task struct {
	busy bool
	next time.Time
	backoff
}

func (t *task) due(now time.Time) bool { return !t.busy && !now.Before(t.next) }

func (t *task) failed(err error) time.Duration {
	wait := t.after(err)
	t.next = time.Now().Add(wait)
	return wait
}

// An entrant is one relay in a race.
type entrant struct {
	relay    wallet.Relay
	since    time.Time // when it entered, or a dial last got further than any before
	lastDial time.Time
	dials    int
	open     []context.CancelFunc // dials in flight, the oldest first
	path     *line.Meter          // to this relay, which may be slower than the client's line
	reached  tunnel.Stage
	failed   bool
	refusals refusals
}

func (s *Seeker) race(id *wallet.Identity, known []wallet.Relay, avoid shun) (winner, error) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	r := &race{s: s, id: id, avoid: avoid, ctx: ctx, began: time.Now(), news: make(chan func())}
	r.enter(known)

	// Every deadline is some round trips long, so a fraction of one is fine enough.
	tick := time.NewTicker(s.gateways.RTT() / 4)
	defer tick.Stop()
	for r.won.carrier == nil {
		if r.step(time.Now(), s.gateways.Meter) {
			return winner{}, r.verdict
		}
		select {
		case event := <-r.news:
			event()
		case <-tick.C:
		case <-ctx.Done():
			return winner{}, ErrClosed
		}
	}
	return r.won, nil
}

// tell runs event on the race's goroutine, unless the race is over.
func (r *race) tell(event func()) bool {
	select {
	case r.news <- event:
		return true
	case <-r.ctx.Done():
		return false
	}
}

// step starts whatever is due, and reports whether it is time to give up.
func (r *race) step(now time.Time, m *line.Meter) bool {
	silent, hopeless := true, r.verdict != ""
	for _, e := range r.entrants {
		if e.relay.Key == r.avoid.relay && now.Before(r.avoid.until) {
			continue
		}
		if e.resting(now) {
			if r.verdict == blocked { // it has answered, so it is not
				r.verdict = ""
			}
			silent, hopeless = silent && r.worthAskingAbout(e), hopeless && r.verdict != ""
			continue
		}
		// The last dial must begin after the council has answered, because only
		// that shows that the client's own connection is up.
		if e.due(now, m) || e.lastDial.Before(r.ruled) {
			r.dial(e, now)
		}
		silent = silent && e.silent(now, m)
		hopeless = hopeless && e.hopeless(now, r.ruled, m)
	}
	if len(r.entrants) == 0 {
		silent = r.looked || now.Sub(r.began) > 8*m.RTT()
	}
	// Until something has crossed the line, silence says nothing about a relay.
	silent = silent && (m.Measured() || r.looked)
	if r.looking.due(now) && (silent || !r.looked) {
		r.look()
	}
	mayMove := r.verdict != "" && r.s.mayMove() && r.s.needSpare()
	if hopeless && mayMove {
		return true
	}
	// Only a check brings a successor, so a long puzzle does not end the asking.
	stale := hopeless && now.Sub(r.asked) > secondLook
	if silent && (r.verdict == "" || stale) && r.checking.due(now) {
		r.check()
	}
	return false
}

// due reports whether to dial again. A dial that is advancing is left the line to itself.
func (e *entrant) due(now time.Time, m *line.Meter) bool {
	backedOff := func(gap time.Duration) time.Duration {
		return min(gap<<min(max(e.dials-quickDials, 0), 4), max(gap, slowestDial))
	}
	if underWay := e.reached > tunnel.ReachedNothing && !e.failed; underWay {
		return m.Late(min(now.Sub(e.lastDial), now.Sub(e.since)), backedOff(3*m.RTT()+200*time.Millisecond))
	}
	return now.Sub(e.lastDial) >= backedOff(max(3*m.RTT()/2, 200*time.Millisecond))
}

// silent reports whether a working relay would have done more by now.
func (e *entrant) silent(now time.Time, m *line.Meter) bool {
	if e.reached == tunnel.ReachedNothing {
		return e.failed || now.Sub(e.since) > 2*m.RTT()
	}
	return e.failed || m.Late(now.Sub(e.since), 4*m.RTT()+400*time.Millisecond)
}

// hopeless reports whether the relay has had every chance that is worth the wait.
// One that takes connections gets longer: it may be busy, or changing portals.
func (e *entrant) hopeless(now, ruled time.Time, m *line.Meter) bool {
	rtt := m.RTT()
	if e.reached == tunnel.ReachedNothing {
		return now.Sub(e.since) > max(7*rtt, time.Second) && now.Sub(ruled) > 2*rtt
	}
	rtt = max(rtt, e.path.RTT())
	return now.Sub(e.since) > max(14*rtt, 3*time.Second) && m.Late(now.Sub(ruled), 6*rtt+400*time.Millisecond)
}

// reach notes how far a dial has got.
func (e *entrant) reach(stage tunnel.Stage) {
	if stage > e.reached {
		e.reached, e.since = stage, time.Now()
	}
}

// enter adds the relays that are new to the race.
func (r *race) enter(relays []wallet.Relay) {
	for _, e := range r.entrants {
		e.relay = e.relay.Updated(relays)
	}
	for _, relay := range relays {
		if slices.ContainsFunc(r.entrants, func(e *entrant) bool { return e.relay.Is(relay) }) {
			continue
		}
		if len(r.entrants) == message.MaxTried {
			r.entrants = r.entrants[1:]
		}
		r.entrants = append(r.entrants, &entrant{relay: relay, since: time.Now()})
		r.verdict = ""
	}
}

func (r *race) dial(e *entrant, now time.Time) {
	if len(e.open) == quickDials+1 {
		e.open[1]() // the oldest stays, in case the path is only slow
		e.open = slices.Delete(e.open, 1, 2)
	}
	if e.path == nil {
		e.path = line.NewMeter(r.s.gateways.Dial)
	}
	dialer, route := r.s.dialer(), routeTo(e.relay)
	dialer.Sockets, dialer.Attempt = e.path.Sockets(dialer.Sockets), e.dials+1
	if e.lastDial.Before(r.ruled) { // this one decides, so it has the likeliest stamp
		dialer.Attempt = 1
	}
	var progress line.Progress
	ctx, cancel := progress.Watch(r.ctx, r.s.patience)
	e.lastDial, e.dials, e.open = now, e.dials+1, append(e.open, cancel)

	r.s.wg.Go(func() {
		defer cancel()
		carrier, err := tunnel.Dial(ctx, dialer, route, func(stage tunnel.Stage) {
			progress.Note()
			r.tell(func() { e.reach(stage) })
		})
		if err == nil && carrier.Full() != nil {
			err = carrier.Full()
			carrier.Close()
		}
		if full, ok := errors.AsType[*tunnel.FullError](err); ok {
			r.tell(func() { r.turnedAway(e, full) })
		} else if err != nil {
			r.tell(func() { e.failed = true })
		} else if !r.tell(func() { r.won = winner{carrier, e.relay, r.id} }) {
			carrier.Close()
		}
	})
}

// patience is how long one step of reaching a portal may take on this line.
func (s *Seeker) patience() time.Duration { return line.Patience(s.gateways.RTT()) + 2*time.Second }

// learn adds relays that have been found, and saves any that are new: on a slow
// line the client may well be closed before one of them has answered.
func (r *race) learn(relays []wallet.Relay) {
	r.enter(relays)
	r.s.keep(r.id, relays)
}

// look runs a lookup. It outlives the race, since its answer is worth keeping.
func (r *race) look() {
	r.looking.busy = true
	r.s.wg.Go(func() {
		l := r.s.lookup(r.s.ctx, r.id, func(relays []record.Relay) {
			r.tell(func() { r.learn(remembered(relays)) })
		}, false)
		r.tell(func() {
			r.looking.busy, r.looked = false, true
			r.looking.failed(l.Err) // a good answer too is worth asking again, if none of it works
		})
	})
}

func (r *race) check() {
	r.checking.busy, r.asked = true, time.Now()
	r.s.enter(Checking, "")
	entrants := slices.Clone(r.entrants)
	var tried []record.Key
	for _, e := range entrants {
		tried = append(tried, e.relay.Key)
	}
	r.s.wg.Go(func() {
		verdict, err := r.s.runner.Check(r.ctx, r.id, tried)
		relays := remembered(r.s.given(r.ctx, r.id, verdict.Records))
		r.tell(func() {
			r.checking.busy = false
			if r.learn(relays); !slices.Equal(entrants, r.entrants) {
				r.s.enter(Connecting, "") // the verdict, if any, is on fewer relays than are now known
				return
			}
			r.rule(verdict.Finding, err)
		})
	})
}

func (r *race) rule(finding message.Finding, err error) {
	before := r.verdict
	r.verdict = ""
	switch {
	case errors.Is(err, errand.ErrUnknown):
		r.verdict = forgotten
	case err != nil:
		r.s.waiting(err, r.checking.failed(err))
		return
	case finding == message.Unheard:
		// A relay that answers is neither dead nor blocked, and is looking for a portal.
		answers := func(e *entrant) bool { return e.reached >= tunnel.ReachedRelay }
		if slices.ContainsFunc(r.entrants, answers) && time.Since(r.began) < portalWait {
			r.checking.next = time.Now().Add(slowestDial)
			return
		}
		r.verdict = vacant
	case finding == message.Alive:
		r.verdict = blocked
	case finding == message.Vacant, r.checking.floor == maxBackoff:
		// A successor that never once verifies or opens is no better than none.
		r.verdict = vacant
	default:
		r.checking.failed(&errand.RetryError{Cause: errand.NoRelay})
		return
	}
	if r.verdict != before {
		r.ruled = time.Now()
	}
}
