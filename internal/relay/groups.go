package relay

import (
	"crypto/rand"
	"sync"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/uplink"
)

// maxUnlinked is how many connections at once a network or an address may have
// before the portal is told that any further ones belong together.
const maxUnlinked = 4

// A grouper gives each connection its [uplink.ClientGroups]. Every ID is random and
// used once, except that a prefix's connections beyond maxUnlinked have one in common.
// So a Sybil's sessions count as one client's, and a household's cannot be linked.
//
// Its zero value is ready, and it is safe for concurrent use.
type grouper struct {
	mu     sync.Mutex
	groups map[string]group // by prefix, while it has a connection
}

type group struct {
	connections int
	id          uplink.GroupID // for those beyond maxUnlinked
}

// add counts a connection from the client's prefixes. The caller must call remove when it ends.
func (gr *grouper) add(client quota.Owner) (ids uplink.ClientGroups) {
	gr.mu.Lock()
	defer gr.mu.Unlock()
	if gr.groups == nil {
		gr.groups = make(map[string]group)
	}
	for level, prefix := range client {
		g := gr.groups[prefix]
		ids[level] = g.id
		if g.connections < maxUnlinked {
			rand.Read(ids[level][:])
			rand.Read(g.id[:]) // so that a later crowd cannot be linked to an earlier one
		}
		gr.groups[prefix] = group{g.connections + 1, g.id}
	}
	return ids
}

func (gr *grouper) remove(client quota.Owner) {
	gr.mu.Lock()
	defer gr.mu.Unlock()
	for _, prefix := range client {
		if g := gr.groups[prefix]; g.connections > 1 {
			gr.groups[prefix] = group{g.connections - 1, g.id}
		} else {
			delete(gr.groups, prefix)
		}
	}
}
