package client_test

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"example.com/hopscotch/internal/ask/client"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/tunnel"
)

// proxyRTT is the round trip to a local proxy, as the client's meter has it.
const proxyRTT = 50 * time.Millisecond

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// A world runs one client's Machine on a fake clock, with a fake line and tunnel, among the servers of servers_test.go.
type world struct {
	random            *rand.Rand
	flaw              flaw
	now               time.Time
	queue             timers
	timersMade        int
	log, logAtPayment []string

	// The client's line.
	rtt          time.Duration
	loss         float64 // of each packet
	offline      bool
	earlyProxy   bool          // a local proxy says "succeeded" before it dials, and its round trip is taken for the line's
	unknownProxy bool          // the client has not been told of that
	stopsTLS     bool          // to relays, once they have taken the connection
	resets       bool          // while the line is down, what is sent fails at once
	noRoute      bool          // the machine lacks the family of the first relay's address, so dials of that fail at once
	resolver     string        // if set, each dial of a relay first asks one that works, is dead, or refuses
	dropsUDP     bool          // its queue is full, and only TCP gets through
	gatewayWakes time.Time     // until then it stands still, and its kernel keeps what comes
	holeLag      time.Duration // if set, the datagram that opens a hole comes so long after its receipt, even in a block
	muteGateways bool          // the first line.Pings of them ignore pings
	allMute      bool          // and so do the rest
	patience     time.Duration // if set, the tunnel is late only after this, and once late never recovers
	rate         uint64        // bytes that the person loads in each round trip; if none, nothing is owed

	narrow func() machine.Narrow // if set, frames crawl, and this is what a comparison finds

	// The servers.
	councilDelay time.Duration // one way, between any member and anyone else
	reportLoss   float64       // of portals' facts
	portLoss     float64       // of portals' handshakes at the client's relays
	holdMoves    time.Duration // a gateway keeps each move for so long before it passes it on
	council      string
	held         *heldQuestion
	seating      *seating.State
	portals      []*portal
	all          []*relay
	relays       []*relay // those that the client's homes have had
	fresh        []string // what the next of those do; after that, they work
	lifeline     *relay   // nil if there is none

	// The client.
	identity    record.Key // zero for a newcomer
	offered     bool
	private     bool
	agreed      bool // to dials without TLS
	vouchers    int
	puzzle      time.Duration
	solving     bool
	saved       saved.Paths
	machine     *client.Machine
	pausedUntil time.Time
	lateness    time.Duration // of every timer
	dialsWake   time.Time     // until then no dial of a relay gets a processor
	starved     bool          // its meter says so
	dropping    bool          // likewise
	launches    int
	reading     line.Reading
	clockDoubt  time.Duration // half the width of its span of the network's time; zero if it has none
	wrongClock  bool          // relays ignore the flights that it sends without one
	wakes       int           // names the latest deadline
	due         time.Time
	view        machine.View
	open        map[machine.ID]machine.Action
	gatewayOpen bool
	conn        *conn
	dialled     *relay          // by the dial that has just reached its portal
	evidence    client.Evidence // the last that it decided on
	lastTold    string

	paid, adopted, dials, requests int
	lastPaid                       time.Time
	trickled                       bool                 // a connection has answered for over 15 s
	lastBytes                      time.Time            // when the person last got any
	onAction                       func(machine.Action) // may be nil
}

type timer struct {
	at     time.Time
	number int
	do     func()
}

type timers []timer

func (t timers) Len() int      { return len(t) }
func (t timers) Swap(i, j int) { t[i], t[j] = t[j], t[i] }
func (t timers) Less(i, j int) bool {
	return t[i].at.Before(t[j].at) || t[i].at.Equal(t[j].at) && t[i].number < t[j].number
}
func (t *timers) Push(x any) { *t = append(*t, x.(timer)) }
func (t *timers) Pop() (last any) {
	*t, last = (*t)[:len(*t)-1], (*t)[len(*t)-1]
	return last
}

type conn struct {
	machine.Tunnel
	via          *relay
	began, heard time.Time
	frozen       bool // it passes nothing more, whatever its relay does
	tested       bool
}

// newWorld returns a world at its epoch, whose servers have been up for a while. The client has a home, and knows no relay.
func newWorld(seed uint64) *world {
	const upFor = 15 * time.Second
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), now: epoch.Add(-upFor), rtt: 160 * time.Millisecond, rate: 3500,
		council: honest, vouchers: 2, puzzle: 30 * time.Second, clockDoubt: 100 * time.Millisecond,
	}
	w.found()
	w.run(upFor)
	return w
}

// know gives the client its home's relay.
func (w *world) know(carrier kinds.Kind) *relay {
	r := w.inService()
	r.Contact.Carrier = uint8(carrier)
	w.saved.Relays = append(w.saved.Relays, r.Relay)
	return r
}

func (w *world) addLifeline(state string) {
	w.lifeline = &relay{name: "the lifeline", state: state, portal: &portal{state: works}}
}

func (w *world) after(d time.Duration, do func()) {
	w.timersMade++
	heap.Push(&w.queue, timer{w.now.Add(d), w.timersMade, do})
}

func (w *world) every(d time.Duration, do func()) {
	w.after(d, func() {
		do()
		w.every(d, do)
	})
}

// later is after, for something that stops with the app.
func (w *world) later(d time.Duration, do func()) {
	launch := w.launches
	w.after(d, func() {
		switch {
		case w.launches != launch:
		case w.now.Before(w.pausedUntil):
			w.later(w.pausedUntil.Sub(w.now), do)
		default:
			do()
		}
	})
}

func (w *world) run(d time.Duration) {
	end := w.now.Add(d)
	for len(w.queue) > 0 && !w.queue[0].at.After(end) {
		t := heap.Pop(&w.queue).(timer)
		w.now = t.at
		t.do()
	}
	w.now = end
}

// within runs until something is so, and reports whether that took no longer than a limit.
func (w *world) within(limit time.Duration, so func() bool) bool {
	for end := w.now.Add(limit); !so(); w.run(50 * time.Millisecond) {
		if !w.now.Before(end) {
			return false
		}
	}
	return true
}

func (w *world) say(format string, args ...any) {
	w.log = append(w.log, fmt.Sprintf("%7.2f  ", w.now.Sub(epoch).Seconds())+fmt.Sprintf(format, args...))
}

// carried reports whether the person is getting bytes by any path, and online whether that is a relay.
func (w *world) carried() bool { return w.conn != nil && w.now.Sub(w.lastBytes) <= w.rtt }
func (w *world) online() bool  { return w.carried() && w.conn.via != w.lifeline && w.conn.Answered }

// successors counts the relays that the client's homes have been given free.
func (w *world) successors() int { return len(w.relays) - 1 - w.adopted }

// launch opens the app on what it last saved.
func (w *world) launch() {
	w.launches++
	w.open, w.solving, w.due = map[machine.ID]machine.Action{}, false, time.Time{}
	w.conn, w.gatewayOpen, w.view, w.lastTold = nil, false, machine.View{}, ""
	w.reading = line.Reading{RTT: 200 * time.Millisecond}
	if w.flaw == restartsForget {
		w.saved.Unserved = saved.Unserved{}
	}
	w.machine = client.New(w.identity != record.Key{}, w.saved, w.random.Int64N)
	w.machine.Mislead(w.tamper)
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
	now := machine.Now{Time: w.now, Date: w.now, Due: w.due, Line: w.reading, Voucher: w.vouchers > 0, Offered: w.offered, Private: w.private, Lifeline: w.lifeline != nil}
	now.Proxied, now.WithoutTLS = w.earlyProxy && !w.unknownProxy, w.agreed
	now.Starved, now.Dropping = w.starved && w.flaw != shortagesAreIgnored, w.dropping && w.flaw != shortagesAreIgnored
	if w.clockDoubt > 0 {
		now.Clock = timebound.Span{Earliest: w.now.Add(-w.clockDoubt), Latest: w.now.Add(w.clockDoubt)}
	}
	now.Lifeline, now.Offered = now.Lifeline && w.flaw != noLifeline, now.Offered && w.flaw != offersAreForgotten
	actions, next := w.machine.Step(now, e)
	if w.due = next; !next.After(w.now) {
		panic("the next deadline has passed")
	}
	before := w.view
	w.view = w.machine.View()
	for _, a := range actions {
		if w.onAction != nil {
			w.onAction(a)
		}
		w.do(a)
	}
	w.wakes++
	if wake := w.wakes; next != machine.Never {
		w.later(next.Sub(w.now)+w.lateness, func() {
			if wake == w.wakes {
				w.stepTunnel()
			}
		})
	}

	if w.view.Line != before.Line && w.view.Line != "" {
		w.say("tell the person that the line is %s", w.view.Line)
	}
	if w.view.Phase == machine.Waiting && w.view.RetryAt.Before(w.now) {
		w.say("tell the person to wait for a try that has begun")
	}
	if w.view.Lifeline && w.view.Phase == machine.Connected {
		panic("the lifeline is counted as a relay")
	}
	if w.view.NeedsVoucher && !w.solving {
		w.say("begin a puzzle")
		w.solving = true
		w.later(w.puzzle, func() {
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
		r := w.relay(a.Relay.Key)
		if wait := w.dialsWake.Sub(w.now); wait > 0 {
			w.call(a.ID, r, func() {}) // Behind NAT it is the flight that waits.
			w.later(wait, func() { w.step(machine.Sent{ID: a.ID}); w.dial(a.ID, r) })
			break
		}
		w.later(0, func() { w.step(machine.Sent{ID: a.ID}) })
		w.resolve(a.ID, func() { w.call(a.ID, r, func() { w.dial(a.ID, r) }) })
	case machine.DialLifeline:
		w.open[a.ID] = a
		w.say("dial the lifeline")
		w.dial(a.ID, w.lifeline)
	case machine.Use:
		w.say("use %s", w.dialled.name)
		w.conn = &conn{Tunnel: machine.Tunnel{State: tunnel.Up}, via: w.dialled, began: w.now, heard: w.now}
		w.carry(w.conn)
	case machine.Test:
		w.say("test the connection")
		w.conn.tested = true
	case machine.Compare:
		w.open[a.ID] = a
		w.later(21*time.Second, func() { w.end(a.ID, machine.Compared{ID: a.ID, Narrow: w.narrow()}) })
	case machine.OpenGateway:
		w.open[a.ID] = a
		w.handshake(a.ID, func() { w.end(a.ID, machine.Done{ID: a.ID}) })
	case machine.Ping:
		w.open[a.ID], w.requests = a, w.requests+1
		if to := map[bool]*relay{true: w.lifeline}[a.Lifeline]; a.Lifeline && to.state == works || !a.Lifeline && !w.muteGateways {
			w.exchange(a.ID, to, request, func() { w.end(a.ID, machine.Done{ID: a.ID}) })
		} else if a.Wide && !a.Lifeline && !w.allMute {
			w.later(line.Pings*w.reading.PingGap()+2*w.rtt, func() {
				w.exchange(a.ID, nil, request, func() { w.muteGateways = false; w.end(a.ID, machine.Done{ID: a.ID}) })
			})
		}
	case machine.Lookup:
		w.open[a.ID] = a
		w.say("ask the replicas")
		w.handshake(a.ID, func() {
			w.exchange(a.ID, nil, request, func() {
				w.step(machine.Found{Relays: w.registered(w.inService())})
				w.end(a.ID, machine.Done{ID: a.ID})
			})
		})
	case machine.Ask:
		w.ask(a)
	case machine.Move:
		w.move(a)
	case machine.Settle:
		w.settle(a)
	case machine.Cancel:
		if _, ok := w.open[a.ID].(machine.Move); ok {
			w.say("give up the move")
		}
		delete(w.open, a.ID)
	case machine.Save:
		w.saved = a.Paths
	}
}

// A flight is a kind of exchange: so many packets each way, which are sent again after so many round trips and so long.
type flight struct {
	out, back int
	trips     time.Duration
	wait      time.Duration
}

var (
	syn       = flight{1, 1, 0, time.Second}
	hello     = flight{2, 3, 3, 0}
	datagrams = flight{2, 3, 0, 200 * time.Millisecond}
	request   = flight{1, 1, 1, 200 * time.Millisecond}
)

// cross sends packets over the line. Those that are lost are sent again, ever more slowly, until their sender gives up.
func (w *world) cross(id machine.ID, packets int, timeout time.Duration, dropped func() bool, arrived func()) {
	lost := 0
	for range packets {
		if w.offline || dropped() || w.random.Float64() < w.loss {
			lost++
		}
	}
	switch {
	case w.open[id] == nil:
	case lost == 0:
		w.later(w.rtt/2, func() {
			if w.open[id] != nil {
				arrived()
			}
		})
	case w.offline && w.resets:
		w.later(proxyRTT, func() { w.giveUp(id) })
	case timeout > max(8*time.Second, 12*w.rtt):
		w.giveUp(id)
	default:
		w.later(timeout, func() { w.cross(id, lost, 2*timeout, dropped, arrived) })
	}
}

// exchange calls answered when a relay has answered, or a gateway if that is nil.
func (w *world) exchange(id machine.ID, r *relay, f flight, answered func()) {
	dropped := func() bool {
		return r != nil && (w.unroutable(r) || r.state == blocked || r.state == dead || r.state == away || r.state == shut || w.dropsUDP && f == datagrams)
	}
	timeout := f.trips*w.rtt + f.wait
	w.cross(id, f.out, timeout, dropped, func() {
		answer := func() { w.cross(id, f.back, timeout, dropped, func() { w.hear(); answered() }) }
		wakes, further := w.gatewayWakes, time.Duration(0)
		if r != nil {
			wakes, further = r.wakes, r.further
		}
		if f != syn && wakes.After(w.now) {
			w.later(wakes.Sub(w.now)+further, answer)
		} else if further > 0 {
			w.later(further, answer)
		} else {
			answer()
		}
	})
}

// giveUp ends a request. A dial stays open unless it is reset.
func (w *world) giveUp(id machine.ID) {
	switch w.open[id].(type) {
	case machine.Dial, machine.DialLifeline:
		if w.offline && w.resets {
			w.end(id, machine.DialFailed{ID: id})
		}
	default:
		w.gatewayOpen = false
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

func (w *world) unroutable(r *relay) bool { return w.noRoute && r == w.relays[0] }

// call has a relay behind NAT open a hole, after a question to STUN. Any other needs none.
func (w *world) call(id machine.ID, r *relay, opened func()) {
	if kinds.Kind(r.Contact.Carrier) != kinds.Punched {
		opened()
		return
	}
	w.exchange(id, nil, request, func() {
		w.handshake(id, func() {
			w.requests++
			w.exchange(id, nil, request, func() {
				w.later(2*serverTrip, func() {
					if w.open[id] != nil && r.reachable() && r.portal.state != stalled {
						w.step(machine.Introduced{ID: id})
						if w.holeLag > 0 {
							w.later(w.holeLag, func() { w.step(machine.HoleHeard{ID: id}) })
						}
						opened()
					}
				})
			})
		})
	})
}

func (w *world) dial(id machine.ID, r *relay) {
	if w.unroutable(r) {
		w.later(time.Millisecond, func() { w.end(id, machine.DialFailed{ID: id, Unusable: true}) })
		return
	}
	greeted := func() {
		w.step(machine.Reached{ID: id, Stage: tunnel.ReachedRelay})
		refusal := map[string]*tunnel.FullError{full: tunnel.ErrPortalFull, capped: tunnel.ErrRelayFull, feigns: tunnel.ErrRelayFull, unseated: tunnel.ErrNotInService}[r.state]
		switch {
		case w.open[id] == nil:
		case refusal != nil:
			w.say("  %s is %s", r.name, r.state)
			w.end(id, machine.DialFailed{ID: id, Full: refusal})
		case r.state != swallows && r.state != crowded && r.portal.state != stalled && r.portal.reachesRelays():
			w.forward(id, r, func() {
				w.dialled = r
				w.end(id, machine.Reached{ID: id, Stage: tunnel.ReachedPortal})
			})
		}
	}
	ignored := w.wrongClock && w.clockDoubt == 0
	if ignored && kinds.Kind(r.Contact.Carrier) == kinds.UDP {
		return
	}
	overUDP, overTLS := kinds.Kind(r.Contact.Carrier).OverUDP(), w.overTLS(id, r)
	if w.earlyProxy {
		w.later(proxyRTT/2, func() {
			w.hear()
			w.step(machine.Reached{ID: id, Stage: tunnel.ReachedAddress})
		})
	}
	w.exchange(id, r, map[bool]flight{true: datagrams, false: syn}[overUDP], func() {
		if r.state == refuses {
			w.end(id, machine.DialFailed{ID: id})
			return
		}
		if !w.earlyProxy {
			w.step(machine.Reached{ID: id, Stage: tunnel.ReachedAddress})
		}
		switch {
		case overUDP:
			greeted()
		case overTLS && w.stopsTLS, !overTLS && ignored:
		case overTLS: // Its disguise comes first, and then its key.
			w.exchange(id, r, hello, func() { w.exchange(id, r, request, greeted) })
		default:
			w.exchange(id, r, hello, greeted)
		}
	})
}

func (w *world) overTLS(id machine.ID, r *relay) bool {
	dial, _ := w.open[id].(machine.Dial)
	return kinds.Kind(r.Contact.Carrier) == kinds.TLS && !dial.Plain
}

// forward is a dial's handshake with the portal. On tls that is a flight of its own.
func (w *world) forward(id machine.ID, r *relay, answered func()) {
	if w.overTLS(id, r) {
		w.exchange(id, r, request, answered)
	} else {
		answered()
	}
}

// carry is the tunnel: once a round trip, it delivers what its relay lets through.
func (w *world) carry(c *conn) {
	w.later(w.rtt, func() {
		if w.conn != c {
			return
		}
		before, lateAfter, r, bytes := c.Tunnel, 400*time.Millisecond+2*w.rtt, c.via, w.rate
		if c.tested && c.Delivered < tunnel.TestBytes {
			bytes += 3500
		}
		passes := r.state == works || r.state == freezes && c.Delivered < 7000 || r.state == fickle && c.Delivered == 0 && c.State == tunnel.Late
		if w.patience > 0 {
			lateAfter, passes = w.patience, passes && c.State == tunnel.Up
		}
		lineFails := w.offline || w.unroutable(r) || w.random.Float64() > math.Pow(1-w.loss, 2) || w.dropsUDP && kinds.Kind(r.Contact.Carrier).OverUDP()
		switch silence := w.now.Sub(c.heard); {
		case bytes == 0 && c.Answered && c.Owed == 0:
			c.heard = w.now
		case passes && !r.wakes.After(w.now) && !c.frozen && !lineFails && r.portal.state != stalled && r.portal.reachesRelays():
			w.hear()
			c.State, c.Answered, c.Delivered, c.heard, w.lastBytes = tunnel.Up, true, c.Delivered+bytes, w.now, w.now
		case silence > 45*time.Second || r.state == refuses:
			c.State = tunnel.Down
		case silence > lateAfter:
			c.State = tunnel.Late
		}
		c.Owed = w.now.Sub(c.heard)
		if r != w.lifeline && c.Answered && before.State == tunnel.Up && w.now.Sub(c.began) > 15*time.Second {
			w.trickled = true
		}
		if before.State == tunnel.Up && c.State != tunnel.Up && c.Delivered > 0 {
			r.cuts++
		}
		if c.State != before.State {
			w.say("  the tunnel %s", map[tunnel.State]string{tunnel.Up: "answers", tunnel.Late: "is late", tunnel.Down: "breaks"}[c.State])
		}
		if c.State != tunnel.Down {
			w.carry(c)
		}
		if w.narrow != nil {
			c.Crawls = int(w.now.Sub(c.began) / (5 * time.Second))
		}
		if c.State != before.State || c.Answered != before.Answered || c.Crawls != before.Crawls || c.tested {
			w.stepTunnel()
		}
	})
}

// handshake opens a gateway, unless one is open.
func (w *world) handshake(id machine.ID, opened func()) {
	if w.gatewayOpen {
		w.later(0, opened)
		return
	}
	w.say("open a gateway")
	w.exchange(id, nil, syn, func() {
		w.stepTunnel()
		w.exchange(id, nil, hello, func() {
			w.gatewayOpen = true
			opened()
		})
	})
}

// post takes a request to the council. Once it has reached the gateway, the client cannot take it back.
func (w *world) post(id machine.ID, a machine.Action, held time.Duration, serve func(reply func(func()))) {
	w.open[id], w.requests = a, w.requests+1
	never, timeout, launch := func() bool { return false }, w.rtt+request.wait, w.launches
	reply := func(answered func()) {
		if w.launches == launch {
			w.later(w.councilDelay+serverTrip/2, func() { w.cross(id, 1, timeout, never, func() { w.hear(); answered() }) })
		}
	}
	fail := func(why string) {
		reply(func() { w.fail(id, &machine.Failure{Reason: why, RetryAfter: time.Second}) })
	}
	w.handshake(id, func() {
		w.cross(id, 1, timeout, never, func() {
			w.after(4*message.MaxDeadline, func() { fail("the council did not answer") })
			w.after(max(held, w.gatewayWakes.Sub(w.now))+w.councilDelay+serverTrip/2, func() {
				switch w.council {
				case down:
					fail("the council is down")
				case mute:
					serve(func(func()) {})
				default:
					serve(reply)
				}
			})
		})
	})
}

// tell logs what the council says, unless it said so last.
func (w *world) tell(text string) {
	if text != w.lastTold {
		w.say("  %s", text)
	}
	w.lastTold = text
}

func (w *world) fail(id machine.ID, f *machine.Failure) {
	w.tell(f.Reason)
	w.end(id, machine.Done{ID: id, Failure: f})
}

func (w *world) ask(a machine.Ask) {
	asked := w.now
	w.post(a.ID, a, 0, func(reply func(func())) {
		if w.council == forgot {
			reply(func() {
				w.fail(a.ID, &machine.Failure{Reason: "the council knows no such identity", Unknown: true, RetryAfter: time.Second})
			})
			return
		}
		w.question(a, func(told machine.Told) {
			reply(func() {
				text := "the council says " + told.Prospect.String()
				if told.Relay != (record.Key{}) {
					text += ", " + w.relay(told.Relay).name
				}
				if told.Fact.Relay() != (record.Key{}) {
					text += ", and the portal " + told.Fact.State().String()
				}
				w.tell(text)
				told.ID = a.ID
				if a.Hold == nil {
					w.clockDoubt = w.now.Sub(asked) / 2
				}
				w.end(a.ID, told)
			})
		})
	})
}

// voucher returns the key of the one that the client will spend next.
func (w *world) voucher() record.Key { return record.Key{4, byte(w.adopted)} }

func (w *world) move(a machine.Move) {
	w.say("redeem a voucher%s", strings.TrimSuffix(": "+w.view.Reason, ": "))
	from, voucher, move := w.identity, w.voucher(), message.Move{Time: w.now, Relay: a.Relay, Reason: a.Reason}
	w.offered = from != record.Key{}
	w.post(a.ID, a, w.holdMoves, func(reply func(func())) {
		w.commit(func() {
			if !w.hasLookFor(a) {
				reply(func() {
					w.fail(a.ID, &machine.Failure{Reason: "the council has no home yet", RetryAfter: 2 * time.Second})
				})
			} else if f := w.redeem(from, voucher, move); f != nil {
				reply(func() { w.fail(a.ID, f) })
			} else {
				reply(func() { w.adopt(a.ID) })
			}
		})
	})
}

func (w *world) adopt(id machine.ID) {
	w.identity, w.offered, w.vouchers, w.adopted = w.voucher(), false, w.vouchers-1, w.adopted+1
	r := w.inService()
	if r != nil {
		w.tell("a new home, with " + r.name)
	}
	w.end(id, machine.Moved{Relays: w.registered(r)})
}

func (w *world) settle(a machine.Settle) {
	w.say("ask whether the move was made")
	w.post(a.ID, a, 0, func(reply func(func())) {
		_, spent := w.seating.HomeOf(w.voucher())
		reply(func() {
			if spent {
				w.adopt(a.ID)
				return
			}
			w.offered = w.offered && !a.Final
			w.end(a.ID, machine.Done{ID: a.ID})
		})
	})
}
