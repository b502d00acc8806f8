package connect

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/tunnel"
)

// maxDialForTime leaves most of P1's 30 s for the rest of a lookup.
const maxDialForTime = 15 * time.Second

// tellers are those whom one lookup asks the time when the council is silent: every gateway, and a portal, which
// gateways cannot silence. They are asked in the background. Calls of its methods must not overlap.
type tellers struct {
	client *Client
	ctx    context.Context
	cancel context.CancelFunc
	// untimed ends once the council has told the time.
	untimed context.Context
	timed   context.CancelFunc
	// portalWanted ends once a portal or the council has told the time.
	portalWanted context.Context
	enough       context.CancelFunc
	// councilWanted ends once the council has told the time, or every gateway has had its first try at that.
	councilWanted context.Context
	councilTried  context.CancelFunc

	asking   sync.WaitGroup
	asked    int                 // how many questions have been started
	tried    map[record.Key]bool // relays, and whether each had the longer time of a lookup that is unsure
	byTunnel chan struct{}       // closed once the tunnel's portal has had its turn; nil until it is asked

	doubts  discover.Doubts
	council atomic.Bool // some gateway brought its time after all
}

// newTellers asks nobody yet. The caller must dismiss them.
func (c *Client) newTellers(ctx context.Context) *tellers {
	w := &tellers{client: c, tried: map[record.Key]bool{}}
	w.ctx, w.cancel = context.WithCancel(ctx)
	w.untimed, w.timed = context.WithCancel(w.ctx)
	w.portalWanted, w.enough = context.WithCancel(w.untimed)
	w.councilWanted, w.councilTried = context.WithCancel(w.untimed)
	return w
}

func (w *tellers) ask(question func()) {
	w.asked++
	w.asking.Go(question)
}

// fetchShard gets the replicas' addresses meanwhile, which spares the lookup two round trips. It returns
// a function that waits for them, unless they prove to be another epoch's. An unlikely date is not worth it.
func (w *tellers) fetchShard(id *wallet.Identity) (await func()) {
	servers, fetched := w.client.servers, make(chan struct{})
	epoch := servers.Epoch()
	w.client.wg.Go(func() {
		defer close(fetched)
		if w.client.clock.IsSet() || epoch-id.CheckedIn <= checkInEvery {
			servers.Shard(w.ctx, epoch, id.Home.Secret)
		}
	})
	return func() {
		if servers.Epoch() == epoch {
			<-fetched
		}
	}
}

// untilTold returns a context that ends once the council has told the time, or a portal has and every gateway has had its try.
func (w *tellers) untilTold() context.Context {
	ctx, cancel := context.WithCancel(w.untimed)
	context.AfterFunc(w.portalWanted, func() { context.AfterFunc(w.councilWanted, cancel) })
	return ctx
}

// await returns once all that were asked have answered, or had their time.
func (w *tellers) await() { w.asking.Wait() }

func (w *tellers) dismiss() {
	w.cancel()
	w.await()
}

// judge passes on the outcome of a lookup, unless a teller says that one of its leases has ended.
func (w *tellers) judge(r discover.Result, err error) (discover.Result, error) {
	if w.council.Load() {
		return r, err
	}
	return w.doubts.Apply(r, err)
}

// askUsual reports whether the usual gateways bring the council's time within their turn. It calls late if that is overdue.
// The question stays open until askGateways ends, since only the line may be slow. To give it up would cost its connections too.
func (w *tellers) askUsual(late func()) (told bool, _ error) {
	ended := make(chan error, 2)
	w.ask(func() {
		told, err := w.client.servers.AskUsualTime(w.councilWanted, late, func() { ended <- nil })
		w.noteCouncil(told)
		ended <- err
	})
	err := <-ended
	return w.council.Load(), err
}

// askGateways gives the council only a second, so that each gateway's own time comes back promptly.
func (w *tellers) askGateways() {
	w.ask(func() {
		defer w.councilTried()
		w.poll(w.councilWanted, time.Second)
	})
}

// poll reports whether some gateway brings the council's time.
func (w *tellers) poll(ctx context.Context, wait time.Duration) bool {
	told := w.client.servers.PollTime(ctx, wait, &w.doubts)
	w.noteCouncil(told)
	return told
}

func (w *tellers) noteCouncil(told bool) {
	if told {
		w.council.Store(true)
		w.timed()
	}
}

// askTunnel asks the portal at the end of the client's tunnel, if it has one, and only once.
func (w *tellers) askTunnel() {
	if w.byTunnel != nil {
		return
	}
	w.byTunnel = make(chan struct{})
	w.ask(func() {
		defer close(w.byTunnel)
		w.hear(w.portalWanted, w.client.tunnel)
	})
}

// askThrough dials the relays found and then those known, unless they have been tried, until some portal has told the time.
func (w *tellers) askThrough(found []record.Relay, unsure bool) {
	w.askTunnel()
	limit, first := timeToDial(w.client.servers.Line().RTT(), unsure), 0
	for _, relay := range append(saved.Remember(found), w.client.snapshot().Relays...) {
		if longer, tried := w.tried[relay.Key]; tried && (longer || !unsure) || w.portalWanted.Err() != nil {
			continue
		}
		w.tried[relay.Key] = unsure
		// A relay silently ignores a dial whose timestamp is wrong, and this clock is in doubt.
		// So each of the dialer's guesses is tried, a second apart. The tunnel has a second's start.
		for i := range carrier.Timestamps {
			delay := time.Duration(first+i) * time.Second
			w.ask(func() {
				ctx, cancel := context.WithTimeout(w.portalWanted, limit)
				defer cancel()
				if host.Await(ctx, time.Second, w.byTunnel, nil) && host.Sleep(ctx, delay) {
					w.dial(ctx, relay, i+1)
				}
			})
		}
		first++
	}
}

func (w *tellers) dial(ctx context.Context, relay wallet.Relay, attempt int) {
	if conn, err := w.client.dialRelay(ctx, relay, attempt, freezeGuess{}, nil); err == nil {
		t := tunnel.Over(conn)
		defer t.Close()
		w.hear(ctx, t)
	}
}

func (w *tellers) hear(ctx context.Context, t *tunnel.Client) {
	if w.client.askPortalTime(ctx, t, &w.doubts) {
		w.enough()
	}
}

// askPortalTime sets the clock from the portal at the end of a tunnel, which has proved that it
// belongs to an operator in the roster. It is only one server, so it cannot narrow the span.
func (c *Client) askPortalTime(ctx context.Context, t *tunnel.Client, doubts *discover.Doubts) bool {
	if t.Status().State != tunnel.Up {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, line.Patience(c.servers.Line().RTT()))
	defer cancel()
	sent := host.Steady()
	said, err := t.Time(ctx)
	received := host.Steady()
	if err != nil || !said.Known() {
		return false
	}
	doubts.Add(timebound.Sample{Said: timebound.Exactly(said.Earliest), Sent: sent, Received: received})
	return c.clock.Advance(timebound.Sample{Said: said, Sent: sent, Received: received})
}

// timeToDial is how long a relay has to bring the time. A lookup that is sure of its relays must fit in what the replicas' hold leaves
// of P1's 30 s, so it allows only for the dialer's guesses and the round trips of one handshake.
func timeToDial(rtt time.Duration, unsure bool) time.Duration {
	if unsure {
		return min(line.Patience(rtt), maxDialForTime)
	}
	return min(max((carrier.Timestamps+1)*time.Second, 8*rtt), maxDialForTime)
}
