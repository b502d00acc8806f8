package portal

import (
	"context"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// An outbox is what the next Reports will bring the members. It is guarded by portal.mu.
// Delivery is best effort: a watched relay has another fact at its next handshake, and a
// registration is renewed within a lease. Until then clients can look it up at the nodes.
type outbox struct {
	facts         map[record.Key]liveness.Fact
	registrations []copied
	news          chan struct{} // wakes report
}

// A copied is a registration for the members, and what gives its relay's escrow, if anything.
type copied struct {
	registration []byte
	escrow       func() []byte
}

// report empties the outbox, and sends an empty Report when there is nothing in it.
func (p *portal) report(ctx context.Context) {
	for out := &p.outbox; ctx.Err() == nil; {
		p.mu.Lock()
		n := min(len(out.registrations), control.MaxRegistrations/2)
		q, copies := new(control.Report), out.registrations[:n]
		var facts []liveness.Fact
		for key, f := range out.facts {
			if len(facts) < control.MaxFacts {
				facts = append(facts, f)
				delete(out.facts, key)
			}
		}
		// Each report is sealed to every member, so a portal that is short of processors sends fewer.
		gather := min(reportPace+2*p.liveness.Delay(), reportEvery/2)
		if out.registrations = out.registrations[n:]; len(out.registrations)+len(out.facts) > 0 {
			host.Wake(out.news)
		}
		p.mu.Unlock()
		for _, c := range copies {
			if q.Registrations = append(q.Registrations, c.registration); c.escrow != nil {
				q.Registrations = append(q.Registrations, c.escrow())
			}
		}
		q.Facts = p.sign(facts)
		p.broadcast(ctx, q)
		host.Sleep(ctx, gather)
		host.Await(ctx, reportEvery-gather, out.news, nil)
	}
}

// sign dates facts by the council's time, and signs them.
func (p *portal) sign(facts []liveness.Fact) (signed []fact.Signed) {
	now, span := host.Steady(), p.clock.Span()
	if span.Known() { // The portal may have been paused between the two readings.
		span.Earliest = span.Earliest.Add(-host.Steady().Sub(now))
	}
	p.mu.Lock()
	claims := p.liveness.Date(now, span, facts...)
	p.mu.Unlock()
	for _, claim := range claims {
		signed = append(signed, claim.Sign(p.Network.ID(), p.signer))
	}
	return signed
}

// isStalled reports whether the council should count the portal as silent. One that hears under a threshold
// of members can seat no relay, yet those that do not hear it may be too few to make it silent by themselves.
func (p *portal) isStalled() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.liveness.Stalled() || p.conditions.started && !p.conditions.quorum
}

func (p *portal) broadcast(ctx context.Context, q *control.Report) {
	q.Strained, q.Unsaving = p.isStrained(), p.disk.Check() != nil
	p.members.Broadcast(ctx, q, p.isStalled)
}
