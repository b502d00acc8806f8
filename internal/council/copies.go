package council

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/record"
)

const tidyInterval = time.Minute

// copies are sealed registrations, kept so that a client that re-hops needs no
// lookup. They may be lost at any time, and are bounded by the seats granted.
type copies struct {
	mu      sync.RWMutex
	regions map[record.Region][record.Seats]*record.Entry
}

// get returns a relay's registration in a region, if it is in force.
func (c *copies) get(region record.Region, relay record.Key, now time.Time) []byte {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, e := range c.regions[region] {
		if e != nil && e.Grant().Relay == relay && !e.Withdrawn() && now.Before(e.Expires()) {
			return e.Bytes()
		}
	}
	return nil
}

func (c *copies) holder(g record.Grant) *record.Entry {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.regions[g.Region][g.Seat]
}

func (c *copies) put(e *record.Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.regions == nil {
		c.regions = map[record.Region][record.Seats]*record.Entry{}
	}
	g := e.Grant()
	if seats := c.regions[g.Region]; seats[g.Seat] == nil || e.Supersedes(seats[g.Seat]) {
		seats[g.Seat] = e
		c.regions[g.Region] = seats
	}
}

func (c *copies) expire(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.regions, func(_ record.Region, seats [record.Seats]*record.Entry) bool {
		return !slices.ContainsFunc(seats[:], func(e *record.Entry) bool { return e != nil && now.Before(e.Expires()) })
	})
}

func (m *member) tidy(ctx context.Context) {
	for host.Sleep(ctx, min(tidyInterval, m.Network.Params().Lease)) {
		m.copies.expire(m.clock.Now())
		m.steady.expire(m.clock.Now())
	}
}

// keepCopy keeps a registration that a portal has passed on, if it is genuine and news.
func (m *member) keepCopy(raw []byte) {
	r, err := record.ParseRegistration(raw)
	if err != nil {
		return
	}
	if held := m.copies.holder(r.Grant); held != nil && held.Grant() == r.Grant && held.Sequence() >= r.Sequence {
		return
	}
	e, err := r.Verify(m.Network)
	if err != nil || e.Admissible(m.Network.Params(), m.clock.Now()) != nil {
		return
	}
	m.copies.put(e)
	m.notifyHomes(r.Grant.Relay)
	var unused bool
	if m.machine.view(func(s *state.State) { _, unused = s.Unused(r.Grant) }); unused {
		m.sightings.use(r.Grant)
	}
}
