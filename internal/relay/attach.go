package relay

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/uplink"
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
	maxPatience = 4 * uplink.Quiet
	alarmMemory = time.Minute

	// returnAfter is how long a relay stays with a portal that does not know it,
	// before it tries the last one that did.
	returnAfter = 5 * time.Second
)

// A way is a connection to an ingress, and how it was found.
type way struct {
	conn     net.Conn
	ingress  uplink.Endpoint
	enroller string
}

// An attachment is the relay's present uplink, and what it has learned from earlier ones.
type attachment struct {
	*post
	uplink   *uplink.Uplink
	way      way
	listener sync.WaitGroup

	patience time.Duration // with a silent uplink
	alarmed  time.Time     // when patience last proved too short
	returnAt time.Time     // when to look for the portal that has its grants
}

// stayAttached keeps an uplink to one of the operator's portals until ctx ends.
// It gives up a silent uplink only once it has a better, because a move ends
// every client's session.
func (p *post) stayAttached(ctx context.Context) error {
	u := &attachment{post: p, patience: uplink.Quiet}
	defer u.hangUp()
	for retry := new(backoff); ctx.Err() == nil; {
		if u.uplink.Silence() < u.patience {
			*retry = backoff{}
			u.idle(ctx)
			continue
		}
		switch err := u.attach(ctx, u.uplink, u.ways()); {
		case errors.Is(err, errMoved):
			return err
		case errors.Is(err, errNoToken):
			if err := p.enrol(ctx); err != nil {
				return err
			}
			continue
		case errors.Is(err, errRecovered):
			// Handshakes would only add to the load that made the uplink slow.
			u.patience, u.alarmed = min(2*u.patience, maxPatience), time.Now()
		case err != nil:
			p.noPortal(ctx, err)
		}
		host.Sleep(ctx, retry.next(maxRetry))
	}
	return ctx.Err()
}

// idle passes some time with an uplink that is well.
func (u *attachment) idle(ctx context.Context) {
	// Silence is counted from a write, but shows only once a ping has followed it.
	// Looking twice as often leaves time for that.
	select {
	case <-time.After(min(u.patience-u.uplink.Silence(), uplink.Quiet/2)):
	case <-u.uplink.Done():
		return
	case <-ctx.Done():
		return
	}
	if time.Since(u.alarmed) > alarmMemory {
		u.patience = uplink.Quiet
	}
	switch last := u.lastKnown(); {
	case last.enroller == u.way.enroller && last.ingress == u.way.ingress:
		// It is at that portal already.
	case u.known.Load() || last.enroller == u.way.enroller:
		u.memory.update(func(n *notes) { n.Enroller, n.Ingress = u.way.enroller, u.way.ingress })
	case time.Now().After(u.returnAt):
		// With the council down, only the portal it came from has its future grants.
		u.attach(ctx, nil, []way{last, {enroller: last.enroller}})
		u.returnAt = time.Now().Add(returnAfter)
	}
}

// lastKnown returns the way to the last portal that knew the relay.
func (u *attachment) lastKnown() way {
	saved := u.memory.read()
	return way{enroller: saved.Enroller, ingress: saved.Ingress}
}

func (u *attachment) hangUp() {
	if u.uplink != nil {
		u.uplink.Close()
	}
	u.listener.Wait()
}

// ways lists those to try: the last ingress, and then every enroller. Enrollers
// come last because their addresses are public, so their visitors may be watched.
func (u *attachment) ways() (ways []way) {
	enrollers := u.enrollers()
	if u.uplink != nil {
		ways = []way{u.way}
		enrollers = append(enrollers[1:], enrollers[0]) // its own enroller is probably as dead as its ingress
	} else if last := u.lastKnown(); last.ingress.Addr != "" {
		ways = []way{last}
	}
	for _, enroller := range enrollers {
		ways = append(ways, way{enroller: enroller})
	}
	return ways
}

var errRecovered = errors.New("the old uplink was heard again")

// attach replaces the uplink, unless old comes back to life first.
func (u *attachment) attach(ctx context.Context, old *uplink.Uplink, ways []way) error {
	token := u.memory.read().Token
	if token == nil {
		return errNoToken
	}
	w, err := u.race(ctx, old, ways, token)
	if err != nil {
		return err
	}
	t, seen, err := u.greet(ctx, w.conn, token)
	if err != nil {
		w.conn.Close()
		return err
	}
	u.hangUp()
	u.uplink, u.way, u.returnAt = t, w, time.Now().Add(returnAfter)
	u.known.Store(false)
	u.setUplink(t)
	u.listener.Go(func() { u.listen(ctx, t) })
	if u.hasMoved(seen) {
		host.Wake(u.moved) // with the uplink in place, so that it can withdraw
	}
	return nil
}

// greet starts an uplink, and returns the address that the portal sees.
func (p *post) greet(ctx context.Context, conn net.Conn, token []byte) (_ *uplink.Uplink, seen netip.Addr, _ error) {
	ctx, cancel := context.WithTimeout(ctx, raceTimeout)
	defer cancel()
	var welcome uplink.Decision
	attach := &uplink.Attach{Token: token, MaxClients: p.Caps.users(), Rosters: p.rosters()}
	if err := uplink.Exchange(ctx, conn, attach, &welcome); err != nil {
		return nil, seen, err
	}
	if err := p.refusal(welcome.Outcome, welcome.Reason); err != nil {
		return nil, seen, err
	}
	p.hearPortal(welcome.Time)
	p.memory.update(func(n *notes) { n.Siblings = welcome.Enrollers })
	consent := p.Signer.Sign(message.Consent(p.Link.Network, welcome.Portal))
	if err := uplink.Send(conn, &consent); err != nil {
		return nil, seen, err
	}
	t, err := uplink.RelayEnd(conn, uplink.Shape(p.Signer))
	return t, welcome.Seen.Addr(), err
}

// race returns a connection to the first ingress that answers.
func (p *post) race(ctx context.Context, old *uplink.Uplink, ways []way, token []byte) (way, error) {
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
		if old.Silence() < uplink.Quiet {
			return way{}, errRecovered
		}
		if len(ways) > 0 {
			w := ways[0]
			ways = ways[1:]
			running++
			go func() {
				w, err := p.approach(ctx, w, token)
				results <- result{w, err}
			}()
		}
		select {
		case <-time.After(headStart):
		case r := <-results:
			running--
			if r.err == nil && old.Silence() < uplink.Quiet {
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

// approach connects to an ingress, having asked its enroller for it if need be.
func (p *post) approach(ctx context.Context, w way, token []byte) (_ way, err error) {
	ctx, cancel := context.WithTimeout(ctx, raceTimeout)
	defer cancel()
	up := p.clock.Now()
	if w.ingress.Addr == "" {
		d, err := p.ask(ctx, w.enroller, p.Application(p.Link.Operator, token))
		if err != nil {
			return w, err
		}
		w.ingress, up = d.Ingress, d.Time
	}
	w.conn, err = p.dial(ctx, w.ingress, p.Signer, up)
	return w, err
}
