package discover

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/internal/front"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/line"
	"example.com/hopscotch/internal/lookup"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// handshakeWork is what a TLS handshake may take beyond its round trip, to send and compute.
const handshakeWork = 200 * time.Millisecond

// An exchange is a gateway's answer to a post.
type exchange struct {
	gateway        record.Gateway
	reply          message.Reply
	sent, received time.Time
	size           int
	err            error
}

// failure returns the exchange that an error stands for. Being turned away is an answer.
func failure(err error) exchange {
	if busy, ok := errors.AsType[*front.BusyError](err); ok {
		return exchange{reply: message.Later(busy.RetryAfter, "")}
	}
	return exchange{err: err}
}

func (p *path) post(ctx context.Context, body []byte, work time.Duration) exchange {
	sent := host.Steady()
	answer, err := p.Post(ctx, body, work)
	if err != nil {
		return failure(err)
	}
	x := exchange{sent: sent, received: host.Steady(), size: len(body) + len(answer)}
	x.err = wire.Unmarshal(answer, &x.reply)
	return x
}

// A timing says how long the servers behind a gateway take over a request.
type timing struct {
	usual, most time.Duration
	urgent      bool // someone is waiting, so a slow line is worth several copies
}

// An attempt is one path's part in a post.
type attempt struct {
	path  *path
	stage stage
	since time.Time // when it reached that stage
}

type stage int

const (
	untried stage = iota
	connecting
	ready // connected
	posted
	over // answered, or failed
)

// A posting is one request on its way through whichever gateway works.
//
// A late handshake starts another with the next gateway. The request itself is sent only
// on the first connection that is ready, and again only if its answer is late. So a
// lost packet costs little time, and a thin line carries the request once.
type posting struct {
	g        *Gateways
	ctx      context.Context
	timing   timing
	send     func(context.Context, *path) exchange
	attempts []*attempt
	posts    int // sent so far
	events   chan event
}

// An event ends a stage of an attempt. It has no exchange if a handshake went well.
type event struct {
	*attempt
	*exchange
}

// Connect returns once a post would not have to wait for a handshake, so that the
// caller can decide at the last moment what to ask.
func (g *Gateways) Connect(ctx context.Context) error {
	nothing := func(context.Context, *path) exchange { return exchange{} }
	return g.try(ctx, timing{}, nothing, func(x exchange) error { return x.reply.Decode(nil) })
}

// post sends a request through one gateway, and through the next whenever one
// fails or is late, until accept takes an answer. Accept runs on the caller's goroutine.
func (g *Gateways) post(ctx context.Context, request message.Request, t timing, accept func(exchange) error) error {
	body := wire.Marshal(message.NewPost(request))
	send := func(ctx context.Context, p *path) exchange { return p.post(ctx, body, t.most) }
	first := g.noteWaiting()
	err := g.try(ctx, t, send, accept)
	withdrawnInTime := ctx.Err() != nil && first && !g.Failing() // which says nothing against the gateways
	if err == nil || withdrawnInTime {
		g.clearWaiting()
	}
	return err
}

// try runs a posting, and reorders the gateways by how they did.
func (g *Gateways) try(ctx context.Context, t timing, send func(context.Context, *path) exchange, accept func(exchange) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := &posting{g: g, ctx: ctx, timing: t, send: send}
	for _, path := range g.paths() {
		p.attempts = append(p.attempts, &attempt{path: path})
	}
	p.events = make(chan event, len(p.attempts))

	var hints []time.Duration
	useless := 0 // answers that accept did not take
	for {
		alarm := line.NewAlarm(time.Second)
		if !p.step(&alarm, useless) {
			if useless == 0 {
				return &RetryError{After: lookup.DefaultHint, Cause: Offline}
			}
			g.replaceGuard()
			// Any of them may be lying, so the shortest hint counts.
			return &RetryError{After: min(lookup.Hint(hints, useless), maxHearsay), Cause: Busy}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-alarm.Ring():
		case e := <-p.events:
			if e.exchange == nil {
				e.stage = ready
				continue
			}
			e.stage = over
			if e.err != nil {
				if ctx.Err() == nil && e.path == e.path.route.direct {
					g.move(e.path.route, record.MaxGateways)
				}
				continue
			}
			e.gateway = e.path.route.gateway
			g.note(*e.exchange)
			if accept(*e.exchange) == nil {
				g.move(e.path.route, 0)
				return nil
			}
			if e.reply.Status == message.Retry {
				hints = append(hints, e.reply.RetryAfter)
			}
			useless++
		}
	}
}

// step starts whatever is due, given how many gateways have given useless
// answers. It reports whether there is anything left to wait for.
func (p *posting) step(alarm *line.Alarm, useless int) bool {
	reading := p.g.Read()
	firstAt := func(s stage) *attempt {
		if i := slices.IndexFunc(p.attempts, func(a *attempt) bool { return a.stage == s }); i >= 0 {
			return p.attempts[i]
		}
		return nil
	}
	onTime := func(s stage) (n int) {
		for _, a := range p.attempts {
			if a.stage == s && !alarm.Past(p.deadline(a, reading)) {
				n++
			}
		}
		return n
	}
	copies := 1
	if p.timing.urgent && useless == 0 {
		copies = reading.Copies()
	}
	switch {
	case onTime(posted) >= copies:
		return true
	case firstAt(ready) != nil:
		p.begin(firstAt(ready), posted)
	case onTime(posted)+onTime(connecting) >= copies:
		return true
	case firstAt(untried) != nil:
		p.begin(firstAt(untried), connecting)
	default:
		// Every path has been tried. Once one gateway has answered, a slow line no longer
		// excuses the others, so the wait for them has an end.
		return slices.ContainsFunc(p.attempts, func(a *attempt) bool {
			open := a.stage == posted || a.stage == connecting
			giveUp := a.since.Add(p.timing.most + line.Patience(reading.RTT))
			return open && (useless == 0 || !alarm.Past(giveUp))
		})
	}
	return p.step(alarm, useless)
}

// deadline returns when another path is worth trying beside an attempt.
func (p *posting) deadline(a *attempt, r line.Reading) time.Time {
	if a.stage == posted {
		// Each late post makes it likelier that the servers are slow, and not the gateway.
		return r.Deadline(a.since, 3*r.RTT/2+time.Duration(p.posts)*max(p.timing.usual, handshakeWork))
	}
	if reached := a.path.reached.Load(); reached != nil && reached.After(a.since) {
		return r.Deadline(*reached, 5*r.RTT/4+handshakeWork)
	}
	// A dial outlives its post. Once it is late, it holds up no later post.
	began := a.since
	if dialed := a.path.dialing.Load(); dialed != nil && dialed.Before(began) {
		began = *dialed
	}
	// Each late dial makes it likelier that the line is slow, and shows the client to one more gateway.
	return began.Add(3 * r.RTT / 2 << slices.Index(p.attempts, a))
}

func (p *posting) begin(a *attempt, s stage) {
	a.stage, a.since = s, time.Now()
	if s == posted {
		p.posts++
		p.g.wg.Go(func() { p.events <- event{a, new(p.send(p.ctx, a.path))} })
		return
	}
	p.g.wg.Go(func() {
		if err := a.path.Connect(p.ctx); err != nil {
			p.events <- event{a, new(failure(err))}
			return
		}
		p.events <- event{attempt: a}
	})
}

// note keeps what a gateway said of the time and the roster: see rumours.
func (g *Gateways) note(x exchange) {
	if x.reply.Time.UnixMilli() <= 0 { // a front's refusal, or a gateway that has only just started
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.heard = &timebound.Witness{Said: timebound.Exactly(x.reply.Time), Sent: x.sent, Received: x.received}
	g.roster = x.reply.Roster
}
