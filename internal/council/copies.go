package council

import (
	"bytes"
	"context"
	"maps"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
)

const tidyInterval = time.Minute

// copies are sealed registrations, kept so that a client that moves needs no
// lookup. They may be lost at any time, and are bounded by the seats granted.
type copies struct {
	mu      sync.RWMutex
	entries map[copyKey]*record.Entry
}

type copyKey struct {
	region record.Region
	relay  record.Key
}

// get returns a relay's registration in a region, if it is in force.
func (c *copies) get(region record.Region, relay record.Key, now time.Time) []byte {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if e := c.entries[copyKey{region, relay}]; e != nil && !e.Withdrawn() && now.Before(e.Expires()) {
		return e.Bytes()
	}
	return nil
}

func (c *copies) put(e *record.Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := copyKey{e.Grant().Region, e.Grant().Relay}
	if old := c.entries[key]; old == nil || e.Supersedes(old) {
		c.entries[key] = e
	}
}

func (c *copies) expire(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.entries, func(_ copyKey, e *record.Entry) bool { return !now.Before(e.Expires()) })
}

func (m *member) tidy(ctx context.Context) {
	for host.Sleep(ctx, min(tidyInterval, m.Network.Params().Lease)) {
		m.copies.expire(m.clock.Now())
		m.responsive.expire(m.clock.Now())
	}
}

// keepCopy keeps a registration that a portal has passed on, if it is genuine and news.
func (m *member) keepCopy(raw []byte) {
	r, err := record.ParseRegistration(raw)
	if err != nil || bytes.Equal(raw, m.copies.get(r.Grant.Region, r.Grant.Relay, m.clock.Now())) {
		return
	}
	e, err := r.Verify(m.Network)
	if err != nil || e.Admissible(m.Network.Params(), m.clock.Now()) != nil {
		return
	}
	m.copies.put(e)
	m.machine.view(func(s *state.State) { m.notifyHomes(s, r.Grant.Relay) })
	m.machine.view(func(s *state.State) {
		if seat, unused := s.UnusedSeat(r.Grant); unused {
			m.sightings.use(seat)
		}
	})
}
