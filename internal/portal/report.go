package portal

import (
	"context"
	"maps"
	"slices"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/message"
)

// report sends one member whatever it lacks, and an empty Report when there is nothing.
// It does not wait for answers, so a long line to the member delays news only once.
func (p *portal) report(ctx context.Context, m *member) {
	for ctx.Err() == nil {
		p.mu.Lock()
		q := &message.Report{Steady: slices.Collect(maps.Values(m.steady))}
		clear(m.steady)
		var sent []*registration
		for r := range m.unsent {
			if len(sent) == message.MaxRegistrations {
				host.Wake(m.news)
				break
			}
			delete(m.unsent, r)
			sent, q.Registrations = append(sent, r), append(q.Registrations, r.raw)
		}
		p.mu.Unlock()
		p.tasks.Go(func() { p.send(ctx, m, q, sent) })
		host.Sleep(ctx, reportGather)
		host.Await(ctx, reportEvery, m.news, nil)
	}
}

// send sends a Report. If it is lost, its registrations go in a later one.
func (p *portal) send(ctx context.Context, m *member, q *message.Report, registrations []*registration) {
	q.Stalled = p.stalled.Load()
	if p.ask(ctx, m.Peer, q, nil) != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		m.queue(registrations...)
	}
}

// queue has registrations sent to m. One that fails its polls gets them all when it is back.
func (m *member) queue(registrations ...*registration) {
	if !m.broken {
		for _, r := range registrations {
			m.unsent[r] = true
		}
	}
}

func (p *portal) resendRegistrations(m *member) {
	for _, r := range p.relays {
		for _, copy := range r.copies {
			m.unsent[copy] = true
		}
	}
	host.Wake(m.news)
}
