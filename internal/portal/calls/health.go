package calls

import (
	"errors"
	"maps"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

const (
	// beaconWait covers at least three beacons. So does promptWait, for a relay that has just attached or has
	// answered promptCalls of the portal's calls. It ends well before the portal would give the relay up.
	beaconWait, promptWait = 90 * time.Second, timing.GiveUp / 2
	promptCalls            = 4
	// sendAwayFor outlasts the refusal of a relay that has just moved. sendAwayEvery keeps one that no portal hears from going to and fro.
	sendAwayFor, sendAwayEvery = 40 * time.Second, time.Hour
)

// WithoutGateways returns for how long no call could have been collected.
func (e *Exchange) WithoutGateways() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	return time.Since(e.collected)
}

// expectBeacon follows a call of the portal's that r has answered.
func (e *Exchange) expectBeacon(r *relay) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if r.owed++; r.owed >= promptCalls && time.Until(r.due) > promptWait {
		r.due = time.Now().Add(promptWait)
	}
}

// Unheard returns the relays whose beacons do not come, by their contacts' Public.
// The fault may be in this portal's firewall, so they should try a sibling. It leaves out those that cannot go to one.
func (e *Exchange) Unheard(canGo func(record.Key) bool) map[record.Key]bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	now, unheard := time.Now(), map[record.Key]bool{}
	maps.DeleteFunc(e.sentAway, func(_ record.Key, when time.Time) bool { return now.Sub(when) > sendAwayEvery })
	for _, bucket := range e.byBucket {
		for _, r := range bucket {
			key := r.contact.Public
			if !canGo(key) {
				continue
			}
			if now.After(r.due) && e.sentAway[key].IsZero() {
				e.sentAway[key] = now
				e.lost++
			}
			if now.After(r.due) && now.Sub(e.sentAway[key]) < sendAwayFor {
				unheard[key] = true
			}
		}
	}
	return unheard
}

// Misses reports whether a relay is behind NAT, and its beacon is overdue.
func (e *Exchange) Misses(c record.Contact) bool {
	r, _ := e.attachedAs(c)
	e.mu.Lock()
	defer e.mu.Unlock()
	return r != nil && time.Now().After(r.due)
}

// MayLeaveAgain exempts a relay from sendAwayEvery. It is for one that a drain has brought, which has a portal that hears it.
func (e *Exchange) MayLeaveAgain(public record.Key) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.sentAway, public)
}

// Check says what the portal's operator must mend.
func (e *Exchange) Check() error {
	const several = 8 // Fewer relays may all lack UDP themselves.
	e.mu.Lock()
	defer e.mu.Unlock()
	switch {
	case time.Since(e.collected) > time.Minute:
		return errors.New("no gateway has answered this portal for a minute, so nobody can dial its relays behind NAT: see that its egress reaches their fronts")
	case max(len(e.byAddress), min(e.lost, len(e.sentAway))) >= several && time.Since(e.beaconed) > time.Minute:
		return errors.New("no relay behind NAT has been heard by UDP for a minute: open the ingress's port for UDP too")
	}
	return nil
}
