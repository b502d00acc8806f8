package portal

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// An outbox is what the next Reports will bring the members. It is guarded by portal.mu.
// Delivery is best effort: a responsive relay is reported again at its next ping, and a
// registration is renewed within a lease. Until then clients can look it up at the nodes.
type outbox struct {
	responsive    map[record.Key]control.ResponsiveRelay
	registrations [][]byte
	news          chan struct{} // wakes report
}

// report empties the outbox, and sends an empty Report when there is nothing in it.
func (p *portal) report(ctx context.Context) {
	for out := &p.outbox; ctx.Err() == nil; {
		p.mu.Lock()
		n := min(len(out.registrations), control.MaxRegistrations)
		q := &control.Report{Responsive: slices.Collect(maps.Values(out.responsive)), Registrations: out.registrations[:n]}
		hasSibling := len(p.siblings()) > 0
		for r, w := range p.watched {
			if w.undecided(r, p.stalled.Load(), hasSibling) {
				q.Undecided = append(q.Undecided, r.key)
			}
			if r.turnedAway {
				q.TurnedAway = append(q.TurnedAway, r.key)
			}
		}
		clear(out.responsive)
		if out.registrations = out.registrations[n:]; len(out.registrations) > 0 {
			host.Wake(out.news)
		}
		p.mu.Unlock()
		p.broadcast(ctx, q)
		host.Sleep(ctx, reportGather)
		host.Await(ctx, reportEvery, out.news, nil)
	}
}

// broadcast waits for no answer, so a slow member holds up nothing. Members are busiest
// just when successors register, so registrations are tried again for some seconds.
func (p *portal) broadcast(ctx context.Context, q *control.Report) {
	q.Stalled = p.isStalled()
	for _, m := range p.Network.Roster().Members {
		p.tasks.Go(func() {
			for q, wait := q, memberRetry; ; wait *= 2 {
				if began := time.Now(); p.ask(ctx, m.Peer, q, nil) == nil {
					p.noteTrip(m.ID, time.Since(began))
					return
				}
				if len(q.Registrations) == 0 || wait > lastResend || !host.Sleep(ctx, wait) {
					return
				}
				q = &control.Report{Stalled: p.isStalled(), Registrations: q.Registrations}
			}
		})
	}
}

// isStalled reports whether the council should count the portal as silent. One that hears under a threshold
// of members can seat no relay, yet those that do not hear it may be too few to make it silent by themselves.
func (p *portal) isStalled() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.stalled.Load() || p.conditions.started && !p.conditions.quorum
}
