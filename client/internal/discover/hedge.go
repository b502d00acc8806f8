package discover

import (
	"context"
	"errors"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/schedule"
)

// A timing is a [schedule.Request].
type timing struct {
	usual, most, held time.Duration
	urgent, brief     bool
	crowded           bool // an urgent one always is
	// sequel, if not nil, makes more requests on a path that has answered. They are part of its attempt, so they are hedged too.
	sequel func(context.Context, *attempt) error
}

// An attempt is a request sent on one path.
type attempt struct {
	path
	order *schedule.Attempt // nil outside a race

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
	if err := g.hedge(ctx, nil, timing{brief: t.brief, crowded: t.crowded || t.urgent}, func(*attempt) error { return nil }); err != nil {
		return err
	}
	return g.hedge(ctx, wire.Marshal(message.Encode(request)), t, accept)
}

// hedge drives a [schedule.Race], which sends a body or only connects. Accept runs
// on the caller's goroutine, and returns a *gatewayhttp.BusyError to pass on a hint.
func (g *Gateways) hedge(ctx context.Context, body []byte, t timing, accept func(*attempt) error) (err error) {
	var race *schedule.Race
	g.refresh(g.hiding())
	g.plan(func(v schedule.View) {
		race = g.ranking.Race(schedule.Request{Usual: t.usual, Most: t.most, Held: t.held, Urgent: t.urgent, Brief: t.brief, Empty: body == nil, Crowded: t.crowded || t.urgent, Due: dueOf(ctx)}, v)
	})
	defer g.plan(func(v schedule.View) { race.End(v.Now) })
	for again := true; again; {
		err = g.heat(ctx, race, body, t, accept)
		if err == nil || ctx.Err() != nil || !race.Hidden() {
			break
		}
		g.plan(func(v schedule.View) { again = race.Unhide(v) })
	}
	return err
}

// heat begins the attempts that a race orders, until one is accepted or it gives up.
func (g *Gateways) heat(ctx context.Context, race *schedule.Race, body []byte, t timing, accept func(*attempt) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan *attempt)
	for ctx.Err() == nil {
		var a *attempt
		var wait time.Duration
		var refusal *schedule.Refusal
		g.plan(func(v schedule.View) {
			var order *schedule.Attempt
			order, wait, refusal = race.Step(v)
			if order != nil {
				a = &attempt{path: g.pathOf(order.Path), order: order}
			}
		})
		if refusal != nil {
			return retryError(refusal)
		}
		if a != nil {
			if !g.start(func() { g.try(ctx, a, body, t, ended) }) {
				return retryError(schedule.Unreached())
			}
			continue
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
			g.refresh(race.Hidden())
		case a := <-ended:
			if ctx.Err() == nil && g.finish(race, a, accept) {
				return nil
			}
		}
	}
	return ctx.Err()
}

func retryError(r *schedule.Refusal) error {
	switch {
	case !r.Answered:
		return &RetryError{r.After, Offline}
	case r.Busy:
		return &RetryError{r.After, Busy}
	}
	return &RetryError{r.After, NotReady} // They lack a directory, or cannot reach the servers behind them.
}

// try runs an attempt, and sends it on ended unless ctx ends first.
func (g *Gateways) try(ctx context.Context, a *attempt, body []byte, t timing, ended chan<- *attempt) {
	a.err = a.connect(ctx, a.order.Wide)
	if a.err == nil && body != nil {
		a.err = a.run(ctx, body, t.most)
	}
	if a.err == nil && t.sequel != nil {
		a.err = t.sequel(ctx, a)
	}
	select {
	case ended <- a:
	case <-ctx.Done():
	}
}

// finish takes the outcome of an attempt, and reports whether it was accepted.
func (g *Gateways) finish(race *schedule.Race, a *attempt, accept func(*attempt) error) bool {
	if a.reply.Time.UnixMilli() > 0 { // A gateway that has just started sends no time.
		g.report.Store(&report{a.reply.Time, a.received, a.reply.Roster})
	}
	err := a.err
	if err == nil {
		err = accept(a)
	}
	outcome := schedule.Outcome{Replied: a.err == nil, Accepted: err == nil}
	if busy, ok := errors.AsType[*gatewayhttp.BusyError](err); ok {
		outcome.Busy, outcome.Unproven, outcome.After = true, busy.Unproven, busy.RetryAfter
	}
	g.plan(func(v schedule.View) { race.Ended(a.order, outcome, v) })
	return err == nil
}

func (a *attempt) run(ctx context.Context, body []byte, work time.Duration) error {
	if err := a.connect(ctx, false); err != nil {
		return err
	}
	if a.order != nil {
		a.route.set.plan(func(v schedule.View) { a.order.Sent = v.Now })
	}
	a.sent = host.Steady()
	answer, err := a.Post(ctx, body, work)
	if err != nil {
		return err
	}
	a.received, a.bytes = host.Steady(), len(body)+len(answer)
	err = wire.Unmarshal(answer, &a.reply)
	if err == nil && a.reply.Status == message.Retry {
		return &gatewayhttp.BusyError{RetryAfter: a.reply.RetryAfter}
	}
	return err
}

// sample returns the time in a reply that the attempt brought.
func (a *attempt) sample(reply message.Reply) timebound.Sample {
	return timebound.Sample{Said: timebound.Exactly(reply.Time), Sent: a.sent, Received: a.received}
}
