package connect

import (
	"slices"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/internal/tunnel"
)

// longestFullHint bounds the wait that a relay or a portal can ask for.
const longestFullHint = 30 * time.Second

// turnedAway takes an entrant's answer that it is full. That is the opposite of
// silence, so the relay enters the race afresh once the hint is over.
func (r *race) turnedAway(e *entrant, full *tunnel.FullError) {
	i := slices.Index(r.entrants, e)
	if i < 0 { // another of its dials has brought the same answer
		return
	}
	next := &entrant{relay: e.relay, shortage: full.Shortage, rests: e.rests}
	wait := next.rests.after(&discover.RetryError{After: min(full.RetryAfter, longestFullHint)})
	next.restUntil, r.entrants[i] = time.Now().Add(wait), next
	r.s.waiting(full, wait)
}

// worthAskingAbout reports whether the council may know more of a resting
// entrant: one that is out of service may have a successor.
func (r *race) worthAskingAbout(e *entrant) bool {
	return e.shortage == tunnel.NotInService && r.ruled.IsZero()
}
