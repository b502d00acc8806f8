package portal

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// A relay can answer on its uplink while its public port is shut to everyone, as when the web server in
// front of it restarts. That is no block, so the portal dials a watched relay too. What it finds can
// only make the relay's users wait before they pay. It is no evidence that the relay is alive or gone.
const (
	// A port is dialled again after portGap, or later if that would be over dialsPerSecond for all relays.
	portGap        = time.Second
	dialsPerSecond = 50
	// A member holds a complaint until the next dial, so that comes within maxAskedGap however many relays are watched.
	maxAskedGap = 2 * time.Second
)

// A portWatch is what the portal has seen of a watched relay's public port. One of open and shut is zero.
type portWatch struct {
	open, shut time.Time // since when it has answered every dial in time, or has not been known to
	asked      bool      // there has been a complaint since the last dial began
	dialled    time.Time // when that was
	onRequest  time.Time // when the last one that followed a complaint began
	shook      time.Time // when the last one that succeeded began
	dial       *portDial // the one in progress
}

type portDial struct {
	due      time.Time
	answered atomic.Pointer[time.Time]
}

// late reports whether the port has kept the dial waiting.
func (d *portDial) late(now time.Time) bool {
	if at := d.answered.Load(); at != nil {
		now = *at
	}
	return now.After(d.due)
}

func (w *portWatch) fail(now time.Time) {
	if w.shut.IsZero() {
		w.open, w.shut = time.Time{}, now
	}
}

// openSince returns the time from which the port does not explain a client's failure.
func (w *portWatch) openSince(now time.Time) time.Time {
	if w.dial != nil && w.dial.late(now) {
		w.fail(now)
	}
	if !w.shut.IsZero() && now.Sub(w.shut) < passingFault {
		return now
	}
	return w.open
}

// age returns for how long before a sign of life nothing is known of the port. One that is shut has no
// age, since openSince says all that matters.
func (w *portWatch) age(heard time.Time) time.Duration {
	if !w.shut.IsZero() {
		return 0
	}
	return max(heard.Sub(w.shook), 0)
}

// dialWatched shakes hands at a watched relay's port, if that is due. It does so for the whole
// watch, since an outage may be over by the time that someone complains of it. The caller holds p.mu.
func (p *portal) dialWatched(ctx context.Context, r *relay, now time.Time) {
	w := &p.watched[r].port
	if r.contact == nil || w.dial != nil {
		return
	}
	last, gap := w.dialled, max(portGap, time.Duration(len(p.watched))*time.Second/dialsPerSecond)
	if w.asked { // A routine dial does not put this one off.
		last, gap = w.onRequest, min(gap, maxAskedGap)
	}
	if r.uplink != nil {
		gap = r.uplink.Pace(gap)
	}
	if now.Sub(last) < gap {
		return
	}
	if w.asked {
		w.onRequest = now
	}
	dial, dialer, route := &portDial{due: now.Add(r.allowance())}, p.dialer(p.ingress), p.route(r.contact)
	w.dial, w.asked, w.dialled = dial, false, now
	dialer.Answered = func() { dial.answered.Store(new(time.Now())) }
	p.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		err := tunnelserver.Handshake(ctx, dialer, route)
		p.mu.Lock()
		defer p.mu.Unlock()
		now := time.Now()
		if w.dial = nil; err != nil || dial.late(now) {
			w.fail(now)
		}
		if at := dial.answered.Load(); err == nil && at != nil {
			if w.shook = w.dialled; w.open.IsZero() {
				w.open, w.shut = *at, time.Time{}
			}
		}
	})
}
