package calls

import (
	"errors"
	"maps"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

const (
	// Each wait covers at least three beacons. By the first, a relay that has just moved is willing to move again.
	firstBeaconWait, beaconWait = 40 * time.Second, 90 * time.Second
	// sendAwayEvery keeps a relay that no portal hears from going to and fro.
	sendAwayEvery = time.Hour
)

// WithoutGateways returns for how long no call could have been collected.
func (e *Exchange) WithoutGateways() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	return time.Since(e.collected)
}

// Unheard returns the relays whose beacons do not come, by their contacts' Public.
// The fault may be in this portal's firewall, so they should try a sibling.
func (e *Exchange) Unheard() map[record.Key]bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	now, unheard := time.Now(), map[record.Key]bool{}
	maps.DeleteFunc(e.sentAway, func(_ record.Key, when time.Time) bool { return now.Sub(when) > sendAwayEvery })
	for _, bucket := range e.byBucket {
		for _, r := range bucket {
			if key := r.contact.Public; now.After(r.due) && e.sentAway[key].IsZero() {
				unheard[key], e.sentAway[key] = true, now
				e.lost++
			}
		}
	}
	return unheard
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
