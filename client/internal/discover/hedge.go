package discover

import (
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
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// handshakeWork is the time allowed for a TLS handshake, beyond its round trip.
	handshakeWork = 200 * time.Millisecond
	// maxBusy is how many gateways must say "busy" before no other is tried. One may
	// be lying. If two say so it is likely to be true, and more requests would add to it.
	maxBusy = 2
	// maxGatewayHint is the longest wait that a gateway can ask for.
	maxGatewayHint = 4 * time.Second
)

// A timing says how long the servers behind a gateway take over a request.
type timing struct {
	usual, most time.Duration
	urgent      bool // a person is waiting, so on a slow line several gateways are tried at once
}

// An attempt is a request sent on one path.
type attempt struct {
	path
	number int // of the attempts before it
	began  time.Time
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
	if err := g.connect(ctx); err != nil {
		return err
	}
	return g.hedge(ctx, wire.Marshal(message.Encode(request)), t, accept)
}

// A hedging is the state of one call of hedge.
type hedging struct {
	timing   timing
	untried  []path
	open     []*attempt
	begun    int
	answered bool            // some gateway has answered, even if its answer was not accepted
	hints    []time.Duration // of those that said "busy"
}

// hedge tries one path, and adds the next whenever all open attempts are late, until accept
// takes an answer. It tries no path twice. With no body, an attempt only connects. Accept runs
// on the caller's goroutine, and returns a *gatewayhttp.BusyError to pass on a hint.
//
// The gateway that works becomes the first choice. If none does, the first choice goes
// last, so that a few hostile gateways cannot keep a client from all the rest.
func (g *Gateways) hedge(ctx context.Context, body []byte, t timing, accept func(*attempt) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h := &hedging{timing: t, untried: g.paths()}
	ended := make(chan *attempt, len(h.untried))
	for ctx.Err() == nil {
		a, wait := h.step(time.Now(), g.line.Read())
		if a != nil {
			started := g.start(func() {
				a.err = a.run(ctx, body, t.most)
				ended <- a
			})
			if !started {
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

// step returns the next attempt, if one is due. Otherwise it returns how long to wait
// before calling it again, or zero if it is time to give up.
func (h *hedging) step(now time.Time, reading line.Reading) (due *attempt, wait time.Duration) {
	wait = time.Second // the reading may change
	if len(h.untried) == 0 || len(h.hints) >= maxBusy {
		// Until some gateway answers, the line may just be slow. After that the others get a time limit.
		for _, a := range h.open {
			if !h.answered || now.Sub(a.began) < h.timing.most+line.Patience(reading.RTT) {
				return nil, wait
			}
		}
		return nil, 0
	}
	wanted := 1
	if h.timing.urgent && !h.answered {
		wanted = reading.Copies()
	}
	for _, a := range h.open {
		if left := a.lateAt(h.timing, reading).Sub(now); left > 0 {
			wanted, wait = wanted-1, min(wait, left)
		}
	}
	if wanted <= 0 {
		return nil, wait
	}
	due = &attempt{path: h.untried[0], number: h.begun, began: now}
	h.untried, h.open, h.begun = h.untried[1:], append(h.open, due), h.begun+1
	return due, 0
}

// finish takes the outcome of an attempt, and reports whether it was accepted.
func (g *Gateways) finish(h *hedging, a *attempt, accept func(*attempt) error) bool {
	h.open = slices.DeleteFunc(h.open, func(o *attempt) bool { return o == a })
	if a.reply.Time.UnixMilli() > 0 { // A gateway that has just started sends no time.
		g.report.Store(&report{a.reply.Time, a.received, a.reply.Roster})
	}
	err := a.err
	if err == nil {
		h.answered, err = true, accept(a)
	}
	busy, isBusy := errors.AsType[*gatewayhttp.BusyError](err)
	switch {
	case err == nil:
		g.promote(a.route.gateway.URL)
	case isBusy:
		h.answered, h.hints = true, append(h.hints, min(busy.RetryAfter, maxGatewayHint))
	case a.err != nil && a.path == a.route.direct:
		g.demote(a.route.gateway.URL)
	}
	return err == nil
}

func (g *Gateways) giveUp(h *hedging) error {
	if !h.answered {
		return &RetryError{lookup.DefaultHint, Offline}
	}
	g.demoteFirst()
	cause := Busy
	if len(h.hints) == 0 { // None said so: they lack a directory, or cannot reach the servers behind them.
		cause = NotReady
	}
	// One of them may be lying, so the shorter hint counts.
	return &RetryError{lookup.Hint(h.hints, min(maxBusy, h.begun)), cause}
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
