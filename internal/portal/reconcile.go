package portal

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// conditions are the portal-wide state that goes into every relay's status message. When they
// change, all relays are sent a new status.
type conditions struct {
	present, firm uint32  // epochs: see portal.epochs
	directories   [2]bool // whether the portal has the directory of each
	roster        uint32  // the newest version
	started       bool    // startupWait has passed
	settled       bool    // confirmWait has passed
	clockSet      bool
	quorum        bool // a threshold of the council is reachable
}

// reconcile compares what the portal sees with what the council believes, and reports
// any difference. Reports need no acknowledgement: if one is lost, or arrives out of
// order, the difference is still there at the next comparison.
func (p *portal) reconcile(ctx context.Context) {
	for ctx.Err() == nil {
		p.mu.Lock()
		events := p.reviewAll(time.Now())
		relays := time.Duration(len(p.relays))
		p.mu.Unlock()
		p.reportEvents(ctx, events)
		host.Sleep(ctx, reportGather+relays*restPerRelay)
		host.Await(ctx, min(max(minReviewGap, relays*reviewPerRelay), maxReviewGap), p.changed, nil)
	}
}

func (p *portal) reportEvents(ctx context.Context, events control.Events) {
	// A gone relay's grants are deleted from the disk first. Otherwise, after a restart of the portal
	// without the council, it could come back and register beside its successor. If that fails it is
	// reported all the same, or its users would pay to leave it, and the book goes on trying.
	var lost []record.Key
	for _, e := range events {
		if isLoss(e.Change) {
			lost = append(lost, e.Relay)
		}
	}
	if len(lost) > 0 {
		_ = p.grants.SaveInformed() // A full disk must not hold up the report, and the book tries again.
	}
	if err := p.grants.Save(lost); err != nil {
		p.Log.Error("cannot remove gone relays' grants from the cache; mend the disk, and restart only while the council is up", "err", err)
	}
	for batch := range slices.Chunk(events, control.MaxEvents) {
		p.broadcast(ctx, &control.Report{Events: control.Sign(p.Network.EraID(), p.signer, p.clock.Now(), &batch)})
	}
}

func isLoss(c control.Change) bool {
	return c == control.Gone || c == control.GivenUp || c == control.Withdrawn || c == control.Spent
}

// reviewAll does whatever is due for each relay, and returns what the council should be told.
func (p *portal) reviewAll(now time.Time) (events control.Events) {
	var awaited control.Events
	changed, hears, listens := p.updateConditions(now), false, false
	p.notices.SetRelays(len(p.relays))
	renewed := changed && p.clock.IsSet() // a wrong wall clock must not cost the cache
	if renewed {
		p.grants.Expire(p.conditions.present)
	}
	for _, r := range p.relays {
		hears, listens = hears || r.heard(), listens || r.enrolledHere()
		if renewed {
			r.reportAt = time.Time{} // the council may be back
		}
		if awaitsCouncil := p.conditions.quorum && !r.confirmed(); changed || awaitsCouncil {
			host.Wake(r.statusChanged)
		}
		p.review(r, now)
		change, differs := p.news(r, now)
		if differs && p.isReady(r, change, now) && r.mayReport(change, now) {
			r.unreported = false
			if change == control.PortClosed {
				r.toldFailing = p.liveness.Failing(r.key)
			}
			if e := p.event(r, change, now); e.Asked {
				awaited = append(awaited, e)
			} else {
				events = append(events, e)
			}
		}
	}
	if hears || !listens || !p.conditions.quorum { // without a quorum, checkCouncil has more to say
		p.reach.relays = now
	}
	// An event that a client awaits causes a refill at once. It goes last, or the council
	// could draw as the successor a relay whose death is in this same report.
	return append(events, awaited...)
}

func (p *portal) updateConditions(now time.Time) (changed bool) {
	roster := p.Network.Roster()
	present, firm := p.epochs()
	before, current := p.conditions, conditions{
		present:     present,
		firm:        firm,
		directories: [2]bool{p.mirror.Table(present) != nil, p.mirror.Table(firm) != nil},
		roster:      roster.Version,
		started:     now.Sub(p.started) >= startupWait,
		settled:     now.Sub(p.started) >= confirmWait,
		clockSet:    p.clock.IsSet(),
		quorum:      p.council.HasQuorum(now),
	}
	if current.quorum != before.quorum {
		p.Log.Info("contact with the council has changed", "reachable", current.quorum)
	}
	if current.quorum {
		p.reach.quorum = now
		p.grants.Inform()
	}
	p.conditions = current
	return current != before
}

// hasQuorum reports whether the last review found the council reachable.
func (p *portal) hasQuorum() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.conditions.quorum
}

// review does whatever is due for one relay.
func (p *portal) review(r *relay, now time.Time) {
	if r.enrolledHere() || r.uplink != nil || !p.conditions.quorum {
		r.wanted = now
	}
	if !p.conditions.quorum { // By the time that it is back, a verdict must have been given again.
		r.unreported = false
	}
	grantsMayMatter := r.agreed == nil && p.grants.Holds(r.key)
	if now.Sub(r.wanted) > forgetAfter && !grantsMayMatter {
		p.step(liveness.Forgotten{Relay: r.key})
		delete(p.relays, r.key)
		p.council.Forget(r.key)
		p.grants.Drop(r.key)
		return
	}
	if r.uplink != nil {
		r.place.Move(p.uplinkOwner(r.key, *r.contact))
	}
	p.noteListing(r)
	p.reviewTenure(r)
	p.noteRegistration(r, p.clock.Now())
	if p.needsTag(r) {
		p.queueForTag(r)
	}
}

// news returns what the council should be told of r, if anything.
func (p *portal) news(r *relay, now time.Time) (_ control.Change, differs bool) {
	hasNoHome := r.enrolledHere() && r.agreed.State < message.Serving
	// The last report may have kept this review waiting for the disk.
	fresh := now.Sub(r.judged) < liveness.VerdictLife || r.unreported && p.liveness.Stands(host.Steady(), r.key)
	switch state := p.liveness.State(r.key); {
	case r.private && !r.enrolled(), p.awaitsNotices(r, now):
		return 0, false
	case state == liveness.Withdrawn:
		return control.Withdrawn, r.enrolledHere() || fresh
	case state == liveness.Gone:
		return control.Gone, fresh
	case state == liveness.GivenUp:
		return control.GivenUp, fresh
	case state == liveness.Closed && hasNoHome:
		return control.PortClosed, true
	case r.seated() && r.enrolledHere() && p.liveness.Failing(r.key).After(r.toldFailing): // It is to be given no more people.
		return control.PortClosed, true
	case !r.heard(), p.needsTag(r):
		return 0, false
	case state != liveness.Serving && !r.enrolled(): // one that is only failing over need not wait for a probe
		return 0, false
	}
	return control.Attached, !r.enrolledHere() || !r.confirmed() || r.agreed.MaxClients != min(r.maxClients, control.MostClients)
}

// isReady does what must come before news of r is reported, and reports whether that is done.
func (p *portal) isReady(r *relay, change control.Change, now time.Time) bool {
	if isLoss(change) {
		return p.endTenure(r) && !p.awaitsNotices(r, now)
	}
	return change != control.Attached || p.stillHere(r, now)
}

// stillHere reports whether the portal may claim r. An uplink that its relay has left looks well until
// it is pinged. So one that a sibling may have must have been heard just now, and since the council
// last spoke of it. If it has not, it is pinged.
func (p *portal) stillHere(r *relay, now time.Time) bool {
	mayBeElsewhere := r.agreed == nil || !p.conditions.quorum || !r.agreed.Here
	if heard := r.uplink.Heard(); !mayBeElsewhere || heard.After(r.agreedAt) && now.Sub(heard) < uplink.Quiet {
		return true
	}
	if now.Before(r.reportAt) {
		return false
	}
	if u, answered := r.uplink, r.uplink.Ping(); answered != r.pinged {
		r.pinged = answered
		p.tasks.Go(func() {
			select {
			case <-answered:
				host.Wake(p.changed)
			case <-u.Done():
			}
		})
	}
	return false
}

// mayReport reports whether r may be reported on now, and doubles the wait before the next
// time. A relay can cause reports at will, by attaching and leaving, so they are rate-limited.
// That it is gone is the portal's own decision, and is exempt.
func (r *relay) mayReport(change control.Change, now time.Time) bool {
	if now.Before(r.reportAt) {
		return false
	}
	if change != control.Gone && change != control.GivenUp && !r.reports.AllowN(now, 1) {
		return false
	}
	r.rereport = min(max(2*r.rereport, minRereport), maxRereport)
	r.reportAt = now.Add(r.rereport)
	return true
}

// reportSoon has the next review report r at once, if there is news of it.
func (p *portal) reportSoon(r *relay) {
	r.reportAt, r.rereport = time.Time{}, 0
	host.Wake(p.changed)
}

func (p *portal) event(r *relay, change control.Change, now time.Time) control.Event {
	switch {
	case change == control.Attached:
		tag, _ := p.tags.Of(p.hostOf(r)) // The council keeps that of a relay which it knows.
		tags := enrolment.Tags(p.Seed, p.Network.Params(), r.contact.Addr, tag)
		e := p.operator.Attached(r.key, *r.contact, tags, r.maxClients)
		e.Attachment, e.ContactBackup, e.Consent = r.attachment, p.backups.Seal(r.key, *r.contact), r.consent
		e.PartTime = r.partTime
		return e
	case change == control.Withdrawn && r.spent:
		p.count.gone.Inc()
		return control.Event{Change: control.Spent, Relay: r.key, Asked: true}
	case change == control.GivenUp: // The successor need not wait to be asked for.
		p.count.gone.Inc()
		return control.Event{Change: control.GivenUp, Relay: r.key, Asked: true}
	case change == control.Gone:
		p.count.gone.Inc()
	}
	return control.Event{Change: change, Relay: r.key, Asked: p.liveness.Watched(r.key), Refused: r.stopped}
}
