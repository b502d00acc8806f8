package council

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

// A portal's silence says nothing of its relays, so a sibling must dial one before it is given up. Each member
// gives its part of the address only to the siblings that the ledger names, and only while its own clients ask.

// keepEscrow keeps what a portal leaves for one of its own relays.
func (m *member) keepEscrow(portal record.Key, e *control.Escrow) {
	m.machine.view(func(s *state.State) {
		if set := s.Seating().Settings(); s.Seating().PortalOf(e.Relay) == portal {
			orphaned := time.Now().Add(time.Duration(set.Orphan+1) * set.Epoch)
			m.relays.update(e.Relay, func(r *relayInfo) { r.escrow, r.escrowUntil = e, orphaned })
		}
	})
}

// search gives a portal this member's lead to a relay.
func (m *member) search(req *message.RawRequest) message.Reply {
	var q control.Search
	portal, err := m.fromPortal(req, &q)
	if err != nil {
		return m.failed(err)
	}
	info := m.relays.get(q.Relay)
	lead := control.Lead{Escrow: info.escrow}
	var share *blssign.Share
	var searchers []record.Key
	m.machine.view(func(s *state.State) {
		searchers, share, lead.Part.Sharing = s.Searchers(q.Relay), s.Key().Share(m.Seed), s.Key().Sharing()
	})
	if share == nil || !slices.Contains(searchers, portal.Key) || time.Since(info.askedAt) > timing.WatchLife {
		return message.Later(time.Second, "this member wants no search for that relay by this portal")
	}
	lead.Part.Value = m.homeKeys.Sign(share, control.EscrowName(m.Network.ID(), q.Relay)).Value
	return message.Answer(&lead)
}
