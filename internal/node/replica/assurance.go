package replica

import (
	"maps"
	"slices"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// When too few disks are left to catch up from, as after moving a one-server network, a region opens on two words that
// were given since the store was opened. Its relay's says that the disk held nothing newer in that seat. But a relay
// keeps its grant when it is replaced, so it takes the council's to say that the other seats are empty.

// takeAssurance notes a relay's word for e.
func (r *Replica) takeAssurance(s *store, e *record.Entry, v *message.Assurance, now Now) {
	g := e.Grant()
	if v == nil || !slices.Contains(v.Runs, s.run) || s.catchUp.assured[g.Region] {
		return
	}
	contradicts := func(held *record.Entry) bool {
		return held.Digest() != e.Digest() && (held.Grant().Seat == g.Seat || !held.Withdrawn() && now.Time.Before(held.Expires()))
	}
	switch {
	case slices.ContainsFunc(s.region(g.Region), contradicts), !g.Relay.Verify(v.Statement(r.network.ID(), e.Digest()), v.Signature):
	case g.Private(): // It has its region to itself.
		s.catchUp.assured[g.Region] = true
	default:
		s.catchUp.claims[slotOf(g)] = g
	}
}

// Claims returns what to ask the council, and forgets it: a relay gives its word again until it is acknowledged.
// Pass each grant that a threshold of members then find sole to Confirm.
func (r *Replica) Claims() (asks []*control.AskSole) {
	for _, s := range r.stores {
		for grants := range slices.Chunk(slices.Collect(maps.Values(s.catchUp.claims)), control.MaxSole) {
			asks = append(asks, &control.AskSole{Epoch: s.epoch(), Shard: s.shard.Index(), Grants: grants})
		}
		clear(s.catchUp.claims)
	}
	return asks
}

// Confirm opens the region of a grant from Claims.
func (r *Replica) Confirm(g record.Grant) {
	if s := r.storeFor(g.Epoch, g.Region); s != nil {
		s.catchUp.assured[g.Region] = true
	}
}
