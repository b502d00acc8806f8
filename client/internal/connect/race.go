package connect

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/line"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/tunnel"
)

const (
	// relayDeadline is how long a client with a working line stays with relays that carry
	// nothing, unless the council says Stalled. It is twice what a portal needs to find
	// a relay gone that ignores its pings, and leaves time to move within a minute.
	relayDeadline = 40 * time.Second
	// councilWait is how long the council may take over a complaint, beyond the
	// round trip, before the replicas are asked as well.
	councilWait = 700 * time.Millisecond
	// longestStep is the longest that a race sleeps. Nothing wakes it when a voucher is earned.
	longestStep = 250 * time.Millisecond
)

// A cutOff says why no relay of the client's home will work.
type cutOff string

const (
	blocked   cutOff = "your relay is blocked"
	vacant    cutOff = "your relay is gone"
	forgotten cutOff = "your identity has lapsed"
	timedOut  cutOff = "your relay has carried nothing for too long"
)

func (c cutOff) Error() string { return string(c) }

// errMoved ends a race whose complaint was answered with a new home.
var errMoved = errors.New("the client has a new home")

// A winner is a working carrier, and the relay and identity that gave it.
type winner struct {
	carrier  *tunnel.Conn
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
// down, a lookup finds whatever the home has. After relayDeadline with no verdict, the
// race gives its own.
type race struct {
	s     *Seeker
	id    *wallet.Identity
	avoid shun // a relay that is not to be dialled yet
	ctx   context.Context
	began time.Time
	news  chan func() // run on the race's goroutine

	entrants   []*entrant
	entered    time.Time // when the newest of them was added
	waitUntil  time.Time // relayDeadline after that, or after the council last said Stalled
	lineWorks  time.Time // see moment
	connecting bool      // a connection to a gateway has been begun
	connected  bool      // a gateway is ready, or none can be reached

	looking  task               // lookups at the replicas
	looked   bool               // at least one of those has ended
	checking task               // complaints to the council
	withdraw context.CancelFunc // ends the complaint that is under way
	asked    time.Time          // when the last complaint about the present entrants began
	verdict  cutOff             // for the present entrants, once the council has spoken
	ruled    time.Time          // when it first gave that verdict

	won   winner
	moved bool
}

// A task is a request that is repeated, with a backoff, until it works.
type task struct {
	busy bool
	next time.Time // the earliest that it may run again; zero until it has been put off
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
		connects := s.runner.Line().Connects() // before the line is read, so that none is missed
		t := r.moment()
		if giveUp := r.step(t); giveUp {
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

// moment reads the clock and the line, for one step.
func (r *race) moment() *moment {
	reading := r.s.runner.Line().Read()
	heardInThisRace := reading.Heard.After(r.began.Add(-reading.RTT))
	if r.lineWorks.IsZero() && heardInThisRace {
		// What has just arrived set out a round trip ago.
		r.lineWorks = reading.Heard.Add(-reading.RTT - reading.RTT/4)
	}
	return &moment{reading, line.NewAlarm(longestStep), r.lineWorks}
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

// An assessment is what the dials show. Each field holds only if it does for every entrant.
type assessment struct {
	quiet       bool // it is late, though the client's line may be at fault: worth a complaint
	suspect     bool // it is late while the line works: worth offering a voucher
	unreachable bool // nothing has come from it in more dials than loss explains: the complaint is certain
	hopeless    bool // it has failed again since the council's verdict: worth leaving
}

// step starts whatever is due, and reports whether it is time to give up.
func (r *race) step(t *moment) bool {
	lineWorkedThroughout := !t.lineWorks.IsZero() && t.Past(t.lineWorks.Add(relayDeadline))
	if r.verdict == "" && lineWorkedThroughout && t.Past(r.waitUntil) {
		r.verdict, r.ruled = timedOut, time.Now()
	}
	all := r.assess(t)
	// With a verdict and no voucher, needSpare also starts a puzzle.
	mayMove := r.verdict != "" && r.s.mayMove() && r.s.needSpare()
	if all.hopeless && mayMove {
		return true
	}
	// After a stall or a freeze the relay most likely works, and no gateway need see the client.
	relayLikelyWorks := r.s.doubting.Load() || r.s.frozenLine().Frozen()
	if !r.connecting && (all.quiet || !relayLikelyWorks) {
		r.connect()
	}
	// Only a complaint brings a successor, so a long puzzle does not end the asking.
	verdictIsStale := all.hopeless && t.Past(r.asked.Add(secondLook))
	needsVerdict := r.verdict == "" || verdictIsStale
	if all.quiet && r.connected && needsVerdict && r.checking.due(t) {
		r.complain(all)
	}
	awaitingVerdict := !r.asked.IsZero() && r.verdict == ""
	councilIsLate := awaitingVerdict && t.Past(t.Deadline(r.asked, t.RTT+councilWait))
	councilDidNotHelp := !r.checking.next.IsZero() && all.quiet
	if (len(r.entrants) == 0 || councilIsLate || councilDidNotHelp) && r.looking.due(t) {
		r.look()
	}
	for _, e := range r.entrants {
		if r.shuns(e, t) || !t.Past(e.restUntil) {
			continue
		}
		for range e.dialsDue(r.evidenceSince(e, t), t) {
			r.dial(e, t)
		}
	}
	return false
}

// connect opens a connection to a gateway, so that a complaint need not wait for one.
func (r *race) connect() {
	r.connecting = true
	r.s.wg.Go(func() {
		r.s.runner.Connect(r.ctx)
		r.tell(func() { r.connected = true })
	})
}

func (r *race) shuns(e *entrant, t *moment) bool {
	struckOut := e.relay.Key == r.avoid.relay && !t.Past(r.avoid.until)
	return struckOut || r.s.runner.Network().Removed(e.relay.Operator)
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
	return t.lineWorks
}

// assess sums up the entrants. It also drops a verdict of blocked once a relay has
// answered "full".
func (r *race) assess(t *moment) assessment {
	if len(r.entrants) == 0 {
		lookupHadItsChance := r.looked || t.Past(r.began.Add(8*t.RTT))
		return assessment{quiet: lookupHadItsChance, hopeless: r.verdict != ""}
	}
	all := assessment{quiet: true, suspect: true, unreachable: true, hopeless: r.verdict != ""}
	for _, e := range r.entrants {
		switch {
		case r.shuns(e, t):
			all.unreachable = false
		case !t.Past(e.restUntil):
			if r.verdict == blocked { // a relay that says "full" is not blocked
				r.verdict, all.hopeless = "", false
			}
			all.quiet = all.quiet && r.worthAskingAbout(e)
			all.suspect, all.unreachable = false, false
		case t.lineWorks.IsZero():
			// A connection to the gateway was open already, so only a post can test the line.
			all.quiet = all.quiet && t.Past(r.entered.Add(2*e.roundTrip(t)))
			all.suspect, all.unreachable, all.hopeless = false, false, false
		default:
			suspect := e.suspect(t.lineWorks, t)
			all.quiet = all.quiet && suspect
			all.suspect = all.suspect && suspect
			all.unreachable = all.unreachable && e.unreachable(t.lineWorks, t)
			all.hopeless = all.hopeless && e.hopeless(r.entered, r.ruled, t)
		}
	}
	return all
}

// enter adds the relays that are new to the race.
func (r *race) enter(relays []wallet.Relay) {
	for _, e := range r.entrants {
		e.relay = e.relay.Updated(relays)
	}
	for _, relay := range relays {
		if i := slices.IndexFunc(r.entrants, func(e *entrant) bool { return e.relay.Key == relay.Key }); i >= 0 {
			// A relay can change its contact at will, so that earns it no more time.
			if e := r.entrants[i]; relay.Seen.After(e.relay.Seen) {
				e.relay = relay
			}
			continue
		}
		if len(r.entrants) == message.MaxTried {
			r.entrants = r.entrants[1:]
		}
		r.entrants = append(r.entrants, &entrant{relay: relay})
		r.entered, r.waitUntil = time.Now(), time.Now().Add(relayDeadline)
		// Whatever the council was asked, or has said, was about the others.
		r.asked, r.verdict = time.Time{}, ""
		r.withdraw()
	}
}

// dial begins one more dial of an entrant. Its progress and outcome come back as news.
func (r *race) dial(e *entrant, t *moment) {
	var progress line.Progress
	ctx, cancel := progress.Watch(r.ctx, r.s.patience)
	d := &dial{began: time.Now(), advanced: time.Now(), cancel: cancel}
	e.add(d)
	dialer, route := r.s.dialer(), routeTo(e.relay)
	dialer.Attempt = e.started
	if sinceVerdict, _ := e.count(r.ruled, t); r.verdict != "" && sinceVerdict == 1 {
		dialer.Attempt = 1 // the likeliest stamp, now that the council has set the clock
	}

	r.s.wg.Go(func() {
		defer cancel()
		carrier, err := tunnel.Dial(ctx, dialer, route, func(stage tunnel.Stage) {
			progress.Note()
			now := time.Now()
			r.tell(func() {
				if further := e.advance(d, stage, now); further {
					r.withdraw() // the relay may work after all, so keep the voucher
				}
			})
		})
		if full, ok := errors.AsType[*tunnel.FullError](err); ok {
			r.tell(func() { r.turnedAway(e, full) })
		} else if err != nil {
			r.tell(func() { d.failed = true })
		} else if !r.tell(func() { r.win(e, carrier) }) {
			carrier.Close()
		}
	})
}

func (r *race) win(e *entrant, carrier *tunnel.Conn) {
	r.won = winner{carrier, e.relay.Measured(e.rtt - r.s.runner.Line().RTT()), r.id}
}

// patience is how long one step of reaching a portal may take on this line.
func (s *Seeker) patience() time.Duration {
	return line.Patience(s.runner.Line().RTT()) + 2*time.Second
}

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
func (r *race) complain(all assessment) {
	complaint := discover.Claim{Identity: r.id, Complaint: &message.Complaint{Time: time.Now().Add(-r.moment().RTT / 2)}}
	for _, e := range r.entrants {
		complaint.Complaint.Tried = append(complaint.Complaint.Tried, e.relay.Key)
	}
	if all.unreachable && !r.s.frozenLine().Frozen() && r.s.mayMove() {
		complaint.Offer, complaint.Avoid = r.s.offer(), r.s.avoid(r.id)
	}
	ctx, withdraw := context.WithCancel(r.ctx)
	r.checking.busy = true
	r.asked, r.withdraw = time.Now(), withdraw
	r.s.enter(Checking, "")

	r.s.wg.Go(func() {
		defer withdraw()
		verdict, err := r.s.complain(ctx, r.id, complaint)
		if verdict.Finding == message.HasHome {
			r.tell(func() { r.moved = true })
			return
		}
		withdrawn := ctx.Err() != nil
		relays := remembered(r.s.given(r.id, verdict))
		r.tell(func() {
			r.checking.busy = false
			r.learn(relays)
			// A verdict on fewer relays than are now known says nothing.
			newEntrants := r.asked.IsZero()
			if withdrawn || newEntrants {
				r.s.enter(Connecting, "")
				return
			}
			r.takeFinding(verdict.Finding, err)
		})
	})
}

// takeFinding turns the outcome of a complaint into a verdict, or puts off the next complaint.
func (r *race) takeFinding(finding message.Finding, err error) {
	before := r.verdict
	r.verdict = ""
	relayAnswers := slices.ContainsFunc(r.entrants, func(e *entrant) bool { return e.reached >= tunnel.ReachedRelay })
	switch {
	case errors.Is(err, discover.ErrUnknown):
		r.verdict = forgotten
	case err != nil:
		r.s.waiting(err, r.checking.failed(err))
		return
	case finding == message.Stalled && relayAnswers:
		r.waitUntil = time.Now().Add(relayDeadline) // no other relay would work either
		fallthrough
	case finding == message.Unheard && relayAnswers, // it may yet find another portal
		(finding == message.Alive || finding == message.Blocked) && r.s.frozenLine().Frozen(): // the line may have frozen the handshake
		r.checking.next = time.Now().Add(slowestDial)
		return
	case finding == message.Unheard, finding == message.Stalled:
		r.verdict = vacant
	case finding == message.Alive, finding == message.Blocked:
		r.verdict = blocked
	case finding == message.Vacant, r.checking.floor == maxBackoff:
		// A successor that never once verifies or opens is no better than none.
		r.verdict = vacant
	default: // the council spoke of a successor, but gave none that is new
		r.checking.failed(&discover.RetryError{Cause: discover.NoRelay})
		return
	}
	if r.verdict != before {
		r.ruled = time.Now()
	}
}
