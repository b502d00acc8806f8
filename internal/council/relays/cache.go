package relays

import (
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

const expireInterval = time.Minute

// relayInfo is what this member knows of a relay besides the state.
type relayInfo struct {
	changedAt time.Time    // when the ledger last changed its state, portal or seats
	askedAt   time.Time    // when its portal was last asked to watch it
	pressedAt time.Time    // and to do so at every beat
	needs     fact.Needs   // that it has been told of, in the network's time
	fact      *fact.Signed // the newest; it is replaced and never changed
	factAt    time.Time    // when that came

	escrow      *escrow // for a sibling, should its portal fall silent
	escrowUntil time.Time

	// Copies of its registrations, so that a client that gets a new relay needs no lookup.
	// The slice is replaced and never changed, so it may be read without a lock.
	registrations []*record.Entry
}

// factFrom returns a portal's fact, unless that is too old to pass on.
func (r relayInfo) factFrom(portal record.Key) *fact.Signed {
	if r.fact == nil || r.fact.Portal != portal || time.Since(r.factAt) >= timing.FactLife {
		return nil
	}
	return r.fact
}

// registration returns the relay's registration in a region, if one is in force.
func (r relayInfo) registration(region record.Region, now time.Time) []byte {
	for _, e := range r.registrations {
		if e.Grant().Region == region && !e.Withdrawn() && now.Before(e.Expires()) {
			return e.Bytes()
		}
	}
	return nil
}

// addRegistration keeps e, unless it has a newer one for that region.
func (r *relayInfo) addRegistration(e *record.Entry) {
	i := slices.IndexFunc(r.registrations, func(old *record.Entry) bool { return old.Grant().Region == e.Grant().Region })
	if r.registrations = slices.Clone(r.registrations); i < 0 {
		r.registrations = append(r.registrations, e)
	} else if e.Supersedes(r.registrations[i]) {
		r.registrations[i] = e
	}
}

// addFact keeps f, unless a report that overtook it has just brought a newer one. A portal's time can go back, so that is not held for long.
func (r *relayInfo) addFact(f *fact.Signed) {
	if r.fact == nil || !f.Claim.Said.Before(r.fact.Claim.Said) || time.Since(r.factAt) > timing.MaxGap {
		r.fact, r.factAt = f, time.Now()
	}
}

// A relayCache holds a relayInfo for each relay, and is bounded by the relays enrolled. It has
// a lock for each first byte of a key, since thousands of questions may read it at once.
type relayCache [256]struct {
	mu     sync.Mutex
	relays map[record.Key]*relayInfo
}

func (c *relayCache) get(relay record.Key) relayInfo {
	part := &c[relay[0]]
	part.mu.Lock()
	defer part.mu.Unlock()
	if r := part.relays[relay]; r != nil {
		return *r
	}
	return relayInfo{}
}

func (c *relayCache) update(relay record.Key, change func(*relayInfo)) {
	part := &c[relay[0]]
	part.mu.Lock()
	defer part.mu.Unlock()
	if part.relays == nil {
		part.relays = map[record.Key]*relayInfo{}
	}
	r := part.relays[relay]
	if r == nil {
		r = new(relayInfo)
		part.relays[relay] = r
	}
	change(r)
}

// expire forgets what is too old to matter.
func (c *relayCache) expire(now time.Time, keepChanges time.Duration) {
	for i := range c {
		c[i].mu.Lock()
		for key, r := range c[i].relays {
			r.registrations = slices.DeleteFunc(slices.Clone(r.registrations), func(e *record.Entry) bool { return !now.Before(e.Expires()) })
			if time.Since(r.factAt) >= timing.FactLife {
				r.fact = nil
			}
			if len(r.registrations) == 0 && r.fact == nil && time.Now().After(r.escrowUntil) && time.Since(r.changedAt) > keepChanges {
				delete(c[i].relays, key)
			}
		}
		c[i].mu.Unlock()
	}
}

func (c *relayCache) registrations(match func(record.Grant) bool) [][]byte {
	var withdrawals, others [][]byte
	for i := range c {
		c[i].mu.Lock()
		for _, r := range c[i].relays {
			for _, e := range r.registrations {
				switch {
				case !match(e.Grant()):
				case e.Withdrawn():
					withdrawals = append(withdrawals, e.Bytes())
				default:
					others = append(others, e.Bytes())
				}
			}
		}
		c[i].mu.Unlock()
	}
	return append(withdrawals, others...)
}

func (c *relayCache) escrows() (all []escrow) {
	for i := range c {
		c[i].mu.Lock()
		for _, r := range c[i].relays {
			if r.escrow != nil {
				all = append(all, *r.escrow)
			}
		}
		c[i].mu.Unlock()
	}
	return all
}
