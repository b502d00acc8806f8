package seeker

import (
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/internal/errand"
	"example.com/hopscotch/internal/tunnel"
)

// crowded is a reason to move that says nothing against the relay. So the client
// does not name the identity that it leaves, and the council counts no block.
const crowded cutOff = "your relay has been turning you away for too long"

// longestFullHint bounds the wait that a relay or a portal can ask for.
const longestFullHint = 30 * time.Second

// patienceWith is how long a client stays with a relay that keeps giving the
// same answer. There must be an end to it, because a hostile relay could give
// that answer for ever.
func patienceWith(shortage tunnel.Shortage) time.Duration {
	switch shortage {
	case tunnel.NotInService: // it passes in seconds, or not at all
		return 30 * time.Second
	case tunnel.PortalFull: // another relay may well have the same portal
		return 10 * time.Minute
	}
	return 2 * time.Minute
}

// refusals is what is remembered of an entrant that has answered "full".
type refusals struct {
	first    time.Time
	shortage tunnel.Shortage
	backoff
}

// turnedAway takes an entrant's answer that it is full. That is the opposite of
// silence, so the relay enters the race afresh once the hint is over.
func (r *race) turnedAway(e *entrant, full *tunnel.FullError) {
	i := slices.Index(r.entrants, e)
	if i < 0 { // another of its dials has brought the same answer
		return
	}
	now, next := time.Now(), &entrant{relay: e.relay, refusals: e.refusals}
	if next.refusals.first.IsZero() {
		next.refusals.first = now
	}
	next.refusals.shortage = full.Shortage
	wait := next.refusals.after(&errand.RetryError{After: min(full.RetryAfter, longestFullHint)})
	next.restUntil, r.entrants[i] = now.Add(wait), next
	r.s.waiting(full, wait)
	if now.Sub(next.refusals.first) > patienceWith(full.Shortage) {
		r.verdict, r.ruled = crowded, now
	}
}

// worthAskingAbout reports whether the council may know more of a resting
// entrant: one that is out of service may have a successor.
func (r *race) worthAskingAbout(e *entrant) bool {
	return e.refusals.shortage == tunnel.NotInService && r.ruled.IsZero()
}

// gaveWay reports whether the portal ended a session for want of room.
func gaveWay(session *tunnel.Session) bool {
	_, full := errors.AsType[*tunnel.FullError](session.Err())
	return full
}
