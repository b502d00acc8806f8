package relay

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/message"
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

	// Each false alarm doubles the silence that a relay will bear, up to
	// maxPatience, until there has been none for alarmMemory.
	maxPatience = 4 * trunk.Quiet
	alarmMemory = time.Minute

	// returnAfter is how long a relay stays with a portal that does not know it,
	// before it tries the last one that did.
	returnAfter = 5 * time.Second
)

// A way is a connection to an ingress, and how it was found.
type way struct {
	conn    net.Conn
	ingress trunk.Endpoint
	desk    string
}

// An uplink is the relay's present trunk, and what it has learned from earlier ones.
type uplink struct {
	*post
	trunk    *trunk.Trunk
	way      way
	listener sync.WaitGroup

	patience time.Duration // with a silent trunk
	alarmed  time.Time     // when patience last proved too short
	returnAt time.Time     // when to look for the portal that has its grants
}

// stayAttached keeps a trunk to one of the operator's portals until ctx ends.
// It gives up a silent trunk only once it has a better, because a move ends
// every client's session.
func (p *post) stayAttached(ctx context.Context) error {
	u := &uplink{post: p, patience: trunk.Quiet}
	defer u.hangUp()
	for retry := new(backoff); ctx.Err() == nil; {
		if u.trunk.Silence() < u.patience {
			*retry = backoff{}
			u.idle(ctx)
			continue
		}
		switch err := u.attach(ctx, u.trunk, u.ways()); {
		case errors.Is(err, errMoved):
			return err
		case errors.Is(err, errNoTicket):
			if err := p.enrol(ctx); err != nil {
				return err
			}
			continue
		case errors.Is(err, errRecovered):
			// Handshakes would only add to the load that made the trunk slow.
			u.patience, u.alarmed = min(2*u.patience, maxPatience), time.Now()
		case err != nil:
			p.noPortal(ctx, err)
		}
		host.Sleep(ctx, retry.next(maxRetry))
	}
	return ctx.Err()
}

// idle passes some time with a trunk that is well.
func (u *uplink) idle(ctx context.Context) {
	// Silence is counted from a write, but shows only once a ping has followed it.
	// Looking twice as often leaves time for that.
	select {
	case <-time.After(min(u.patience-u.trunk.Silence(), trunk.Quiet/2)):
	case <-u.trunk.Done():
		return
	case <-ctx.Done():
		return
	}
	if time.Since(u.alarmed) > alarmMemory {
		u.patience = trunk.Quiet
	}
	switch last := u.lastKnown(); {
	case last.desk == u.way.desk && last.ingress == u.way.ingress:
		// It is at that portal already.
	case u.known.Load() || last.desk == u.way.desk:
		u.memory.update(func(n *notes) { n.Desk, n.Ingress = u.way.desk, u.way.ingress })
	case time.Now().After(u.returnAt):
		// With the council down, only the portal it came from has its future grants.
		u.attach(ctx, nil, []way{last, {desk: last.desk}})
		u.returnAt = time.Now().Add(returnAfter)
	}
}

// lastKnown returns the way to the last portal that knew the relay.
func (u *uplink) lastKnown() way {
	saved := u.memory.read()
	return way{desk: saved.Desk, ingress: saved.Ingress}
}

func (u *uplink) hangUp() {
	if u.trunk != nil {
		u.trunk.Close()
	}
	u.listener.Wait()
}

// ways lists those to try: the last ingress, and then every desk. Desks
// come last because their addresses are public, so their visitors may be watched.
func (u *uplink) ways() (ways []way) {
	desks := u.desks()
	if u.trunk != nil {
		ways = []way{u.way}
		desks = append(desks[1:], desks[0]) // its own desk is probably as dead as its ingress
	} else if last := u.lastKnown(); last.ingress.Addr != "" {
		ways = []way{last}
	}
	for _, desk := range desks {
		ways = append(ways, way{desk: desk})
	}
	return ways
}

var errRecovered = errors.New("the old trunk was heard again")

// attach replaces the trunk, unless old comes back to life first.
func (u *uplink) attach(ctx context.Context, old *trunk.Trunk, ways []way) error {
	ticket := u.memory.read().Ticket
	if ticket == nil {
		return errNoTicket
	}
	w, err := u.race(ctx, old, ways, ticket)
	if err != nil {
		return err
	}
	t, seen, err := u.greet(ctx, w.conn, ticket)
	if err != nil {
		w.conn.Close()
		return err
	}
	u.hangUp()
	u.trunk, u.way, u.returnAt = t, w, time.Now().Add(returnAfter)
	u.known.Store(false)
	u.setTrunk(t)
	u.listener.Go(func() { u.listen(ctx, t) })
	if u.hasMoved(seen) {
		host.Wake(u.moved) // with the trunk in place, so that it can withdraw
	}
	return nil
}

// greet starts a trunk, and returns the address that the portal sees.
func (p *post) greet(ctx context.Context, conn net.Conn, ticket []byte) (_ *trunk.Trunk, seen netip.Addr, _ error) {
	ctx, cancel := context.WithTimeout(ctx, raceTimeout)
	defer cancel()
	var welcome trunk.Decision
	attach := &trunk.Attach{Ticket: ticket, MaxClients: p.Caps.users(), Rosters: p.rosters()}
	if err := trunk.Exchange(ctx, conn, attach, &welcome); err != nil {
		return nil, seen, err
	}
	if err := p.refusal(welcome.Outcome, welcome.Reason); err != nil {
		return nil, seen, err
	}
	p.hearPortal(welcome.Time)
	p.memory.update(func(n *notes) { n.Siblings = welcome.Desks })
	consent := p.Signer.Sign(message.Consent(p.Link.Network, welcome.Portal))
	if err := trunk.Send(conn, &consent); err != nil {
		return nil, seen, err
	}
	t, err := trunk.RelayEnd(conn, trunk.Shape(p.Signer))
	return t, welcome.Seen.Addr(), err
}

// race returns a connection to the first ingress that answers.
func (p *post) race(ctx context.Context, old *trunk.Trunk, ways []way, ticket []byte) (way, error) {
	headStart := hedge
	if old == nil {
		headStart = firstHedge
	}
	type result struct {
		way
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	results, running := make(chan result, len(ways)), 0
	defer func() {
		cancel()
		for ; running > 0; running-- {
			if loser := <-results; loser.err == nil {
				loser.conn.Close()
			}
		}
	}()
	var failures error
	for running > 0 || len(ways) > 0 {
		if old.Silence() < trunk.Quiet {
			return way{}, errRecovered
		}
		if len(ways) > 0 {
			w := ways[0]
			ways = ways[1:]
			running++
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
			failures = errors.Join(failures, r.err)
		}
	}
	return way{}, failures
}

// approach connects to an ingress, having asked its desk for it if need be.
func (p *post) approach(ctx context.Context, w way, ticket []byte) (_ way, err error) {
	ctx, cancel := context.WithTimeout(ctx, raceTimeout)
	defer cancel()
	up := p.clock.Now()
	if w.ingress.Addr == "" {
		d, err := p.ask(ctx, w.desk, p.Application(p.Link.Operator, ticket))
		if err != nil {
			return w, err
		}
		w.ingress, up = d.Ingress, d.Time
	}
	w.conn, err = p.dial(ctx, w.ingress, p.Signer, up)
	return w, err
}
