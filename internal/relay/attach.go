package relay

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"example.com/hopscotch/internal/trunk"
)

const (
	// hedge is the head start that each portal gets on the next. Nobody waits
	// on a relay that has only just started, so it can stay with its own portal.
	hedge      = 250 * time.Millisecond
	firstHedge = 2 * time.Second

	// raceTimeout lets a race start afresh soon after a partition heals, when
	// its connections would still be backing off.
	raceTimeout = 4 * time.Second
)

// A way is a connection to an ingress, and how it was found.
type way struct {
	conn     net.Conn
	ingress  string
	desk     string
	siblings []string
}

// stayAttached keeps a trunk to one of the operator's portals until ctx ends.
// It gives up a silent trunk only once it has a better, because a move ends
// every client's session.
func (p *post) stayAttached(ctx context.Context) error {
	var (
		current   *trunk.Trunk
		last      way
		retry     backoff
		listeners sync.WaitGroup
	)
	hangUp := func() {
		if current != nil {
			current.Close()
		}
		listeners.Wait()
	}
	defer hangUp()
	for awaitSilence(ctx, current) {
		t, w, err := p.attach(ctx, current, last)
		switch {
		case errors.Is(err, errMoved):
			return err
		case errors.Is(err, errNoTicket):
			if err := p.enrol(ctx); err != nil {
				return err
			}
			continue
		case err == nil:
			hangUp()
			current, last = t, w
			p.setTrunk(t)
			listeners.Go(func() { p.listen(ctx, t) })
			p.memory.update(func(n *notes) { n.Desk, n.Siblings = w.desk, w.siblings })
			retry = backoff{}
		case current.Silence() >= trunk.Quiet:
			p.noPortal(ctx, err)
		}
		sleep(ctx, retry.next(maxRetry))
	}
	return ctx.Err()
}

// awaitSilence returns true once t is nil, closed or quiet, and false if ctx ends.
func awaitSilence(ctx context.Context, t *trunk.Trunk) bool {
	for ctx.Err() == nil {
		silence := t.Silence()
		if silence >= trunk.Quiet {
			return true
		}
		select {
		case <-time.After(trunk.Quiet - silence):
		case <-t.Done():
		case <-ctx.Done():
		}
	}
	return false
}

var errRecovered = errors.New("the old trunk was heard again")

// attach makes a new trunk, unless old comes back to life first.
func (p *post) attach(ctx context.Context, old *trunk.Trunk, last way) (*trunk.Trunk, way, error) {
	ticket := p.memory.read().Ticket
	if ticket == nil {
		return nil, way{}, errNoTicket
	}
	w, err := p.race(ctx, old, last, ticket)
	if err != nil {
		return nil, w, err
	}
	ctx, cancel := context.WithTimeout(ctx, raceTimeout)
	defer cancel()
	var welcome trunk.Welcome
	err = trunk.Exchange(ctx, w.conn, &trunk.Attach{Ticket: ticket, MaxClients: p.Caps.users(), Rosters: p.rosters()}, &welcome)
	if err == nil {
		err = p.refusal(welcome.Outcome, welcome.Reason)
	}
	if err != nil {
		w.conn.Close()
		return nil, w, err
	}
	t, err := trunk.RelayEnd(w.conn)
	return t, w, err
}

// race returns a connection to the first ingress that answers: the last one if
// it is there, or else one that a desk names.
func (p *post) race(ctx context.Context, old *trunk.Trunk, last way, ticket []byte) (way, error) {
	var entrants []way
	headStart, desks := firstHedge, p.desks()
	if last.ingress != "" {
		headStart, entrants = hedge, []way{last}
		desks = append(desks[1:], desks[0]) // its own desk is probably as dead as its ingress
	}
	for _, desk := range desks {
		entrants = append(entrants, way{desk: desk})
	}

	type result struct {
		way
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	results, running := make(chan result, len(entrants)), 0
	defer func() {
		for cancel(); running > 0; running-- {
			if loser := <-results; loser.err == nil {
				loser.conn.Close()
			}
		}
	}()
	var worst error
	for running > 0 || len(entrants) > 0 {
		if old.Silence() < trunk.Quiet {
			return way{}, errRecovered
		}
		if len(entrants) > 0 {
			w := entrants[0]
			entrants, running = entrants[1:], running+1
			go func() {
				w, err := p.approach(ctx, w, ticket)
				results <- result{w, err}
			}()
		}
		select {
		case <-time.After(headStart):
		case r := <-results:
			running--
			if r.err == nil && old.Silence() < trunk.Quiet {
				r.conn.Close()
				return way{}, errRecovered
			}
			if r.err == nil || errors.Is(r.err, errMoved) {
				return r.way, r.err
			}
			worst = mostTelling(worst, r.err)
		}
	}
	return way{}, worst
}

// approach connects to an ingress, having asked its desk for it if need be.
func (p *post) approach(ctx context.Context, w way, ticket []byte) (_ way, err error) {
	ctx, cancel := context.WithTimeout(ctx, raceTimeout)
	defer cancel()
	if w.ingress == "" {
		d, err := p.ask(ctx, w.desk, &trunk.Application{Contact: &p.Contact, Ticket: ticket})
		if err != nil {
			return w, err
		}
		w.ingress, w.siblings = d.Ingress, d.Desks
	}
	w.conn, err = p.dial(ctx, w.ingress, p.tls)
	return w, err
}
