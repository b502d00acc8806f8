package portal

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
	"example.com/hopscotch/internal/uplink"
)

// A portal that has lost its paths to some relays sees just what it would if they had died. But
// those relays can serve again through a sibling. So the detector's verdict stands only once a
// sibling has failed to reach the relay too, or the relay has had time to fail over.
// A hostile sibling can thus delay a decision, or not, and do no more. It can delay one for longer
// with the relay's consent, but with that it could also take the relay over.
const (
	// A sibling dials witnessDials times, witnessGap apart. It waits for witnessWait, and
	// longer if the relay's link was slow.
	witnessDials = 3
	witnessGap   = 300 * time.Millisecond
	witnessWait  = 1500 * time.Millisecond
	maxWitness   = witnessWait + 3*uplink.MaxLag
	// witnessSlack is how much longer its answer may take. A later one is stale.
	witnessSlack = 2 * time.Second
	// failoverHold covers the 25 s for which an idle relay may not notice that its portal is silent, and its move.
	failoverHold = 30 * time.Second
	// healHold replaces it at a portal that has no sibling. The path may heal, so it is
	// as long as still leaves time for a successor before the relay's clients pay to leave.
	healHold = 20 * time.Second
	// isolationHold replaces either at a portal that hears hardly any relays. That is more likely
	// to be cut off than to have lost them, but it cannot stay stalled for ever if it has.
	isolationHold = time.Hour
)

// A doubt is a verdict that no sibling has confirmed. It is void once the relay is heard.
type doubt struct {
	since     time.Time     // the first verdict
	isolation time.Duration // what the portal's stopwatch read then
	asking    bool
	reached   bool      // by a sibling
	moved     time.Time // when one last had the relay attached, and could not tell the council
	sound     time.Time // since when a neighbour has answered: see pathIsSound
}

// A stopwatch adds up the time for which something has been so.
type stopwatch struct {
	total   time.Duration // until at
	at      time.Time
	running bool
}

func (s *stopwatch) set(running bool, now time.Time) {
	if s.running {
		s.total += now.Sub(s.at)
	}
	s.running, s.at = running, now
}

// lastHeard returns when r last gave any sign of life.
func (r *relay) lastHeard() time.Time {
	if heard := r.uplink.Heard(); heard.After(r.shookHands) {
		return heard
	}
	return r.shookHands
}

// doubted returns the doubt about r, or nil if there is none.
func (r *relay) doubted() *doubt {
	if d := r.doubt; d != nil && (!r.enrolledHere() || r.lastHeard().After(d.since) || r.attached.After(d.since)) {
		r.doubt = nil
	}
	return r.doubt
}

// awaitsWitness reports whether some verdict has gone unconfirmed for longer than a sibling takes.
func (p *portal) awaitsWitness() bool {
	for _, r := range p.relays {
		if d := r.doubted(); d != nil && time.Since(d.since) > maxWitness {
			return true
		}
	}
	return false
}

// siblings returns the operator's other portals.
func (p *portal) siblings() (siblings []*peer) {
	for _, listed := range p.Network.Roster().Portals {
		if peer := p.peer(listed.Key); peer != nil && listed.Operator == p.operatorKey {
			siblings = append(siblings, peer)
		}
	}
	return siblings
}

// hold returns how long a verdict on r must last, if no sibling confirms it.
//
// A refused connection shows that the path to r's machine works, and that r is not there. But a firewall
// refuses too, so that is not taken for the death of many relays at once, nor where r could fail over.
// Nor does it spare the wait for a path to heal, unless r's machine has ended the uplink too.
func (r *relay) hold(now time.Time, hasSibling, isolated, few bool) time.Duration {
	refuses := now.Sub(r.refusedAt) < handshakeTimeout
	switch {
	case isolated && !(few && refuses):
		return isolationHold
	case hasSibling:
		return failoverHold
	case isolated || !refuses || r.uplink != nil:
		return healHold
	}
	return 0
}

// confirm acts on the detector's verdicts. It judges again any relay that is not lost
// at once, so a verdict recurs until it stands. The caller holds p.mu.
func (p *portal) confirm(ctx context.Context, silent []*relay, isolated, few bool) {
	if len(silent) == 0 {
		return
	}
	siblings, now := p.siblings(), time.Now()
	neighbours := map[string][]*relay{}
	for _, r := range p.relays {
		if (isolated || len(siblings) == 0) && r.heard() && r.port == open {
			neighbours[p.hostOf(r)] = append(neighbours[p.hostOf(r)], r)
		}
	}
	var ask []*relay
	for _, r := range silent {
		if r.doubted() == nil {
			r.doubt = &doubt{since: now, isolation: p.isolation.total}
		}
		age := now.Sub(r.doubt.since)
		servesElsewhere := now.Sub(r.doubt.moved) < failoverHold && age < isolationHold
		if !isolated { // Paths do not all heal at once, so the first relay to come back must not end the others' time.
			age -= p.isolation.total - r.doubt.isolation
		}
		switch {
		case r.contact == nil, age >= r.hold(now, len(siblings) > 0, isolated, few) && !servesElsewhere: // A founding relay that never came has no path to lose.
			p.lose(r, gone)
		case !r.heard() && r.doubt.pathIsSound(neighbours[p.hostOf(r)], now):
			p.lose(r, gone)
		case len(siblings) > 0:
			ask = append(ask, r)
		}
	}
	if len(ask) > 0 {
		p.askSiblings(ctx, siblings, ask, isolated)
	}
}

// pathIsSound reports whether other relays at a silent one's address have been answering for longer than a
// handshake may take. It pings them, since an idle relay counts as heard though its path is lost.
func (d *doubt) pathIsSound(neighbours []*relay, now time.Time) bool {
	answers := false
	for _, r := range neighbours {
		r.uplink.Ping()
		answers = answers || r.uplink.Heard().After(d.since)
	}
	if !answers {
		d.sound = time.Time{}
	} else if d.sound.IsZero() {
		d.sound = now
	}
	return answers && now.Sub(d.sound) > handshakeTimeout
}

// askSiblings loses those relays that some sibling fails to reach, and none reaches. Verdicts take effect in
// the order in which they were given, or a successor could be drawn from among the dead. The caller holds p.mu.
func (p *portal) askSiblings(ctx context.Context, siblings []*peer, relays []*relay, isolated bool) {
	began, wait, moved := time.Now(), witnessWait, make([]atomic.Bool, len(relays))
	doubts, sightings := make([]*doubt, len(relays)), make([][]uplink.Sighting, len(relays))
	for _, r := range relays {
		wait = max(wait, witnessWait+3*r.lag.Worst())
	}
	ctx, cancel := context.WithTimeout(ctx, wait+witnessSlack)
	var asking sync.WaitGroup
	for i, r := range relays {
		q := &uplink.Look{Contact: *r.contact, Wait: wait}
		doubts[i], r.doubt.asking, sightings[i] = r.doubt, true, make([]uplink.Sighting, len(siblings))
		for j, sibling := range siblings {
			asking.Go(func() {
				var saw uplink.Seen
				if u := sibling.to.Load(); u.Silence() < uplink.Quiet && u.Call(ctx, uplink.Witness, q, &saw) == nil {
					sightings[i][j] = saw.Sighting
					if saw.Consent != nil && r.key.Verify(message.Consent(p.Network.ID(), sibling.key), *saw.Consent) {
						moved[i].Store(true)
					}
				}
			})
		}
	}
	earlier, done := p.witnessed, make(chan struct{})
	p.witnessed, p.lookedFor = done, p.lookedFor+len(relays)
	p.tasks.Go(func() {
		defer close(done)
		asking.Wait()
		if cancel(); earlier != nil {
			<-earlier
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.lookedFor -= len(relays)
		fresh := time.Since(began) < maxWitness+2*witnessSlack // or the portal has been paused
		for i, r := range relays {
			d := doubts[i]
			// One that was reached keeps all its time to fail over, unless it has done so.
			d.asking, d.reached = false, slices.Contains(sightings[i], uplink.Reached) || d.reached && d.moved.IsZero()
			if moved[i].Load() {
				d.moved = time.Now()
			}
			// If two portals that reach each other have both lost nearly all their relays, none can fail over.
			missed := slices.Contains(sightings[i], uplink.NotReached) || isolated && slices.Contains(sightings[i], uplink.HearsFew)
			if fresh && r.doubted() == d && r.health != withdrawn && !d.reached && missed && !p.borrowing.recovering() {
				p.lose(r, gone)
			}
		}
	})
}

// serveWitness dials a relay for a sibling.
func (p *portal) serveWitness(ctx context.Context, from record.Key, stream net.Conn) {
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	var q uplink.Look
	if listed, _ := p.Network.Roster().Portal(from); listed.Operator == p.operatorKey && uplink.Receive(stream, &q, uplink.MaxHello) == nil {
		saw := uplink.Seen{Sighting: uplink.Reached, Consent: p.unrecordedConsent(q.Contact)}
		if saw.Consent == nil {
			saw.Sighting = p.look(ctx, quota.Owner{"sibling", string(from[:])}, &q)
		}
		uplink.Send(stream, &saw)
	}
}

// unrecordedConsent returns the consent of a relay that is attached here while the council is out of reach, or nil.
// It pings the relay, so that the next look finds it silent if it has died.
func (p *portal) unrecordedConsent(contact record.Contact) *record.Signature {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conditions.quorum {
		return nil
	}
	for _, r := range p.relays {
		if r.contact != nil && *r.contact == contact && r.heard() && r.health == present {
			r.uplink.Ping()
			return new(r.consent)
		}
	}
	return nil
}

func (p *portal) look(ctx context.Context, owner quota.Owner, q *uplink.Look) uplink.Sighting {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	place := p.probes.Take(owner, stop)
	if place == nil {
		return uplink.Unsure
	}
	defer place.Close()
	if !isPublic(q.Contact.Addr.Addr()) && isPublic(p.AdvertiseEnroller.Addr()) {
		return uplink.Unsure
	}
	began, wait := time.Now(), min(max(q.Wait, witnessWait), maxWitness)
	dialling, cancel := context.WithTimeout(ctx, wait)
	reached := make(chan struct{}, 1)
	var dials sync.WaitGroup
	defer dials.Wait()
	defer cancel()
	for i := range witnessDials {
		dials.Go(func() {
			due := i == 0 || host.Sleep(dialling, time.Duration(i)*witnessGap)
			if due && tunnelserver.Handshake(dialling, p.dialer(p.ingress), p.route(&q.Contact)) == nil {
				host.Wake(reached)
			}
		})
	}
	select {
	case <-reached:
		return uplink.Reached
	case <-dialling.Done():
	}
	// Silence is no evidence at a portal that is in trouble itself, or whose timestamps the relay may refuse.
	switch {
	case ctx.Err() != nil || !p.clock.IsSet() || time.Since(began) > wait+witnessWait/2:
		return uplink.Unsure
	case p.isolated.Load():
		return uplink.HearsFew
	case p.stalled.Load():
		return uplink.Unsure
	}
	return uplink.NotReached
}
