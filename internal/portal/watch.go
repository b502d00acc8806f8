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

// One answered ping shows that a relay is alive now, not that it was when a client
// dialled it. So after a complaint the portal watches the relay for a while, and tells
// the council since when it has been responsive. That settles the whole home's complaints.
const (
	watchLife = time.Minute // from the last complaint
	watchTick = 50 * time.Millisecond
	// usualPingGap is short enough that any outage which can swallow a client's dials delays a ping.
	usualPingGap = 120 * time.Millisecond
	// warmUp is how long a relay that has just attached may refuse clients all the same:
	// after a restart it cannot tell their first flights from replays.
	warmUp = 3 * time.Second
	// maxBacklog bounds how long a portal that was paused may fail clients while it answers
	// pings: all of them have been dialling it, and it must work through their handshakes.
	maxBacklog = 10 * time.Second
)

// A watch is what the portal has seen of one relay since a complaint.
type watch struct {
	until    time.Time
	nextPing time.Time
	since    time.Time // the first sign of life of the present responsive run
	heard    time.Time // the last
	due      time.Time // a sign of life after this begins a new run
}

// demand starts or prolongs the watch on relays that clients have complained of.
// One that answers on its uplink is alive, whatever befalls its public port: its home's
// members must pay to leave it, so a flood there earns them no successor.
func (p *portal) demand(keys []record.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for _, key := range keys {
		r := p.relays[key]
		if r == nil {
			continue
		}
		if p.watched[r] == nil {
			p.watched[r] = &watch{heard: now}
		}
		r.asked, p.watched[r].until = now, now.Add(watchLife)
		p.pingWatched(r, now)
	}
}

// pingWatched pings a relay if that is due, and has it judged if it is late while a client waits.
func (p *portal) pingWatched(r *relay, now time.Time) {
	if w := p.watched[r]; r.uplink != nil && !now.Before(w.nextPing) {
		r.uplink.Ping()
		w.nextPing = now.Add(r.uplink.Pace(usualPingGap))
	}
	if r.urgent(now) && r.uplink.Silence() >= r.lag.Worst()+liveness.Late {
		host.Wake(p.doubts)
	}
}

func (p *portal) watchRelays(ctx context.Context) {
	var caughtUp time.Time
	for last := time.Now(); host.Sleep(ctx, watchTick); {
		now := time.Now()
		if away := now.Sub(last); away > liveness.Quiet {
			caughtUp = now.Add(min(away, maxBacklog))
		}
		last = now
		p.lookAtWatched(caughtUp)
	}
}

// lookAtWatched tells the members of each watched relay that has been heard since the last
// look. A report that is lost is not repeated, since the next one says as much. No relay
// counts as responsive before the portal itself has caught up.
func (p *portal) lookAtWatched(caughtUp time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, networkNow := time.Now(), p.clock.Now()
	for r, w := range p.watched {
		if now.After(w.until) || r.health == withdrawn {
			delete(p.watched, r)
			continue
		}
		p.pingWatched(r, now)
		heard := r.uplink.Heard()
		// A relay that answers only at its address, or talks but ignores pings, will never be
		// found gone. It counts as responsive, so that its users can pay to leave it.
		if r.stranded(now) || r.uplink.Deaf() {
			heard = now
		}
		if !heard.After(w.heard) {
			continue
		}
		if heard.After(w.due) {
			w.since = heard
		}
		w.since = slices.MaxFunc([]time.Time{w.since, r.attached.Add(warmUp), caughtUp}, time.Time.Compare)
		w.heard, w.due = heard, heard.Add(2*usualPingGap+r.lag.Worst()+liveness.Late)
		if r.heard() {
			r.asked = time.Time{} // nobody is waiting for a decision
		}
		p.outbox.responsive[r.key] = control.ResponsiveRelay{Relay: r.key, Since: networkNow.Add(w.since.Sub(now)), Heard: networkNow.Add(heard.Sub(now))}
		host.Wake(p.outbox.news)
	}
}
