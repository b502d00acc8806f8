package portal

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// When a client complains, the council must decide whether its relay was blocked or merely
// down. One answered ping shows that the relay is alive now, but not that it was when the
// client dialled it. So after a complaint the portal keeps pinging the relay for a while,
// and tells the council since when it has been responsive: that is, has answered every ping in time.
const (
	watchLife = time.Minute // from the last complaint
	// usualPingGap is short enough that any outage which can swallow a client's dials delays a ping.
	usualPingGap = 120 * time.Millisecond
	// warmUp is how long a relay that has just attached may still refuse clients:
	// after a restart it cannot tell their first messages from replays.
	warmUp = 3 * time.Second
	// maxBacklog bounds how long a portal that was paused may fail clients while it answers
	// pings: all of them have been dialling it, and it must work through their handshakes.
	maxBacklog = 10 * time.Second
	// passingFault is how long a shut port, or a lost uplink, explains its clients' failures. Meanwhile the relay is
	// reported alive, but not blocked. That traps nobody: no move is put off, and each client leaves at its own deadline.
	passingFault = time.Minute
	// A decision is late after lateDecision, which no relay can bring about while its portal and a sibling are well.
	// After lastDecision the relay's clients are better off paying than waiting.
	lateDecision = 20 * time.Second
	lastDecision = 45 * time.Second
)

// A watch is what the portal has seen of one relay since a complaint.
type watch struct {
	until    time.Time
	nextPing time.Time
	since    time.Time // the first sign of life of the present responsive run
	heard    time.Time // the last, or when the watch began
	due      time.Time // a sign of life after this begins a new run
	deaf     time.Time // since when it has ignored a ping; zero if it does not
	nextDial time.Time // when it may next be dialled for that
	port     portWatch
}

// An asker is a member that has asked for a relay to be watched.
type asker struct {
	member uint16
	at     time.Time
}

// undecided reports whether r has fallen silent, and only the portal's own trouble, or its
// siblings', keeps it from being reported. Its clients would then pay for a successor that is due.
func (w *watch) undecided(r *relay, stalled, hasSibling bool) bool {
	age, d := min(time.Since(w.heard), time.Since(r.lastHeard())), r.doubted()
	silent := r.health == present && age > liveness.Quiet && (d == nil || !d.reached)
	return silent && age < lastDecision && (stalled || hasSibling && age > lateDecision || w.beganLate(r))
}

// beganLate reports whether r's clients may have waited for much longer than the watch has lasted: the portal
// has restarted, or it holds a verdict on what may be the successor of another dead relay. Any sign of life
// rules that out for the rest of the watch, so that a relay cannot keep its users by falling silent at their deadline.
func (w *watch) beganLate(r *relay) bool {
	if !w.since.IsZero() || r.lastHeard().After(w.heard) || r.attached.After(w.heard) {
		return false
	}
	d := r.doubted()
	return r.attached.IsZero() || d != nil && time.Since(d.since) > witnessWait+witnessSlack
}

// startWatching starts or prolongs the watch on relays that clients have complained of.
// Only the uplink shows that one is alive, and not the public port. Otherwise a client could flood
// that port to have the relay replaced, and so learn another without paying.
//
// A complaint goes to every member. So enough must ask to include an honest one, or else one
// member could have every relay pinged, which would mark them all to their providers.
func (p *portal) startWatching(ctx context.Context, member uint16, keys []record.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for _, key := range keys {
		r := p.relays[key]
		if r == nil {
			continue
		}
		r.askers = slices.DeleteFunc(r.askers, func(a asker) bool { return a.member == member || now.Sub(a.at) > watchLife })
		if r.askers = append(r.askers, asker{member, now}); len(r.askers) < p.Network.Roster().HonestAmong() {
			continue
		}
		if p.watched[r] == nil {
			p.watched[r] = &watch{heard: now}
			p.watched[r].port.shut = now // until a handshake shows otherwise
		}
		r.asked, p.watched[r].until = now, now.Add(watchLife)
		p.pingWatched(r, now)
		p.watched[r].port.asked = true
		p.dialWatched(ctx, r, now)
	}
}

// allowance is how long a responsive relay may take to give its next sign.
func (r *relay) allowance() time.Duration { return 2*usualPingGap + r.lag.Worst() + liveness.Late }

// pingWatched pings a watched relay, if that is due.
func (p *portal) pingWatched(r *relay, now time.Time) {
	if w := p.watched[r]; r.uplink != nil && !now.Before(w.nextPing) {
		r.uplink.Ping()
		w.nextPing = now.Add(r.uplink.Pace(usualPingGap))
	}
}

// cannotHear reports whether a relay that ignores its pings may not be getting them, because
// the path to it is cut one way. A handshake at its public port shows that the path works.
func (p *portal) cannotHear(ctx context.Context, r *relay, now time.Time) bool {
	w := p.watched[r]
	if !r.uplink.Deaf() {
		w.deaf = time.Time{}
		return false
	}
	if w.deaf.IsZero() {
		w.deaf = now
	}
	if r.shookHands.After(w.deaf) {
		return false
	}
	if !now.Before(w.nextDial) {
		w.nextDial = now.Add(r.uplink.Pace(handshakeTimeout))
		p.handshake(ctx, r, func(bool) {})
	}
	return true
}

// reportResponsive tells the council of each watched relay that has been heard since the last
// call. A lost report is not repeated, since the next one says as much. No relay counts as
// responsive before caughtUp. The caller holds p.mu.
func (p *portal) reportResponsive(ctx context.Context, now, caughtUp time.Time) {
	networkNow := p.clock.Now()
	for r, w := range p.watched {
		if now.After(w.until) || r.health == withdrawn {
			delete(p.watched, r)
			continue
		}
		p.pingWatched(r, now)
		if p.cannotHear(ctx, r, now) {
			continue
		}
		heard := r.uplink.Heard()
		// A relay that answers only at its public port, or sends data but ignores pings, will never be
		// found gone. It counts as responsive, so that its users can pay to leave it.
		detached := r.detached(now, failoverWait)
		// And a sign that has come since now was read must not seem later than a port that is shut now.
		if detached || r.uplink.Deaf() || heard.After(now) {
			heard = now
		}
		if !heard.After(w.heard) {
			continue
		}
		p.dialWatched(ctx, r, now)
		if heard.After(w.due) || detached && !r.detached(now, passingFault) {
			w.since = heard
		}
		w.since = slices.MaxFunc([]time.Time{w.since, r.attached.Add(warmUp), caughtUp}, time.Time.Compare)
		w.heard, w.due = heard, heard.Add(r.allowance())
		if r.heard() {
			r.asked = time.Time{} // nobody is waiting for a decision
		}
		since := slices.MaxFunc([]time.Time{w.since, w.port.openSince(now)}, time.Time.Compare)
		p.outbox.responsive[r.key] = control.ResponsiveRelay{
			Relay: r.key, Since: networkNow.Add(since.Sub(now)), Heard: networkNow.Add(heard.Sub(now)), PortAge: w.port.age(heard),
		}
		host.Wake(p.outbox.news)
	}
}
