package schedule

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/timing"
)

// In a wave every gateway is late, and so is the council. Each hedge then costs a gateway a handshake and the council a
// copy, which makes them later still. But a late gateway may be hostile, or alone in being slow. So the first choice is
// excused timing.DoorWait in all, and not for each request. It has that again only once another has proved as slow.

// noteCrowded forgets what was used up in an earlier outage.
func (g *Gateways) noteCrowded(now time.Time) {
	if now.Sub(g.crowdedAt) > excusedFor {
		g.excused = 0
	}
	g.crowdedAt = now
}

// grace returns how much longer than usual an attempt goes unhedged. The first two share it, so silence holds a race for only DoorWait more.
func (r *Race) grace(a *Attempt) time.Duration {
	dial := a.target().dial
	connected := !a.Sent.IsZero() || dial != nil && !dial.reached.IsZero()
	switch {
	case !r.Crowded || a.Via != Direct || !connected || len(r.tried) > Guards:
		return 0
	case a.Path == r.tried[0]:
		return timing.DoorWait - r.g.excused
	case len(r.busy) > 0: // Then so may this one be.
		return timing.DoorWait
	}
	return r.g.excused
}

// excuse takes the attempt that has been accepted.
func (r *Race) excuse(a *Attempt, now time.Time) {
	late := func(a *Attempt) time.Duration {
		if a.dueAt.IsZero() {
			return 0
		}
		return max(now.Sub(a.dueAt), 0)
	}
	switch {
	case !r.Crowded || a.Via != Direct:
	case a.Path != r.tried[0], slices.ContainsFunc(r.open, func(other *Attempt) bool { return late(other) > 0 }):
		r.g.excused = 0
	default:
		r.g.excused = min(r.g.excused+late(a), timing.DoorWait)
	}
}
