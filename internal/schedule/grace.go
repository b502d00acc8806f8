package schedule

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/timing"
)

// In a wave every gateway is late, and so is the council. Each hedge then costs a gateway a handshake and the council a
// copy, which makes them later still. But a late gateway may be hostile, or alone in being slow. So the first choice is
// excused timing.DoorWait in all, and not for each request. It has that again only once another has proved as slow.
// Two guards could prove that of each other for ever. So once they have held requests for maxHeldByGuards in all, a third is asked as usual.

// noteCrowded forgets what was used up in an earlier outage.
func (g *Gateways) noteCrowded(now time.Time) {
	if now.Sub(g.crowdedAt) > excusedFor {
		g.excused, g.heldByGuards = 0, 0
	}
	g.crowdedAt = now
}

// grace returns how much longer than usual an attempt goes unhedged. The first two share it, so silence holds a race for only DoorWait more.
func (r *Race) grace(a *Attempt) time.Duration {
	dial := a.target().dial
	connected := !a.Sent.IsZero() || dial != nil && !dial.reached.IsZero()
	switch {
	case !r.Crowded || a.Via != Direct || !connected || len(r.tried) > Guards || !r.g.trustsGuards():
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
	if !r.Crowded || a.Via != Direct {
		return
	}
	if len(r.tried) > Guards {
		r.g.heldByGuards = 0
	}
	first, byFirst := late(a), a.Path == r.tried[0]
	if !byFirst && len(r.open) > 0 && r.open[0].Path == r.tried[0] {
		first = late(r.open[0])
	}
	if len(r.tried) <= Guards {
		r.g.heldByGuards += first
	}
	otherIsLate := slices.ContainsFunc(r.open, func(other *Attempt) bool { return late(other) > 0 })
	if byFirst && otherIsLate || slices.Index(r.tried, a.Path) >= Guards {
		r.g.excused = 0
	} else { // The guards' changing places renews nothing.
		r.g.excused = min(r.g.excused+first, timing.DoorWait)
	}
}

func (g *Gateways) trustsGuards() bool { return g.heldByGuards < maxHeldByGuards }
