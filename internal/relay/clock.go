package relay

import (
	"context"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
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

// date returns the time by which traffic is counted. It is zero until a portal has given
// the council's time, since a wrong date would erase the counts.
func (r *relay) date() time.Time {
	if !r.calendar.IsSet() {
		return time.Time{}
	}
	return r.calendar.Now()
}

// askDate asks one enroller after another until the date is known.
func (r *relay) askDate(ctx context.Context) {
	for _, enroller := range r.enrollers() {
		if r.calendar.IsSet() {
			return
		}
		_, _ = r.callEnroller(ctx, enroller, record.NewSeed().Signer(), &uplink.Application{}) // The caller tries again.
	}
}

// setClockProvisionally sets the clock by a portal's, unless one has already given the council's
// time. The message took time to arrive, so the clock is never ahead of the portal's.
func (r *relay) setClockProvisionally(said time.Time) {
	if !r.timed.Load() {
		r.clock.Set(said)
	}
}

// checkClock asks the portal for the time if a status message suggests that the relay's clock
// is wrong. The message's own time is not enough, since it may have been delayed. Replicas'
// clocks are never used, or four hostile replicas could stop a relay in all of its homes.
//
// It reports whether the message is fresh: not much older than the uplink's lag explains.
func (in *instance) checkClock(ctx context.Context, u *uplink.Uplink, status *uplink.Status) (fresh bool) {
	fresh = true
	// Even a portal's unconfirmed clock is more likely to be right than a volunteer's.
	portalKnowsBetter := status.Timed || !in.timed.Load()
	if portalKnowsBetter && status.Time.Sub(in.clock.Now()).Abs() > uplink.MaxStatusDelay {
		w := timebound.Sample{Sent: host.Steady()}
		if u.Call(ctx, uplink.Time, nil, &w.Said) != nil {
			u.Close() // the next uplink begins with a status message
			return false
		}
		w.Received = host.Steady()
		in.clock.Sync([]timebound.Sample{w}, 1, 0)
		in.changed.Notify()
		fresh = w.Said.Earliest.Sub(status.Time) <= uplink.MaxStatusDelay+w.Received.Sub(w.Sent)
	}
	if status.Timed {
		in.timed.Store(true)
		in.calendar.Set(in.clock.Now())
	}
	return fresh
}
