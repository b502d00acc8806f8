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
	// portalWait is how long a relay whose portal is silent is worth waiting for.
	portalWait = time.Minute
	// councilWait is how long the council may take over a complaint, beyond the
	// round trip, before the replicas are asked as well.
	councilWait = 700 * time.Millisecond
	// longestStep is the longest that a race goes without looking at its wallet.
	longestStep = 250 * time.Millisecond
)

// A cutOff says why no relay of the client's home will work.
type cutOff string

const (
	blocked   cutOff = "your relay is blocked"
	vacant    cutOff = "your relay is gone"
	forgotten cutOff = "your identity has lapsed"
)

func (c cutOff) Error() string { return string(c) }

// errMoved ends a race whose complaint was answered with a new home.
var errMoved = errors.New("the client has a new home")

type winner struct {
	carrier  *tunnel.Carrier
	relay    wallet.Relay
	identity *wallet.Identity
}

func (w *winner) discard() {
	if w.carrier != nil {
		w.carrier.Close()
	}
	*w = winner{}
}

// A race tries every relay that an identity knows or can find, all at once.
//
// It dials the remembered relays and a gateway together. If the gateway answers and
// the relays do not, it complains to the council and offers a voucher. The one answer
// brings a successor if the relay is dead, or a new home if it is blocked.
//
// Where the council cannot be sure of that, it only says what it found. The race then
// dials again, and is given up only with a voucher at hand. If the council is slow or
// down, a lookup finds whatever the home has.
type race struct {
	s     *Seeker
	id    *wallet.Identity
	avoid shun
	ctx   context.Context
	began time.Time
	news  chan func() // run on the race's goroutine

	entrants   []*entrant
	entered    time.Time // when the newest of them did
	lineUp     time.Time // see moment
	connecting bool
	connected  bool // a gateway is ready, or none can be reached

	looking  task
	looked   bool // at least once
	checking task
	withdraw context.CancelFunc // ends the complaint that is under way
	asked    time.Time          // when the last complaint about the present entrants began
	verdict  cutOff             // for the present entrants, once the council has spoken
	ruled    time.Time          // when it first gave that verdict

	won   winner
	moved bool
}

// A task is an errand that is repeated until it works.
type task struct {
	busy bool
	next time.Time
	backoff
}

func (k *task) due(t *moment) bool { return !k.busy && t.Past(k.next) }

func (k *task) failed(err error) time.Duration {
	wait := k.after(err)
	k.next = time.Now().Add(wait)
	return wait
}

func (s *Seeker) race(ctx context.Context, id *wallet.Identity, known []wallet.Relay, avoid shun) (winner, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &race{s: s, id: id, avoid: avoid, ctx: ctx, began: time.Now(), news: make(chan func()), withdraw: func() {}}
	r.enter(known)

	for r.won.carrier == nil {
		connects, t := s.gateways.Connects(), r.moment()
		if r.step(t) {
			return winner{}, r.verdict
		}
		select {
		case event := <-r.news:
			event()
		case <-connects:
		case <-t.Ring():
		case <-ctx.Done():
			return winner{}, ErrClosed
		}
		if r.moved {
			return winner{}, errMoved
		}
	}
	return r.won, nil
}

func (r *race) moment() *moment {
	reading := r.s.gateways.Read()
	if r.lineUp.IsZero() && reading.Heard.After(r.began.Add(-reading.RTT)) {
		// What has just arrived set out a round trip ago.
		r.lineUp = reading.Heard.Add(-reading.RTT - reading.RTT/4)
	}
	return &moment{reading, line.NewAlarm(longestStep), r.lineUp}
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

// A standing is what the dials show of all the entrants together.
type standing struct {
	quiet       bool // none has done what it should have, though the line may be at fault
	suspect     bool // the line is not at fault, so the voucher is worth offering
	unreachable bool // nor are lost packets
	hopeless    bool // nor has any done better since the council's verdict
}

// step starts whatever is due, and reports whether it is time to give up.
func (r *race) step(t *moment) bool {
	st := r.judge(t)
	mayMove := r.verdict != "" && r.s.mayMove() && r.s.needSpare()
	if st.hopeless && mayMove {
		return true
	}
	// After a stall or a freeze the relay most likely works, and no gateway need see the client.
	hopeful := r.s.doubting.Load() || r.s.frozenLine().Frozen()
	if !r.connecting && (st.quiet || !hopeful) {
		r.connect()
	}
	// Only a complaint brings a successor, so a long puzzle does not end the asking.
	stale := st.hopeless && t.Past(r.asked.Add(secondLook))
	if st.quiet && r.connected && (r.verdict == "" || stale) && r.checking.due(t) {
		r.complain(st)
	}
	councilFailed := !r.asked.IsZero() && r.verdict == "" && t.Past(t.Deadline(r.asked, t.RTT+councilWait))
	if (len(r.entrants) == 0 || councilFailed || !r.checking.next.IsZero() && st.quiet) && r.looking.due(t) {
		r.look()
	}
	for _, e := range r.entrants {
		if r.shuns(e, t) || !t.Past(e.rest) {
			continue
		}
		for range e.dialsDue(r.evidenceSince(e, t), t) {
			r.dial(e, t)
		}
	}
	return false
}

func (r *race) connect() {
	r.connecting = true
	r.s.wg.Go(func() {
		r.s.runner.Prepare(r.ctx, func() { r.tell(func() { r.connected = true }) })
	})
}

func (r *race) shuns(e *entrant, t *moment) bool {
	return e.relay.Key == r.avoid.relay && !t.Past(r.avoid.until)
}

// evidenceSince returns the time from which a relay's dials say something about it.
// After a verdict they must be new, since the relay may only just have come back.
func (r *race) evidenceSince(e *entrant, t *moment) time.Time {
	switch {
	case r.verdict != "":
		return r.ruled
	case e.overUDP() && e.reached == tunnel.ReachedNothing && r.asked.IsZero():
		return time.Time{} // a second dial would hold up the gateway's handshake on a thin line
	}
	return t.lineUp
}

func (r *race) judge(t *moment) standing {
	if len(r.entrants) == 0 {
		return standing{quiet: r.looked || t.Past(r.began.Add(8*t.RTT)), hopeless: r.verdict != ""}
	}
	st := standing{quiet: true, suspect: true, unreachable: true, hopeless: r.verdict != ""}
	for _, e := range r.entrants {
		switch {
		case r.shuns(e, t):
			st.unreachable = false
		case !t.Past(e.rest):
			if r.verdict == blocked { // it has answered, so it is not
				r.verdict, st.hopeless = "", false
			}
			st.quiet = st.quiet && r.worthAskingAbout(e)
			st.suspect, st.unreachable = false, false
		case t.lineUp.IsZero():
			// A connection to the gateway was open already, so only a post can test the line.
			st.quiet = st.quiet && t.Past(r.entered.Add(2*e.roundTrip(t)))
			st.suspect, st.unreachable, st.hopeless = false, false, false
		default:
			suspect := e.suspect(t.lineUp, t)
			st.quiet, st.suspect = st.quiet && suspect, st.suspect && suspect
			st.unreachable = st.unreachable && e.unreachable(t.lineUp, t)
			st.hopeless = st.hopeless && e.hopeless(r.entered, r.ruled, t)
		}
	}
	return st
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
		r.entrants = append(r.entrants, &entrant{relay: relay})
		r.entered, r.asked, r.verdict = time.Now(), time.Time{}, ""
		r.withdraw()
	}
}

func (r *race) dial(e *entrant, t *moment) {
	var progress line.Progress
	ctx, cancel := progress.Watch(r.ctx, r.s.patience)
	d := &dial{began: time.Now(), advanced: time.Now(), cancel: cancel}
	e.add(d)
	dialer, route := r.s.dialer(), routeTo(e.relay)
	dialer.Attempt = e.started
	if deciding, _ := e.count(r.ruled, t); r.verdict != "" && deciding == 1 {
		dialer.Attempt = 1 // the likeliest stamp, now that the council has set the clock
	}

	r.s.wg.Go(func() {
		defer cancel()
		carrier, err := tunnel.Dial(ctx, dialer, route, func(stage tunnel.Stage) {
			progress.Note()
			now := time.Now()
			r.tell(func() {
				if e.advance(d, stage, now) {
					r.withdraw()
				}
			})
		})
		if err == nil && carrier.Full() != nil {
			err = carrier.Full()
			carrier.Close()
		}
		if full, ok := errors.AsType[*tunnel.FullError](err); ok {
			r.tell(func() { r.turnedAway(e, full) })
		} else if err != nil {
			r.tell(func() { d.failed = true })
		} else if !r.tell(func() { r.win(e, carrier) }) {
			carrier.Close()
		}
	})
}

func (r *race) win(e *entrant, carrier *tunnel.Carrier) {
	r.won = winner{carrier, e.relay.Measured(e.rtt - r.s.gateways.RTT()), r.id}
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

// complain tells the council that the entrants do not work. Only the first complaint
// can be certain: after one that failed, the relay may have been away with its portal.
func (r *race) complain(st standing) {
	complaint := errand.Complaint{Certain: st.unreachable && r.asked.IsZero()}
	for _, e := range r.entrants {
		complaint.Tried = append(complaint.Tried, e.relay.Key)
	}
	if st.suspect && r.s.mayMove() {
		complaint.Offer, complaint.Avoid = r.s.offer(), r.s.avoid(r.id)
	}
	ctx, withdraw := context.WithCancel(r.ctx)
	r.checking.busy, r.asked, r.withdraw = true, time.Now(), withdraw
	r.s.enter(Checking, "")

	r.s.wg.Go(func() {
		defer withdraw()
		verdict, err := r.s.complain(ctx, r.id, complaint)
		if verdict.Finding == message.Moved {
			r.tell(func() { r.moved = true })
			return
		}
		withdrawn := ctx.Err() != nil
		relays := remembered(r.s.given(r.ctx, r.id, verdict.Records))
		r.tell(func() {
			r.checking.busy = false
			// A verdict on fewer relays than are now known says nothing.
			if r.learn(relays); withdrawn || r.asked.IsZero() {
				r.s.enter(Connecting, "")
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
