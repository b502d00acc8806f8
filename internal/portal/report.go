package portal

import (
	"context"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/trunk"
)

func (p *portal) reportChanges(ctx context.Context) {
	p.tasks.Go(func() { p.checkIn(ctx) })
	p.reportFrom(ctx, p.changes, func(keys []record.Key) {
		events, bad := p.events(keys)
		if len(events) == 0 {
			return
		}
		// Signed now, so that its time orders it among the findings.
		signed := p.sign(&message.Report{Events: events})
		if bad {
			if err := p.save(); err != nil {
				p.Log.Error("cannot report relays gone until the cache of grants can be written or removed; check the disk", "err", err)
				return
			}
		}
		if p.report(ctx, signed) {
			p.committed(events)
		}
	})
}

// reportFrom calls send with each batch from a queue, several at once.
func (p *portal) reportFrom(ctx context.Context, from *queue[record.Key], send func([]record.Key)) {
	places := make(chan struct{}, maxReports)
	for {
		places <- struct{}{} // every send ends soon after ctx does
		keys := from.take(ctx, message.MaxEvents)
		if keys == nil {
			return
		}
		p.tasks.Go(func() {
			send(keys)
			<-places
		})
		host.Sleep(ctx, reportGather)
	}
}

// checkIn tells the council that the portal is up, even when it has no news.
func (p *portal) checkIn(ctx context.Context) {
	for wait := time.Second; host.Sleep(ctx, wait); {
		wait = minRereport
		if p.report(ctx, p.sign(&message.Report{})) {
			wait = min(p.Network.Params().Epoch/3, 10*time.Minute)
		}
	}
}

// events says how each relay is now, rather than when it was queued, and
// whether any of the news is bad.
func (p *portal) events(keys []record.Key) (events []message.Event, bad bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for _, key := range keys {
		r := p.relays[key]
		if r == nil {
			continue
		}
		switch change, differs := p.news(r, now); {
		case !differs:
		case change == message.Attached:
			tags := trunk.Tags(p.Seed, p.Network.Params(), r.contact.Addr, p.addressTags[p.hostOf(r)])
			e := p.operator.Attached(key, *r.contact, tags, r.maxClients)
			e.Locator, e.Consent = p.locators.Seal(key, *r.contact), r.consent
			events = append(events, e)
		case change == message.Withdrawn && r.spent:
			// One user can use up the cap, so seating must doubt this as it does a
			// relay knocked offline. The successor need not wait for a client to ask.
			events = append(events, message.Event{Change: message.Gone, Relay: key, Asked: true})
			bad = true
		default:
			events = append(events, message.Event{Change: change, Relay: key, Asked: r.urgent(now)})
			bad = true
			if change == message.Gone {
				p.count.gone.Inc()
			}
		}
	}
	return events, bad
}

// report sends a report to every member, and returns as soon as enough have
// acknowledged it to be believed. The others still get it.
func (p *portal) report(ctx context.Context, signed message.Request) bool {
	roster := p.Network.Roster()
	acknowledged := make(chan bool, len(roster.Members))
	for _, m := range roster.Members {
		p.tasks.Go(func() { acknowledged <- p.ask(ctx, m.Peer, callTimeout, signed, nil) == nil })
	}
	missing := roster.HonestAmong()
	for range roster.Members {
		if <-acknowledged {
			if missing--; missing == 0 {
				return true
			}
		}
	}
	p.count.lostReports.Inc()
	return false
}

func (p *portal) committed(events []message.Event) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range events {
		r := p.relays[e.Relay]
		if r == nil || e.Change != message.Attached {
			continue
		}
		r.announced = true
		// If its going was never committed, the council has no change to announce.
		if !r.dropped.IsZero() {
			p.reread(r.key)
		}
	}
}
