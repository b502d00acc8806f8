package connect

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http/httptrace"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	ask "example.com/hopscotch/internal/ask/client"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/braid"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel"
)

// A driver is the part of a Client that runs the state machine. The Client's lock guards it.
// Client.step, and all that it calls, runs with the lock held; goroutines take it through update.
type driver struct {
	lastUsed usedConn
	freezes  bool // a braid has shown that this network does
	shortage shortageWatch
	evidence string // see Status
	machine  *ask.Machine
	alarm    *time.Timer // fires at the machine's next deadline
	due      time.Time   // which is this
	running  map[machine.ID]context.CancelFunc
	dialled  *tunnel.Conn // the new connection, during the step that may Use it
	used     time.Time    // when that last happened; zero once the portal has answered
}

// run is the goroutine that wakes the machine, until the Client is closed.
func (c *Client) run() {
	if c.servers != nil {
		c.learnPrivateOperator()
	}
	if !c.bootstrap() {
		return
	}
	accepted := c.cfg.Invitation == nil || c.acceptInvitation(c.cfg.Invitation)
	c.update(func() {
		c.rememberPrivateRelay()
		c.driver = driver{
			machine: ask.New(c.wallet.Identity != nil, c.wallet.Paths, rand.Int64N),
			alarm:   time.NewTimer(0), running: map[machine.ID]context.CancelFunc{},
		}
	})
	if !accepted {
		c.wg.Go(c.keepAccepting)
	}
	c.wg.Go(c.solvePuzzles)
	c.wg.Go(c.keepFresh)
	c.wg.Go(c.followBulletins)
	c.wg.Go(c.settlePrivateOperator)
	c.wg.Go(c.keepPasses)
	c.wg.Go(c.keepReceipt)
	c.wg.Go(c.keepClaiming)
	c.wg.Go(c.keepArming)
	c.wg.Go(c.sleepWhenIdle)
	if c.cfg.Link != nil {
		c.wg.Go(c.watchLink)
	}
	for {
		connects := c.servers.Line().Connects() // A new connection to anywhere shows that the line works.
		c.update(c.stepTunnel)
		select {
		case <-c.alarm.C:
			runtime.Gosched() // A timer jumps the queue for a processor, and the step's lateness must show that queue: see journal 2871.
		case <-c.tunnel.Changed():
		case <-connects:
		case <-c.ctx.Done():
			return
		}
	}
}

// bootstrap fetches the network if only its link is known.
func (c *Client) bootstrap() bool {
	var backoff machine.Backoff
	for c.servers == nil && c.ctx.Err() == nil {
		c.update(func() { c.view = machine.View{Phase: machine.Starting} })
		network := c.presentNetwork() // A dial on a network that has gone may take long to fail.
		servers, err := c.fetchNetwork(network)
		if f := failure(err); f == nil {
			c.update(func() { c.servers = servers })
		} else if network.Err() == nil {
			wait := backoff.After(f.RetryAfter, rand.Int64N)
			c.update(func() { c.view = machine.View{Phase: machine.Waiting, Reason: f.Reason, RetryAt: time.Now().Add(wait)} })
			host.Sleep(network, wait)
		}
	}
	return c.ctx.Err() == nil
}

func (c *Client) watchLink() {
	c.servers.WatchLink(c.ctx, *c.cfg.Link, func() {
		c.update(func() { c.linkJudged = true })
		c.save()
	})
}

func (c *Client) stepTunnel() {
	s := c.tunnel.Status()
	if s.Answered && !c.used.IsZero() { // A dial over udp is one exchange, so this is its second opinion.
		c.servers.Line().Correct(time.Since(c.used))
		c.used = time.Time{}
	}
	full, _ := errors.AsType[*tunnel.FullError](s.Err)
	c.step(machine.Tunnel{State: s.State, Answered: s.Answered, Delivered: s.Delivered, Owed: s.Owed, Crawls: s.Crawls, Full: full, Braided: c.lastUsed.guess.braided})
}

// step gives the machine an event, and starts whatever it asks for.
func (c *Client) step(event machine.Event) {
	if c.ctx.Err() != nil {
		return
	}
	spare := c.spare() // Read once, so that the machine and its actions agree even if it expires now.
	now := machine.Now{
		Time: time.Now(), Date: c.clock.Now(), Clock: c.clock.Span(), Due: c.due, Line: c.servers.Line().Read(),
		Voucher: spare != nil, Offered: c.offered() != nil, Private: c.wallet.Private, Lifeline: c.hasLifeline(), OtherLifelines: c.otherLifelines(),
		Proxied: c.cfg.Proxied, WithoutTLS: c.cfg.WithoutTLS,
	}
	now.Starved, now.Dropping = c.shortage.read()
	actions, next := c.machine.Step(now, event)
	c.view, c.due = c.machine.View(), next
	c.lastView.Store(new(c.view))
	c.servers.Line().SetSlack(c.view.Slack)
	for _, action := range actions {
		c.do(action, spare)
	}
	c.alarm.Reset(time.Until(next))
	c.shortage.watch(c.cfg.Host, c.wallet.Identity != nil && !c.view.Sound && !c.view.Dormant)
	c.needsMoreEffort = c.needsMoreEffort && !c.view.Sound
	if c.view.Sound {
		c.refusedSince = time.Time{}
	}
	if c.view.Phase == machine.Connected { // The next fault may be that the line has lost UDP.
		c.survey = nil
	}
}

func (c *Client) do(action machine.Action, spare *wallet.Spare) {
	id := c.wallet.Identity
	switch a := action.(type) {
	case machine.Dial:
		c.start(a.ID, func(ctx context.Context) { c.dial(ctx, a) })
	case machine.DialLifeline:
		c.start(a.ID, func(ctx context.Context) {
			conn, err := c.dialLifeline(ctx, a.Attempt, func() {
				c.update(func() { c.step(machine.Reached{ID: a.ID, Stage: tunnel.ReachedRelay}) })
			})
			c.dialEnded(machine.DialFailed{ID: a.ID}, conn, err, func() { c.lastUsed.Conn = nil })
		})
	case machine.Use:
		c.dialled.LateLimit = line.Patience(c.servers.Line().Read().RTT)
		left, had := c.tunnel.Portal()
		c.tunnel.Use(c.dialled, a.ExpectFreeze)
		if present, _ := c.tunnel.Portal(); had && present != left {
			c.servers.PortalChanged()
		}
		c.dialled, c.used, c.sites = nil, time.Now(), nil
	case machine.Test:
		c.start(a.ID, c.test)
	case machine.Compare:
		c.start(a.ID, func(ctx context.Context) {
			narrow := c.compare(ctx)
			c.update(func() { c.step(machine.Compared{ID: a.ID, Narrow: narrow}) })
		})
	case machine.OpenGateway:
		c.request(a.ID, c.servers.Connect)
	case machine.Ping:
		if a.Lifeline {
			c.request(a.ID, c.pingPortal)
		} else {
			c.request(a.ID, func(ctx context.Context) error { return c.servers.Ping(ctx, a.Wide) })
		}
	case machine.Lookup:
		c.start(a.ID, func(ctx context.Context) {
			_, err := c.lookup(discover.Awaited(ctx), id, func(relays []record.Relay) { c.found(id, relays, false) })
			c.update(func() {
				f := failure(err)
				if c.wallet.Private && f != nil && f.Reason == string(discover.NoRelay) {
					f.Reason = privateRelayGone
				}
				c.step(machine.Done{ID: a.ID, Failure: f})
			})
		})
	case machine.Survey:
		c.surveyLine()
	case machine.Ask:
		q := discover.Question{Identity: id, Known: c.wallet.Relays, Have: a.Have, Renew: a.Renew, Need: a.Need, Hold: a.Hold}
		q.Tickets = c.useTickets().Tickets
		c.start(a.ID, func(ctx context.Context) { c.ask(ctx, a.ID, q) })
	case machine.Move:
		req := discover.HomeRequest{Identity: id, Offer: spare, Relay: a.Relay, Reason: a.Reason}
		req.Tickets = c.ticketsFor(spare)
		if a.Evidence != "" {
			c.evidence = a.Evidence + " " + c.shortage.String()
			req.Evidence = c.evidence
		}
		delete(c.unspent, spare.Seed)
		others := slices.DeleteFunc(c.mayBeSpent(a.Left), func(s wallet.Spare) bool { return s.Seed == spare.Seed })
		c.start(a.ID, func(ctx context.Context) {
			req.Avoid = a.Log.Wish(a.From, c.describeLine(ctx), c.clock.Now())
			c.move(ctx, a.ID, req, others)
		})
	case machine.Settle:
		spares := c.mayBeSpent(a.Left)
		c.start(a.ID, func(ctx context.Context) { c.settle(ctx, a, id, spares) })
	case machine.Cancel:
		if cancel, ok := c.running[a.ID]; ok {
			cancel()
		}
	case machine.Save:
		c.wallet.Paths = a.Paths
		c.wg.Go(c.save)
	}
}

func (c *Client) start(id machine.ID, work func(context.Context)) {
	ctx, cancel := context.WithCancel(c.ctx)
	c.running[id] = cancel
	c.wg.Go(func() {
		defer cancel()
		work(ctx)
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.running, id)
	})
}

// request starts work that ends in machine.Done.
func (c *Client) request(id machine.ID, work func(context.Context) error) {
	c.start(id, func(ctx context.Context) {
		err := work(ctx)
		c.update(func() { c.step(machine.Done{ID: id, Failure: failure(err)}) })
	})
}

func (c *Client) dial(ctx context.Context, a machine.Dial) {
	c.mu.Lock()
	guess := c.guessFreezing(a.Relay.Key)
	c.mu.Unlock()
	guess.thinned = func() { c.update(func() { c.step(machine.Thinned{Relay: a.Relay.Key}) }) }
	guess.sent = sync.OnceFunc(func() { go c.update(func() { c.step(machine.Sent{ID: a.ID}) }) })
	guess.heard = func() { c.update(func() { c.step(machine.HoleHeard{ID: a.ID}) }) }
	guess.uncut, guess.plain = goesUncut(a.Attempt), a.Plain
	if a.Short {
		guess.braided, guess.allowance = true, braid.LeastAllowance
	}
	if a.Relay.Contact.Carrier != reach.Punched { // Those count only from their receipts.
		ctx = c.watchResolver(ctx, a.ID)
	}
	conn, err := c.dialRelay(ctx, a.Relay, a.Attempt, guess, func(stage tunnel.Stage) {
		if stage == tunnel.ReachedNothing {
			c.update(func() { c.step(machine.Introduced{ID: a.ID}) })
		} else if stage < tunnel.ReachedPortal {
			c.update(func() { c.step(machine.Reached{ID: a.ID, Stage: stage}) })
		}
	})
	lacksFamily := func() bool { return ctx.Err() == nil && a.Relay.Contact.Addr.Addr().Unmap().Is6() && c.hasOnlyIPv4() }
	unusable := errors.Is(err, carrier.ErrNoSocket) || errors.Is(err, errRemoved) || err != nil && lacksFamily()
	c.dialEnded(machine.DialFailed{ID: a.ID, Unusable: unusable}, conn, err, func() {
		c.lastUsed = usedConn{conn, a.Relay.Key, guess}
		c.rememberFreezing(guess.braided)
	})
}

// goesUncut reports whether a dial is for a line that drops bursts: see [carrier.Flight]. A control is one packet, and passes such a
// line, so the failure of other dials says little. The first two keep their cover, and one in four still fits the narrowest path.
func goesUncut(attempt int) bool { return attempt > 2 && attempt%4 != 2 }

// watchResolver tells the machine while a dial waits for a name, as it does for a proxy's, or for NAT64's prefix.
func (c *Client) watchResolver(ctx context.Context, id machine.ID) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { c.update(func() { c.step(machine.Held{ID: id}) }) },
		DNSDone: func(done httptrace.DNSDoneInfo) {
			if dns, _ := errors.AsType[*net.DNSError](done.Err); done.Err == nil || dns != nil && dns.IsNotFound {
				c.update(func() { c.step(machine.Held{ID: id, Released: true}) })
			}
		},
	})
}

// dialEnded gives the machine a dial's connection, or else the failure. It calls used, with the lock held, if the tunnel takes it.
func (c *Client) dialEnded(failed machine.DialFailed, conn *tunnel.Conn, err error, used func()) {
	c.update(func() {
		if err != nil {
			failed.Full, _ = errors.AsType[*tunnel.FullError](err)
			c.step(failed)
			return
		}
		c.dialled = conn
		c.step(machine.Reached{ID: failed.ID, Stage: tunnel.ReachedPortal})
		if conn, c.dialled = c.dialled, nil; conn == nil {
			used()
		}
	})
	if conn != nil { // It was not used.
		conn.Close()
	}
}

var errRemoved = errors.New("the relay's operator has been removed")

// dialRelay dials through the line's meter, and timestamps the handshake by the network's clock.
// If the relay is behind NAT, reached is also given ReachedNothing, once there is a hole.
func (c *Client) dialRelay(ctx context.Context, relay wallet.Relay, attempt int, guess freezeGuess, reached func(tunnel.Stage)) (*tunnel.Conn, error) {
	if relay.Operator = c.operatorOf(relay); c.servers.Network().Removed(relay.Operator) {
		return nil, errRemoved
	}
	dialer := carrier.Dialer{Sockets: c.cfg.Host.Sockets(), Now: c.clock.Now, Span: c.clock.Span, Attempt: attempt, Uncut: guess.uncut, Sent: guess.sent}
	if attempt%5 != 2 && attempt%5 != 4 { // The relay may have restarted since it asked for this. Other guesses go round in 2, 3 or 4 dials.
		dialer.Skew = relay.Skew
	}
	if dial := dialer.Sockets.DialTCP; dial != nil && guess.sent != nil {
		dialer.Sockets.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) {
			guess.sent()
			return dial(ctx, addr)
		}
	}
	if attempt%4 == 0 { // On a line that freezes, repeats for an answer that is only late would use up the connection.
		dialer.Patience = braid.FirstPatience
	}
	if !guess.braided { // A strand has no bytes to spare for finding that out.
		dialer.Thinned = guess.thinned
	}
	if relay.Contact.Carrier == reach.Punched {
		dialer = c.punching(dialer, relay, guess, reached)
	}
	dialer.Sockets = c.servers.Line().Sockets(dialer.Sockets)
	route := tunnel.RouteTo(relay.Contact, relay.Operator)
	route.Seen, route.Plain = relay.Seen, guess.plain
	if guess.braided {
		route.Allowance = guess.allowance
		route.Tried = func(freezes bool) { c.update(func() { c.braidTried(freezes) }) }
	}
	// Time since the wallet was loaded has certainly passed since then too, so this comes
	// in the end to a relay that has restarted, however wrong the device's clock.
	if loaded := c.loadedSeen[relay.Key]; !loaded.IsZero() && loaded.Equal(relay.Seen) && !c.clock.Span().Known() {
		since := host.Steady().Sub(c.loaded)
		route.Seen = loaded.Add(since - since/1000) // This clock may run a little fast.
	}
	return c.tunnel.Dial(ctx, dialer, route, reached)
}

func (c *Client) test(ctx context.Context) {
	download(ctx, c.tunnel)
	c.update(c.stepTunnel)
}

func (c *Client) pingPortal(ctx context.Context) error {
	_, err := c.tunnel.Time(ctx)
	return err
}
