package relay

import (
	"context"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/uplink"
)

// networkTime returns zero until a portal has told the time. A machine that
// starts with a slow clock would otherwise answer replays from its last run.
func (r *relay) networkTime() time.Time {
	if !r.clock.IsSet() {
		return time.Time{}
	}
	return r.clock.Now()
}

// hearPortal sets the clock by a portal's, which will do until one has given the
// council's time. It leaves the clock behind the portal's, and never ahead.
func (r *relay) hearPortal(said time.Time) {
	if !r.timed.Load() {
		r.clock.Set(said)
	}
}

// checkClock asks the portal the time if a status message suggests that the relay's is
// wrong. The status message itself will not do, as it may have been long on its way.
// Replicas have no say: four of them could stop a relay in all of its homes.
//
// It reports whether the status message is fresh: not much older than the uplink's lag explains.
func (p *post) checkClock(ctx context.Context, t *uplink.Uplink, b *uplink.Status) (fresh bool) {
	fresh = true
	// Even a portal's unconfirmed clock is a better bet than a volunteer's.
	better := b.Timed || !p.timed.Load()
	if better && b.Time.Sub(p.clock.Now()).Abs() > uplink.MaxStatusDelay {
		w := timebound.Witness{Sent: host.Steady()}
		if t.Call(ctx, uplink.Time, nil, &w.Said) != nil {
			t.Close() // the next uplink begins with a status message
			return false
		}
		w.Received = host.Steady()
		p.clock.Hear([]timebound.Witness{w}, 1, 0)
		p.seats.nudge()
		fresh = w.Said.Earliest.Sub(b.Time) <= uplink.MaxStatusDelay+w.Received.Sub(w.Sent)
	}
	if b.Timed {
		p.timed.Store(true)
	}
	return fresh
}
