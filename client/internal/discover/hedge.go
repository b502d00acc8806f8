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
	// handshakeWork is what a TLS handshake may take beyond its round trip, to send and compute.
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
	urgent      bool // someone is waiting, so a slow line is worth several copies
}

// A try is one path's part in a request.
type try struct {
	path
	number int // of the tries before it
	began  time.Time
	posted atomic.Pointer[time.Time] // nil until it has connected

	// Its outcome.
	reply          message.Reply
	sent, received time.Time // by host.Steady
	bytes          int
	err            error
}

// connect returns once a request would not have to wait for a handshake.
func (g *Gateways) connect(ctx context.Context) error {
	return g.hedge(ctx, nil, timing{}, func(*try) error { return nil })
}

// request sends a request until accept takes an answer. It connects first, so that
// a thin line carries the request once, even if it took several dials.
func (g *Gateways) post(ctx context.Context, request message.Request, t timing, accept func(*try) error) error {
	if err := g.connect(ctx); err != nil {
		return err
	}
	return g.hedge(ctx, wire.Marshal(message.Encode(request)), t, accept)
}

// A race is the state of one call of hedge.
type race struct {
	timing   timing
	untried  []path
	open     []*try
	begun    int
	answered bool            // some gateway has answered, though with nothing that was accepted
	hints    []time.Duration // of those that said "busy"
}

// hedge tries one path, and the next whenever none that is open is on time, until accept
// takes an answer. It tries no path twice. With no body, a try only connects. Accept runs
// on the caller's goroutine, and returns a *gatewayhttp.BusyError to pass on a hint.
//
// The gateway that works becomes the first choice. If none does, the first choice goes
// last, so that a few hostile gateways cannot keep a client from all the rest.
func (g *Gateways) hedge(ctx context.Context, body []byte, t timing, accept func(*try) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &race{timing: t, untried: g.paths()}
	ended := make(chan *try, len(r.untried))
	for ctx.Err() == nil {
		x, wait := r.step(time.Now(), g.line.Read())
		if x != nil {
			g.tries.Go(func() {
				x.err = x.run(ctx, body, t.most)
				ended <- x
			})
			continue
		}
		if wait <= 0 {
			return g.giveUp(r)
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		case x := <-ended:
			if ctx.Err() == nil && g.finish(r, x, accept) {
				return nil
			}
		}
	}
	return ctx.Err()
}

// step returns the next try, if one is due. Otherwise it returns how long to wait
// before asking again, which is not positive if there is nothing left to wait for.
func (r *race) step(now time.Time, reading line.Reading) (due *try, wait time.Duration) {
	wait = time.Second // the reading may change
	if len(r.untried) == 0 || len(r.hints) >= maxBusy {
		// Once one gateway has answered, a slow line no longer excuses the others.
		for _, x := range r.open {
			if !r.answered || now.Sub(x.began) < r.timing.most+line.Patience(reading.RTT) {
				return nil, wait
			}
		}
		return nil, 0
	}
	wanted := 1
	if r.timing.urgent && !r.answered {
		wanted = reading.Copies()
	}
	for _, x := range r.open {
		if left := x.lateAt(r.timing, reading).Sub(now); left > 0 {
			wanted, wait = wanted-1, min(wait, left)
		}
	}
	if wanted <= 0 {
		return nil, wait
	}
	due = &try{path: r.untried[0], number: r.begun, began: now}
	r.untried, r.open, r.begun = r.untried[1:], append(r.open, due), r.begun+1
	return due, 0
}

// finish takes the outcome of a try, and reports whether it was accepted.
func (g *Gateways) finish(r *race, x *try, accept func(*try) error) bool {
	r.open = slices.DeleteFunc(r.open, func(o *try) bool { return o == x })
	if x.reply.Time.UnixMilli() > 0 { // a gateway that has only just started does not know
		g.rumour.Store(&rumour{x.reply.Time, x.received, x.reply.Roster})
	}
	err := x.err
	if err == nil {
		r.answered, err = true, accept(x)
	}
	busy, isBusy := errors.AsType[*gatewayhttp.BusyError](err)
	switch {
	case err == nil:
		g.move(x.route.gateway.URL, first)
	case isBusy:
		r.answered, r.hints = true, append(r.hints, min(busy.RetryAfter, maxGatewayHint))
	case x.err != nil && x.path == x.route.direct:
		g.move(x.route.gateway.URL, last)
	}
	return err == nil
}

func (g *Gateways) giveUp(r *race) error {
	if !r.answered {
		return &RetryError{lookup.DefaultHint, Offline}
	}
	g.moveNth(first, last)
	// One of them may be lying, so the shorter hint counts.
	return &RetryError{lookup.Hint(r.hints, min(maxBusy, r.begun)), Busy}
}

func (x *try) run(ctx context.Context, body []byte, work time.Duration) error {
	if err := x.Connect(ctx); err != nil || body == nil {
		return err
	}
	x.posted.Store(new(time.Now()))
	x.sent = host.Steady()
	answer, err := x.Post(ctx, body, work)
	if err != nil {
		return err
	}
	x.received, x.bytes = host.Steady(), len(body)+len(answer)
	if err = wire.Unmarshal(answer, &x.reply); err == nil && x.reply.Status == message.Retry {
		return &gatewayhttp.BusyError{RetryAfter: x.reply.RetryAfter}
	}
	return err
}

// lateAt returns when another try is worth making beside x.
// Each late try makes it likelier that the line or the servers are slow, and not the
// gateway. So each is given twice as long as the last.
func (x *try) lateAt(t timing, r line.Reading) time.Time {
	if posted := x.posted.Load(); posted != nil {
		return r.Deadline(*posted, 3*r.RTT/2+max(t.usual, handshakeWork)<<x.number)
	}
	// A dial outlives its request. Once it is late, it holds up no later request.
	dial := x.Dialing()
	if !dial.Reached.IsZero() {
		return r.Deadline(dial.Reached, 5*r.RTT/4+handshakeWork)
	}
	began := x.began
	if !dial.Began.IsZero() {
		began = dial.Began
	}
	return began.Add(3 * r.RTT / 2 << x.number)
}
