package carrier

import (
	"bytes"
	"maps"
	"slices"
	"sync"
)

// A Carryover takes from one run of a listener to the next the IDs of flights that were answered before the time
// was set back. Their dates will come again, so the next run would take them for its own. It is safe for concurrent use.
type Carryover struct {
	mu     sync.Mutex
	ids    map[FlightID]struct{} // at most replayMemory
	filter *ReplayFilter         // the latest to use it
}

// NewCarryover takes what Bytes returned in an earlier run, if anything. Damage only loses IDs.
func NewCarryover(saved []byte) *Carryover {
	c := &Carryover{ids: map[FlightID]struct{}{}}
	for id := range slices.Chunk(saved, len(FlightID{})) {
		if len(id) == len(FlightID{}) && len(c.ids) < replayMemory {
			c.ids[FlightID(id)] = struct{}{}
		}
	}
	return c
}

// Collect adds the flights that the listener has admitted, and that are now dated ahead. It reports whether any is new.
func (c *Carryover) Collect() bool {
	c.mu.Lock()
	f := c.filter
	c.mu.Unlock()
	if f == nil {
		return false
	}
	ahead := f.datedAhead()
	c.mu.Lock()
	defer c.mu.Unlock()
	added := false
	for _, id := range ahead {
		_, had := c.ids[id]
		c.ids[id], added = struct{}{}, added || !had
	}
	if len(c.ids) > replayMemory { // Those of an earlier jump give way.
		clear(c.ids)
		for _, id := range ahead {
			c.ids[id] = struct{}{}
		}
	}
	return added
}

// Bytes returns the IDs, in an order that does not show when they came.
func (c *Carryover) Bytes() (saved []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range slices.SortedFunc(maps.Keys(c.ids), func(a, b FlightID) int { return bytes.Compare(a[:], b[:]) }) {
		saved = append(saved, id[:]...)
	}
	return saved
}

// follow and has may be called on nil.
func (c *Carryover) follow(f *ReplayFilter) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.filter = f
	}
}

func (c *Carryover) has(id FlightID) (found bool) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		_, found = c.ids[id]
	}
	return found
}
