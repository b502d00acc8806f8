package discover

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// handshakeWork is the time allowed for a TLS handshake, beyond its round trip.
	handshakeWork = 200 * time.Millisecond
	// maxBusy is how many gateways must say "busy" before no other is tried. One may
	// be lying. If two say so it is likely to be true, and more requests would add to it.
	maxBusy = 2
	// maxGatewayHint is the longest wait that a gateway can ask for, until many have: see hintLimit.
	maxGatewayHint = 4 * time.Second
	// maxAlone is the longest that one attempt goes unhedged. The line's round trip would
	// not do as a bound, since one slow handshake can be all that is known of it.
	maxAlone = 5 * time.Second
	// retryEvery is how often the paths that failed are tried again, while a slow one is waited for.
	retryEvery = 2 * time.Second
	// maxHeld is how long requests may be held up before more gateways are tried: twice as many
	// after each retryEvery, so that a lookup reaches the last of them within P1's 30 s.
	maxHeld = 15 * time.Second
	// tunnelLeg is allowed for a round trip through a relay and a portal, either of which may be busy. Each hedge would add to that.
	tunnelLeg = time.Second
	// maxHidden is how long a request goes unanswered through the tunnel before it is sent directly.
	maxHidden = 10 * time.Second
)

// A timing says how long the servers behind a gateway take over a request.
type timing struct {
	usual, most time.Duration
	urgent      bool // a person is waiting, so on a slow line several gateways are tried at once
	brief       bool // it is a small step of a lookup, so there the guards are
	// sequel, if not nil, makes more requests on a path that has answered. They are part of its attempt, so they are hedged too.
	sequel func(context.Context, *attempt) error
}

// An attempt is a request sent on one path.
type attempt struct {
	path
	number int  // of the attempts that were open when it began
	retry  bool // it is not of the paths first listed, and is never waited for
	wide   bool // it is beyond the usual gateways, so it waits its turn in the sweep
	began  time.Time
	turnAt atomic.Pointer[time.Time] // when its first turn began
	sentAt atomic.Pointer[time.Time] // nil until it has connected

	// Its outcome.
	reply          message.Reply
	sent, received time.Time // by host.Steady
	bytes          int
	err            error
}

// connect returns once a request would not have to wait for a handshake.
func (g *Gateways) connect(ctx context.Context) error {
	return g.hedge(ctx, nil, timing{}, func(*attempt) error { return nil })
}

// send sends a request until accept takes an answer. It connects first, so that a
// slow line carries the request only once, even if connecting takes several dials.
func (g *Gateways) send(ctx context.Context, request message.Request, t timing, accept func(*attempt) error) error {
	if t.urgent && ctx.Err() == nil { // The person has no working relay.
		g.distrustTunnel()
	}
	if err := g.hedge(ctx, nil, timing{brief: t.brief}, func(*attempt) error { return nil }); err != nil {
		return err
	}
	return g.hedge(ctx, wire.Marshal(message.Encode(request)), t, accept)
}

// pollLimit is how long each gateway has to answer a poll.
func (g *Gateways) pollLimit() time.Duration { return min(line.Patience(g.line.RTT()), maxPoll) }

// poll sends a request to every gateway, through the tunnel if that works. It gives take one attempt for
// each gateway as it ends, until that returns false. It reports whether take had them all and wanted more.
//
// Any may be the only honest one, so none is cut short as in a sweep. All are asked at once, unless this machine is short of processors.
func (g *Gateways) poll(ctx context.Context, request message.Request, work time.Duration, take func(*attempt) bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, paths := wire.Marshal(message.Encode(request)), g.everyGateway()
	for _, p := range paths {
		if p.isDirect() && g.hiding() { // It is bypassed, and the censor may block that path.
			paths = append(paths, p.route.tunnelled)
		}
	}
	ended, open := make(chan *attempt, len(paths)), map[*route]int{}
	for _, p := range paths {
		open[p.route]++
	}
	limit, next := g.pollLimit(), time.After(0)
	for begun := 0; len(open) > 0; {
		var a *attempt
		select {
		case a = <-ended:
		case <-ctx.Done():
			return false
		case <-next:
			slack := g.line.Read().Slack
			for _, p := range paths[begun:min(begun+maxGateways, len(paths))] {
				a := &attempt{path: p, wide: begun > 0}
				if !g.start(func() { a.runWithin(ctx, limit+slack, body, work); ended <- a }) {
					return false
				}
			}
			if begun, next = begun+maxGateways, nil; begun < len(paths) {
				next = time.After(slack)
			}
			continue
		}
		if a.err != nil && open[a.route] > 1 {
			open[a.route]--
		} else if open[a.route] > 0 {
			if delete(open, a.route); !take(a) {
				return false
			}
		}
	}
	return true
}

// A hedging is the state of one call of race.
type hedging struct {
	timing   timing
	hidden   bool      // it goes through the tunnel alone
	online   bool      // the client has a tunnel, so its line works
	endAt    time.Time // when a hidden one is given up, unless it has been answered
	paths    func(n int, hidden bool) []path
	width    int       // how many gateways it may try
	widenAt  time.Time // when to double that; zero for never
	slowAt   time.Time // it is not doubled before this, whatever earlier requests took
	tried    []path
	rush     int // how many of the untried to begin at once
	untried  []path
	retrying bool          // untried has been filled again
	retryAt  time.Time     // when it may next be
	quickest time.Duration // of the answers
	accepted time.Duration // how long the one that was accepted took
	open     []*attempt
	answered bool            // some gateway has answered, even if its answer was not accepted
	hints    []time.Duration // of those that said "busy"
	busy     []*route        // which those are, since one may be asked by both paths
}

// hedge sends a body, or only connects, by race. A client that has a tunnel shows its
// address to no gateway, unless none answers through the tunnel or that goes down.
func (g *Gateways) hedge(ctx context.Context, body []byte, t timing, accept func(*attempt) error) error {
	began, prompt := time.Now(), maxAlone+t.most
	// Delays add up, or gateways could hold each of a lookup's requests for nearly maxHeld.
	g.mu.Lock()
	heldSince, resume := began, false
	if began.Sub(g.waitedAt) < maxAlone {
		heldSince, resume = began.Add(-g.waited), g.unswept
	}
	g.mu.Unlock()
	var h *hedging
	defer func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.waited, g.waitedAt = time.Since(heldSince), time.Now()
		if body == nil {
			return
		}
		g.unswept = h.accepted >= maxAlone && slices.ContainsFunc(h.open, func(a *attempt) bool {
			return a.wide && a.turnAt.Load() == nil && a.route.turns.Load() == 0
		})
		// If all were tried, the quickest has become the first choice.
		if h.answered && !g.unswept && (time.Since(began) < prompt || h.width >= len(g.routes)) {
			g.waited = 0
		}
	}()

	if g.hiding() {
		h = &hedging{timing: t, paths: g.pathsTo, width: maxGateways, untried: g.pathsTo(record.MaxGateways, true)}
		h.hidden, h.widenAt, h.endAt = true, began.Add(prompt), began.Add(maxHidden+t.most)
		if t.brief { // The direct paths need their share of P1's 30 s, however long the replicas are given.
			h.endAt = began.Add(maxHidden + min(t.most, time.Second))
		}
		if err := g.race(ctx, h, body, accept); err == nil || ctx.Err() != nil || h.answered && g.hiding() {
			return err
		}
		g.distrustTunnel()
	}
	h = &hedging{timing: t, paths: g.pathsTo, width: maxGateways, untried: byGateway(g.paths())}
	if h.widenAt = heldSince.Add(maxHeld); !resume || body == nil {
		h.slowAt = time.Now().Add(prompt)
	}
	return g.race(ctx, h, body, accept)
}

// byGateway puts each gateway's paths together. Those through the tunnel share one connection, so they are late together.
func byGateway(paths []path) (sorted []path) {
	for _, first := range paths {
		for _, p := range paths {
			if p.route == first.route && !slices.Contains(sorted, p) && (p == first || !first.isDirect()) {
				sorted = append(sorted, p)
			}
		}
	}
	return sorted
}

// race tries one path, and adds the next whenever all open attempts are late, until accept
// takes an answer. With no body, an attempt only connects. Accept runs on the caller's
// goroutine, and returns a *gatewayhttp.BusyError to pass on a hint.
//
// A slow gateway looks like a slow line, so it is waited for while none has answered. But
// the others are tried again meanwhile, or it could hold the request long after they are back.
//
// The gateway that works becomes the first choice. If none does, the first choice goes
// last, so that a few hostile gateways cannot keep a client from all the rest.
func (g *Gateways) race(ctx context.Context, h *hedging, body []byte, accept func(*attempt) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan *attempt)
	for ctx.Err() == nil {
		if h.hidden && (!g.hiding() || !h.answered && time.Now().After(h.endAt)) {
			return &RetryError{lookup.DefaultHint, Offline}
		}
		h.online = g.tunnelUp()
		a, wait := h.step(time.Now(), g.line.Read())
		if a != nil {
			if body != nil && !a.isDirect() {
				a.route.missed.Store(true) // until it answers
			} else if a.isDirect() {
				a.route.unreached.Store(true)
			}
			var at *place
			if a.wide {
				at = g.sweep.enter(a.path)
			}
			started := g.start(func() {
				a.err = g.try(ctx, a, at, body, h.timing)
				select {
				case ended <- a:
				case <-ctx.Done():
				}
			})
			if !started {
				if at != nil {
					g.sweep.leave(at)
				}
				return g.giveUp(h)
			}
			continue
		}
		if wait <= 0 {
			return g.giveUp(h)
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		case a := <-ended:
			if ctx.Err() == nil && g.finish(h, a, accept) {
				return nil
			}
		}
	}
	return ctx.Err()
}

// try runs an attempt, after its turn in the sweep if it has a place there.
func (g *Gateways) try(ctx context.Context, a *attempt, at *place, body []byte, t timing) error {
	if at != nil {
		if err := g.sweep.connect(ctx, a, at); err != nil {
			return err
		}
	}
	if err := a.run(ctx, body, t.most); err != nil || t.sequel == nil {
		return err
	}
	return t.sequel(ctx, a)
}

// age returns how long the gateway has had.
func (a *attempt) age(now time.Time) time.Duration {
	if !a.wide {
		return now.Sub(a.began)
	}
	return now.Sub(*cmp.Or(a.turnAt.Load(), &now))
}

// step returns the next attempt, if one is due. Otherwise it returns how long to wait
// before calling it again, or zero if it is time to give up.
func (h *hedging) step(now time.Time, reading line.Reading) (due *attempt, wait time.Duration) {
	wait = time.Second // the reading may change
	if h.widen(now, reading); h.rush > 0 {
		h.rush--
		return h.begin(now), 0
	}
	if h.hidden && h.answered && len(h.tried) >= maxGateways {
		h.untried = nil
	}
	if h.retrying || len(h.untried) == 0 || len(h.hints) >= maxBusy {
		// Once some gateway has answered, that shows the line's speed, and the others get a time limit.
		limit := h.timing.most + line.Patience(min(reading.RTT, h.quickest))
		awaited := slices.ContainsFunc(h.open, func(a *attempt) bool {
			if h.answered {
				return a.age(now) < limit
			}
			return !a.retry
		})
		if !awaited {
			return nil, 0
		}
		if len(h.untried) == 0 && !h.answered && !now.Before(h.retryAt) {
			h.retrying, h.untried = true, slices.DeleteFunc(h.paths(h.width, h.hidden), h.isOpen)
		}
		if len(h.untried) == 0 || len(h.hints) >= maxBusy {
			return nil, wait
		}
	}
	wanted := 1
	if h.timing.urgent && !h.answered {
		wanted = reading.Copies()
	} else if h.timing.brief && !h.answered && !h.hidden {
		wanted = min(reading.Copies(), guards)
	}
	if h.hidden {
		reading.RTT += tunnelLeg
	}
	for _, a := range h.open {
		if left := min(a.lateAt(h.timing, reading).Sub(now), maxAlone<<a.number-now.Sub(a.began)) + reading.Slack; left > 0 {
			wanted, wait = wanted-1, min(wait, left)
		}
	}
	if wanted <= 0 {
		return nil, wait
	}
	return h.begin(now), 0
}

// begin opens an attempt on the first untried path.
func (h *hedging) begin(now time.Time) *attempt {
	due := &attempt{path: h.untried[0], number: min(len(h.open), maxGateways), retry: h.retrying, began: now}
	h.retryAt = now.Add(retryEvery)
	h.untried, h.open = h.untried[1:], append(h.open, due)
	if !h.wasTried(due.path) {
		h.tried = append(h.tried, due.path)
	}
	due.wide = h.width > maxGateways && slices.Index(h.tried, due.path) >= maxGateways
	return due
}

func (h *hedging) isOpen(p path) bool {
	return slices.ContainsFunc(h.open, func(a *attempt) bool { return a.path == p })
}

func (h *hedging) wasTried(p path) bool { return slices.Contains(h.tried, p) }

// widen doubles the gateways that may be tried, if that is due. It does not begin while
// the line is silent, or every client that was offline for a moment would dial them all.
// Nor does it as soon as the line is back, before the first gateways have had time to answer.
func (h *hedging) widen(now time.Time, reading line.Reading) {
	if h.width <= maxGateways && !h.online && now.Sub(reading.Heard) >= maxHeld {
		h.slowAt = now.Add(maxAlone)
	}
	due := func() bool { return !h.widenAt.IsZero() && !now.Before(h.widenAt) && h.width < record.MaxGateways }
	if !due() || now.Before(h.slowAt) || len(h.hints) >= maxBusy {
		return
	}
	for due() {
		if h.width, h.widenAt = 2*h.width, h.widenAt.Add(retryEvery); h.width > maxGateways+maxShaking {
			h.width = record.MaxGateways // The sweep sets the pace from here.
		}
	}
	fresh := slices.DeleteFunc(h.paths(h.width, h.hidden), h.wasTried)
	rest := slices.DeleteFunc(h.untried, func(p path) bool { return slices.Contains(fresh, p) })
	h.untried, h.rush = append(fresh, rest...), len(fresh)
}

// finish takes the outcome of an attempt, and reports whether it was accepted.
func (g *Gateways) finish(h *hedging, a *attempt, accept func(*attempt) error) bool {
	h.open = slices.DeleteFunc(h.open, func(o *attempt) bool { return o == a })
	if a.reply.Time.UnixMilli() > 0 { // A gateway that has just started sends no time.
		g.report.Store(&report{a.reply.Time, a.received, a.reply.Roster})
	}
	err, took := a.err, a.age(time.Now())
	if err == nil {
		err = accept(a)
	}
	busy, isBusy := errors.AsType[*gatewayhttp.BusyError](err)
	if !a.isDirect() {
		a.route.missed.Store(a.err != nil && (!isBusy || busy.Unproven))
		if a.err == nil && a.sentAt.Load() != nil {
			g.endBypass(a.route)
		}
	} else if a.err == nil || isBusy {
		a.route.unreached.Store(false)
	}
	if (a.err == nil || isBusy) && (!h.answered || took < h.quickest) {
		h.answered, h.quickest = true, took
	}
	switch {
	case err == nil:
		h.accepted = took
		if g.promote(a.route.gateway.URL); h.timing.urgent {
			g.refused.Store(0)
		}
	case isBusy:
		if !slices.Contains(h.busy, a.route) {
			h.busy, h.hints = append(h.busy, a.route), append(h.hints, min(busy.RetryAfter, g.hintLimit(h.timing)))
		}
	case a.err != nil && a.isDirect():
		g.demote(a.route.gateway.URL)
	}
	return err == nil
}

// hintLimit grows while one gateway after another is busy, so that a crowd waits for as long as it is asked to.
func (g *Gateways) hintLimit(t timing) time.Duration {
	if !t.urgent { // A lookup has only P1's 30 s.
		return maxGatewayHint
	}
	return maxGatewayHint << min(g.refused.Load()/2, 3)
}

func (g *Gateways) giveUp(h *hedging) error {
	if !h.answered {
		return &RetryError{lookup.DefaultHint, Offline}
	}
	g.bypassMissed()
	g.demoteFirst()
	cause := Busy
	if len(h.hints) == 0 { // None said so: they lack a directory, or cannot reach the servers behind them.
		cause = NotReady
	} else if h.timing.urgent {
		g.refused.Add(1)
	}
	// One of them may be lying, so the shorter hint counts.
	asked := map[*route]bool{}
	for _, p := range h.tried {
		asked[p.route] = true
	}
	return &RetryError{lookup.Hint(h.hints, min(maxBusy, len(asked))), cause}
}

func (a *attempt) run(ctx context.Context, body []byte, work time.Duration) error {
	if err := a.Connect(ctx); err != nil || body == nil {
		return err
	}
	a.sentAt.Store(new(time.Now()))
	a.sent = host.Steady()
	answer, err := a.Post(ctx, body, work)
	if err != nil {
		return err
	}
	a.received, a.bytes = host.Steady(), len(body)+len(answer)
	if err = wire.Unmarshal(answer, &a.reply); err == nil && a.reply.Status == message.Retry {
		return &gatewayhttp.BusyError{RetryAfter: a.reply.RetryAfter}
	}
	return err
}

// runWithin is run with a time limit. It sets err.
func (a *attempt) runWithin(ctx context.Context, limit time.Duration, body []byte, work time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if a.err = a.run(ctx, body, work); a.wide {
		a.Abandon()
	}
}

// sample returns the time in a reply that the attempt brought.
func (a *attempt) sample(reply message.Reply) timebound.Sample {
	return timebound.Sample{Said: timebound.Exactly(reply.Time), Sent: a.sent, Received: a.received}
}

// lateAt returns when to start another attempt alongside this one. Each late attempt makes it
// likelier that the line or the servers are slow, so each gets twice as long as the last.
func (a *attempt) lateAt(t timing, r line.Reading) time.Time {
	if posted := a.sentAt.Load(); posted != nil {
		return r.Deadline(*posted, 3*r.RTT/2+(max(t.usual, handshakeWork)<<a.number))
	}
	// The dial may have been started by an earlier request, so it is timed from its own start.
	dial := a.Dialing()
	if !dial.Reached.IsZero() {
		return r.Deadline(dial.Reached, 5*r.RTT/4+handshakeWork)
	}
	began := a.began
	if !dial.Began.IsZero() {
		began = dial.Began
	}
	return began.Add((3 * r.RTT / 2) << a.number)
}
