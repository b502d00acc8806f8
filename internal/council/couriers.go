package council

import (
	"slices"
	"sync"

	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/proto/record"
)

// hurries reports whether a portal's poll should be answered at once, so that it saves the newest checkpoint.
// Half as many again are hurried as must save it. The rest get it within maxPollWait, which is all that slow or hostile ones can cost.
func (m *member) hurries(portal record.Portal) bool {
	if !m.witnesses.Needs(portal) || !m.ledger.Ready() {
		return false
	}
	roster := m.Network.Roster()
	needed := recovery.QuorumOf(len(roster.Portals) + len(roster.Gateways)).Save
	return m.couriers.take(portal.Key, m.witnesses.Wanted(), needed+(needed+1)/2)
}

// couriers are the portals that have been hurried for one height. The zero value is ready.
type couriers struct {
	mu     sync.Mutex
	height int64
	chosen []record.Key
}

// take reports whether a portal is among the first few to ask at a height.
func (c *couriers) take(portal record.Key, height int64, few int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if height != c.height {
		c.height, c.chosen = height, c.chosen[:0]
	}
	if len(c.chosen) < few && !slices.Contains(c.chosen, portal) {
		c.chosen = append(c.chosen, portal)
	}
	return slices.Contains(c.chosen, portal)
}
