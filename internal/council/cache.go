package council

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

// This file has what a member keeps only in memory. Losing any of it costs time, and no more.

const (
	expireInterval = time.Minute
	maxRecent      = 1 << 16
)

// relayInfo is what this member knows of a relay besides the state.
type relayInfo struct {
	changedAt time.Time    // when the ledger last changed its state, portal or seats
	askedAt   time.Time    // when its portal was last asked to watch it
	fact      *fact.Signed // the newest; it is replaced and never changed
	factAt    time.Time    // when that came

	escrow      *control.Escrow // see search.go
	escrowUntil time.Time

	// Copies of its registrations, so that a client that gets a new relay needs no lookup.
	// The slice is replaced and never changed, so it may be read without a lock.
	registrations []*record.Entry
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
	relays map[record.Key]relayInfo
}

func (c *relayCache) get(relay record.Key) relayInfo {
	part := &c[relay[0]]
	part.mu.Lock()
	defer part.mu.Unlock()
	return part.relays[relay]
}

func (c *relayCache) update(relay record.Key, change func(*relayInfo)) {
	part := &c[relay[0]]
	part.mu.Lock()
	defer part.mu.Unlock()
	if part.relays == nil {
		part.relays = map[record.Key]relayInfo{}
	}
	r := part.relays[relay]
	change(&r)
	part.relays[relay] = r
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
			c[i].relays[key] = r
			if len(r.registrations) == 0 && r.fact == nil && time.Now().After(r.escrowUntil) && time.Since(r.changedAt) > keepChanges {
				delete(c[i].relays, key)
			}
		}
		c[i].mu.Unlock()
	}
}

func (m *member) expireRelays(ctx context.Context) {
	for host.Sleep(ctx, min(expireInterval, m.Network.Params().Lease)) {
		m.relays.expire(m.clock.Now(), max(registrationWait, changesKept(m.Network.Params())))
	}
}

// A recent remembers when things last happened, for at least the latest maxRecent of them.
// The zero recent is ready to use.
type recent[K comparable] struct {
	mu          sync.Mutex
	now, before map[K]time.Time
}

func (r *recent[K]) note(key K) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.now == nil || len(r.now) >= maxRecent {
		r.before, r.now = r.now, map[K]time.Time{}
	}
	r.now[key] = time.Now()
}

// first notes key, unless it was noted within the last d. Callers that race may both be first.
func (r *recent[K]) first(key K, d time.Duration) bool {
	if r.within(key, d) {
		return false
	}
	r.note(key)
	return true
}

// within reports whether key was noted within the last d.
func (r *recent[K]) within(key K, d time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.now[key]) < d || time.Since(r.before[key]) < d
}

// An outbox holds things until a message can carry them. It drops what does not fit,
// so it suits only what will be added again if it still matters.
type outbox[T any] chan T

func (o outbox[T]) add(item T) {
	select {
	case o <- item:
	default:
	}
}

// take removes and returns up to limit items.
func (o outbox[T]) take(limit int) (items []T) {
	for len(items) < limit {
		select {
		case item := <-o:
			items = append(items, item)
		default:
			return items
		}
	}
	return items
}
