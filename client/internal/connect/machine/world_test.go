package machine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel"
)

// What a relay does for the client.
const (
	works    = "works"
	blocked  = "blocked"  // silent, but it answers its portal
	dead     = "dead"     // silent, and its home is given a successor
	away     = "away"     // silent to its portal too, for a while
	refuses  = "refuses"  // resets connections, as while it restarts
	swallows = "swallows" // proves its key, and forwards nothing
	empty    = "empty"    // passes handshakes, and nothing more
	freezes  = "freezes"  // passes 7 KB of each connection
	fickle   = "fickle"   // stalls, recovers, passes 2 KB and stalls again
	full     = "full"
	unseated = "unseated" // its portal says that it is not in service
)

// What the council does, unless it gives the check result of that name to every complaint.
const (
	honest = "honest"
	busy   = "busy" // with complaints, but it redeems
	mute   = "mute" // to complaints, but it redeems
	down   = "down"
	forgot = "forgot" // the client's identity, as after a restore
)

var results = map[string]message.CheckResult{
	"alive": message.Alive, "refilled": message.Refilled, "vacant": message.Vacant,
	"unheard": message.Unheard, "stalled": message.Stalled, "blocked": message.Blocked,
}

// wordLife is how long the council goes on believing that a relay is responsive after it has stopped.
const wordLife = 300 * time.Millisecond

// proxyRTT is the round trip to a local proxy, as the client's meter has it.
const proxyRTT = 50 * time.Millisecond

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// A world runs a Machine on a fake clock, among a fake line, relays, tunnel and council.
// The person in it always has something to load.
type world struct {
	random, pingLoss  *rand.Rand
	now               time.Time
	queue             []timer
	log, logAtPayment []string

	rtt, councilDelay time.Duration
	loss              float64       // of each packet
	clockBehind       time.Duration // the client's, by the council's
	offline           bool
	earlyProxy        bool // a local proxy says "succeeded" before it dials, and its round trip is taken for the line's
	resets            bool // while the line is down, what is sent fails at once
	private           bool
	portalsStalled    bool
	gatewayOpen       bool
	muteGateways      int           // how many of the first ignore pings
	patience          time.Duration // if set, the tunnel is late only after this, says what it is owed, and once late never recovers
	noSuccessors      bool          // the home of a dead relay is vacant
	unregistered      bool          // a successor has no registration, and the council puts off each move that does not insist
	council           string
	vouchers          int
	puzzle            time.Duration
	fresh             []string // what the next new relays do; after those, they work

	relays  []*relay // all that there have been
	home    []*relay // those that the client's home has had
	machine *machine.Machine
	saved   wallet.Paths
	reading line.Reading
	wakes   int // names the latest deadline
	due     time.Time
	view    machine.View
	solving bool
	open    map[machine.ID]machine.Action
	conn    *conn
	dialled *relay // by the dial that has just reached its portal

	paid, dials int
	lastPaid    time.Time
	trickled    bool                 // a connection has answered for over 15 s
	lastBytes   time.Time            // when the person last got any
	onAction    func(machine.Action) // may be nil
}

type timer struct {
	at time.Time
	do func()
}

type relay struct {
	wallet.Relay
	name, state string
	changed     time.Time
	responsive  time.Time // since when its portal has watched it answer; zero if it is not watched
	cuts        int       // connections that stalled after delivering something
	left        bool      // someone has paid to leave it
	warm        time.Time // it is not responsive before this
}

type conn struct {
	machine.Tunnel
	via          *relay
	began, heard time.Time
	frozen       bool // it passes nothing more, whatever its relay does
}

func newWorld(seed uint64) *world {
	return &world{
		random: rand.New(rand.NewPCG(seed, 0)), pingLoss: rand.New(rand.NewPCG(seed, 1)), now: epoch, rtt: 160 * time.Millisecond,
		council: honest, vouchers: 2, puzzle: 30 * time.Second, open: map[machine.ID]machine.Action{},
	}
}

func (w *world) after(d time.Duration, do func()) {
	at := w.now.Add(d)
	i, _ := slices.BinarySearchFunc(w.queue, at.Add(1), func(t timer, at time.Time) int { return t.at.Compare(at) })
	w.queue = slices.Insert(w.queue, i, timer{at, do})
}

func (w *world) run(d time.Duration) {
	end := w.now.Add(d)
	for len(w.queue) > 0 && !w.queue[0].at.After(end) {
		t := w.queue[0]
		w.queue, w.now = w.queue[1:], t.at
		t.do()
	}
	w.now = end
}

func (w *world) say(format string, args ...any) {
	w.log = append(w.log, fmt.Sprintf("%7.2f  ", w.now.Sub(epoch).Seconds())+fmt.Sprintf(format, args...))
}

// seat gives the client's home a new relay.
func (w *world) seat(carrier kinds.Kind) *relay {
	r := &relay{name: string(rune('A' + len(w.relays))), state: works}
	r.Key, r.Contact.Carrier = record.Key{byte(len(w.relays) + 1)}, uint8(carrier)
	if len(w.fresh) > 0 {
		r.state, w.fresh = w.fresh[0], w.fresh[1:]
	}
	w.relays, w.home = append(w.relays, r), append(w.home, r)
	return r
}

func (w *world) relay(key record.Key) *relay { return w.relays[key[0]-1] }

func (w *world) set(r *relay, state string) {
	if r.state == refuses { // It has just attached.
		r.warm = w.now.Add(3 * time.Second)
	}
	if r.state == away || r.state == refuses {
		r.responsive = time.Time{}
	}
	r.state, r.changed = state, w.now
}

func (w *world) stallPortals(stalled bool) {
	w.portalsStalled = stalled
	for _, r := range w.relays {
		r.responsive = time.Time{}
	}
}

// launch opens the app on what it last saved.
func (w *world) launch() {
	clear(w.open)
	w.queue, w.solving, w.due = nil, false, time.Time{}
	w.conn, w.gatewayOpen, w.view = nil, false, machine.View{}
	w.reading = line.Reading{RTT: 200 * time.Millisecond}
	w.machine = machine.New(len(w.home) > 0, w.saved, w.random.Int64N)
	w.stepTunnel()
}

func (w *world) stepTunnel() {
	if w.conn == nil {
		w.step(machine.Tunnel{})
		return
	}
	w.step(w.conn.Tunnel)
}

func (w *world) step(e machine.Event) {
	actions, next := w.machine.Step(machine.Now{Time: w.now, Date: w.now, Due: w.due, Line: w.reading, Voucher: w.vouchers > 0, Private: w.private}, e)
	if w.due = next; !next.After(w.now) {
		panic("the next deadline has passed")
	}
	for _, a := range actions {
		if w.onAction != nil {
			w.onAction(a)
		}
		w.do(a)
	}
	w.wakes++
	if wake := w.wakes; next != machine.Never {
		w.after(next.Sub(w.now), func() {
			if wake == w.wakes {
				w.stepTunnel()
			}
		})
	}

	before := w.view
	if w.view = w.machine.View(); w.view.Line != before.Line && w.view.Line != "" {
		w.say("tell the person that the line is %s", w.view.Line)
	}
	if w.private && w.view.Phase == machine.Waiting && !w.view.RetryAt.After(w.now) {
		w.say("tell the person to wait for a try that has begun")
	}
	if w.view.NeedsVoucher && !w.solving {
		w.say("begin a puzzle")
		w.solving = true
		w.after(w.puzzle, func() {
			w.say("  a voucher arrives")
			w.solving, w.vouchers = false, w.vouchers+1
			w.step(machine.GotVoucher{})
		})
	}
}

func (w *world) do(action machine.Action) {
	switch a := action.(type) {
	case machine.Dial:
		w.open[a.ID], w.dials = a, w.dials+1
		w.say("dial %s", w.relay(a.Relay.Key).name)
		w.dial(a.ID, w.relay(a.Relay.Key))
	case machine.Use:
		w.say("use %s", w.dialled.name)
		w.conn = &conn{Tunnel: machine.Tunnel{State: tunnel.Up}, via: w.dialled, began: w.now, heard: w.now}
		w.carry(w.conn)
	case machine.OpenGateway:
		w.open[a.ID] = a
		w.say("open a gateway")
		w.handshake(a.ID)
	case machine.Ping:
		w.open[a.ID] = a
		w.ping(a.ID)
	case machine.Lookup:
		w.open[a.ID] = a
		w.say("ask the replicas")
		w.post(a.ID, 0, func(reply func(func())) { reply(func() { w.looked(a.ID) }) })
	case machine.Complain:
		w.open[a.ID] = a
		w.say("complain%s", map[bool]string{true: ", and offer a voucher"}[a.Offer])
		w.post(a.ID, w.councilDelay, func(reply func(func())) { w.judge(a, reply) })
	case machine.Move:
		w.open[a.ID] = a
		w.say("redeem a voucher%s", strings.TrimSuffix(": "+w.machine.View().Reason, ": "))
		w.post(a.ID, w.councilDelay, func(reply func(func())) {
			if w.council == down || w.unregistered && !a.Insists {
				reply(func() { w.fail(a.ID, "the council is down") })
			} else {
				w.pay(a.ID, reply)
			}
		})
	case machine.Cancel:
		if c, ok := w.open[a.ID].(machine.Complain); ok && c.Offer {
			w.say("stop waiting for the answer to the offer")
		}
		delete(w.open, a.ID)
	case machine.Save:
		w.saved = a.Paths
	}
}

// cross sends a packet of a dial or a request over the line. One that is lost is sent
// again, as by TCP, until its sender gives up.
func (w *world) cross(id machine.ID, arrived func()) { w.resend(id, 0, arrived) }

func (w *world) resend(id machine.ID, tries int, arrived func()) {
	timeout := max(time.Second, 2*w.rtt) << tries
	switch action := w.open[id]; {
	case action == nil:
	case !w.offline && w.random.Float64() >= w.loss:
		w.after(w.rtt/2, func() {
			if w.open[id] != nil {
				arrived()
			}
		})
	case tries < 3 && !w.resets:
		w.after(timeout, func() { w.resend(id, tries+1, arrived) })
	case w.resets:
		w.after(proxyRTT, func() { w.giveUp(id) })
	default:
		w.giveUp(id)
	}
}

func (w *world) giveUp(id machine.ID) {
	if _, isDial := w.open[id].(machine.Dial); isDial {
		w.end(id, machine.DialFailed{ID: id})
	} else {
		w.end(id, machine.Done{ID: id, Failure: &machine.Failure{Reason: "offline", Offline: true, RetryAfter: time.Second}})
	}
}

func (w *world) hear() {
	if w.reading = (line.Reading{RTT: w.rtt, Heard: w.now}); w.earlyProxy {
		w.reading.RTT = proxyRTT
	}
}

func (w *world) end(id machine.ID, e machine.Event) {
	if w.open[id] != nil {
		delete(w.open, id)
		w.step(e)
	}
}

func (w *world) fail(id machine.ID, why string) {
	w.say("  %s", why)
	w.end(id, machine.Done{ID: id, Failure: &machine.Failure{Reason: why, RetryAfter: time.Second}})
}

// roundTrip calls answered if a relay answers, which it does unless it is silent.
func (w *world) roundTrip(id machine.ID, r *relay, answered func()) {
	w.cross(id, func() {
		if r == nil || r.state != blocked && r.state != dead && r.state != away {
			w.cross(id, func() { w.hear(); answered() })
		}
	})
}

func (w *world) dial(id machine.ID, r *relay) {
	greeted := func() {
		w.step(machine.Reached{ID: id, Stage: tunnel.ReachedRelay})
		switch {
		case r.state == swallows || w.portalsStalled && r.state != full || w.open[id] == nil:
		case r.state == full || r.state == unseated:
			w.say("  %s is %s", r.name, r.state)
			w.end(id, machine.DialFailed{ID: id, Full: map[string]*tunnel.FullError{full: tunnel.ErrPortalFull, unseated: tunnel.ErrNotInService}[r.state]})
		default:
			w.dialled = r
			w.end(id, machine.Reached{ID: id, Stage: tunnel.ReachedPortal})
		}
	}
	if w.earlyProxy {
		w.after(proxyRTT/2, func() {
			w.hear()
			w.step(machine.Reached{ID: id, Stage: tunnel.ReachedAddress})
		})
	}
	w.roundTrip(id, r, func() {
		if r.state == refuses {
			w.end(id, machine.DialFailed{ID: id})
			return
		}
		if !w.earlyProxy {
			w.step(machine.Reached{ID: id, Stage: tunnel.ReachedAddress})
		}
		if kinds.Kind(r.Contact.Carrier) == kinds.UDP {
			greeted()
		} else {
			w.roundTrip(id, r, greeted)
		}
	})
}

// carry is the tunnel: once a round trip, it delivers what its relay lets through.
func (w *world) carry(c *conn) {
	w.after(w.rtt, func() {
		if w.conn != c {
			return
		}
		before, lateAfter := c.Tunnel, 400*time.Millisecond+2*w.rtt
		passes := c.via.state == works || c.via.state == freezes && c.Delivered < 7000
		if c.via.state == fickle {
			passes = c.Delivered == 0 && c.State == tunnel.Late
		}
		if w.patience > 0 {
			lateAfter, passes = w.patience, passes && c.State == tunnel.Up
		}
		switch silence := w.now.Sub(c.heard); {
		case passes && !c.frozen && !w.offline && !w.portalsStalled:
			w.hear()
			c.State, c.Answered, c.Delivered, c.heard, w.lastBytes = tunnel.Up, true, c.Delivered+3500, w.now, w.now
		case silence > 45*time.Second || c.via.state == refuses:
			c.State = tunnel.Down
		case silence > lateAfter:
			c.State = tunnel.Late
		}
		if w.patience > 0 {
			c.Owed = w.now.Sub(c.heard)
		}
		if c.Answered && before.State == tunnel.Up && w.now.Sub(c.began) > 15*time.Second {
			w.trickled = true
		}
		if before.State == tunnel.Up && c.State != tunnel.Up && c.Delivered > 0 {
			c.via.cuts++
		}
		if c.State != before.State {
			w.say("  the tunnel %s", map[tunnel.State]string{tunnel.Up: "answers", tunnel.Late: "is late", tunnel.Down: "breaks"}[c.State])
		}
		if c.State != tunnel.Down {
			w.carry(c)
		}
		if c.State != before.State || c.Answered != before.Answered {
			w.stepTunnel()
		}
	})
}

func (w *world) handshake(id machine.ID) {
	if w.gatewayOpen {
		w.after(0, func() { w.end(id, machine.Done{ID: id}) })
		return
	}
	w.roundTrip(id, nil, func() {
		w.stepTunnel()
		w.roundTrip(id, nil, func() {
			w.gatewayOpen = true
			w.end(id, machine.Done{ID: id})
		})
	})
}

// ping asks the gateways in turn. Its losses are drawn apart from the others, and transcripts leave it out.
func (w *world) ping(id machine.ID) {
	passes := func() bool { return w.open[id] != nil && !w.offline && w.pingLoss.Float64() >= w.loss }
	for i := w.muteGateways; i < line.Pings; i++ {
		w.after(time.Duration(i)*w.reading.PingGap(), func() {
			if passes() {
				w.after(w.rtt, func() {
					if passes() {
						w.hear()
						w.end(id, machine.Done{ID: id})
					}
				})
			}
		})
	}
}

// request takes a request to servers that are so far behind the gateway.
func (w *world) post(id machine.ID, delay time.Duration, serve func(reply func(func()))) {
	w.cross(id, func() {
		w.after(delay, func() {
			if w.open[id] == nil {
				return
			}
			serve(func(answered func()) {
				w.after(delay, func() { w.cross(id, func() { w.hear(); answered() }) })
			})
		})
	})
}

func (w *world) seated() (relays []wallet.Relay) {
	for _, r := range w.home {
		if r.state != dead {
			relays = append(relays, r.Relay)
		}
	}
	return relays
}

func (w *world) looked(id machine.ID) {
	w.step(machine.Found{Relays: w.seated()})
	w.end(id, machine.Done{ID: id})
}

// pay spends a voucher. Its home is the client's only if the answer arrives.
func (w *world) pay(id machine.ID, reply func(func())) {
	w.paid, w.lastPaid = w.paid+1, w.now
	w.logAtPayment = slices.Clone(w.log[max(0, len(w.log)-80):])
	reply(func() {
		w.vouchers, w.home = w.vouchers-1, nil
		r := w.seat(kinds.TCP)
		w.say("  a new home, with %s", r.name)
		w.end(id, machine.Moved{Relays: []wallet.Relay{r.Relay}})
	})
}

// judge follows the council's rule: an offer is spent if the relay was responsive when the client failed.
func (w *world) judge(a machine.Complain, reply func(func())) {
	answer := func(result string, relays ...wallet.Relay) {
		reply(func() {
			w.say("  the council says %s", result)
			w.end(a.ID, machine.Done{ID: a.ID, Result: results[result], Relays: relays, NoRecord: w.unregistered})
		})
	}
	again := func(wait time.Duration, first func()) {
		w.after(wait, func() {
			if first(); w.open[a.ID] != nil {
				w.judge(a, reply)
			}
		})
	}
	r := w.home[len(w.home)-1]
	failed := a.FailedAt.Add(-w.clockBehind)
	heardSince := !r.responsive.IsZero() && r.changed.After(failed) && w.now.Sub(r.changed) <= wordLife
	switch _, scripted := results[w.council]; {
	case scripted:
		answer(w.council)
	case w.council == forgot:
		reply(func() {
			w.say("  the council knows no such identity")
			w.end(a.ID, machine.Done{ID: a.ID, Failure: &machine.Failure{Reason: "unknown", Unknown: true}})
		})
	case w.council == mute:
		w.after(20*time.Second, func() { reply(func() { w.fail(a.ID, "the council did not answer") }) })
	case w.council != honest:
		reply(func() { w.fail(a.ID, "the council is "+w.council) })
	case r.state == dead && w.noSuccessors:
		answer("vacant")
	case r.state == dead:
		again(500*time.Millisecond, func() {
			if w.home[len(w.home)-1] == r {
				w.seat(kinds.TCP)
			}
		})
	case !slices.Contains(a.Tried, r.Key):
		answer("refilled", r.Relay)
	case w.portalsStalled:
		w.after(5*time.Second, func() { answer("stalled") })
	case (r.state == away || r.state == refuses) && !heardSince:
		again(100*time.Millisecond, func() {})
	case r.responsive.IsZero():
		again(60*time.Millisecond, func() { r.responsive = w.now })
	case r.responsive.After(failed) || r.warm.After(failed) || a.Hasty && !r.left:
		answer("alive")
	case a.Offer:
		w.pay(a.ID, reply)
	default:
		answer("blocked")
	}
}
