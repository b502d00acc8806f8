package portals

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// A portal's silence says nothing of its relays, so a sibling must dial one before it is given up. Each member
// gives its part of the address only to the siblings that the ledger names, and only while its own clients ask.

// Search gives a portal this member's lead to a relay.
func (f *Feed) Search(req *message.RawRequest) message.Reply {
	var q control.Search
	portal, err := f.fromPortal(req, &q)
	if err != nil {
		return f.Failed(err)
	}
	escrow, key, asked := f.relays.Escrow(q.Relay)
	lead := control.Lead{Escrow: escrow}
	var share *blssign.Share
	var searchers []record.Key
	f.View(func(s *state.State) {
		lead.Portal = s.Seating().PortalOf(q.Relay)
		under := s.KeyNamed(key)
		if under.Sharing() == nil { // Another member may have the escrow.
			under = s.Key()
		}
		searchers, share, lead.Part.Sharing = s.Searchers(q.Relay), under.Share(f.Seed), under.Sharing()
	})
	if share == nil || !slices.Contains(searchers, portal.Key) || !asked {
		return message.Later(time.Second, "this member wants no search for that relay by this portal")
	}
	lead.Part.Value = f.escrowKeys.Sign(share, control.EscrowName(f.Network.ID(), q.Relay)).Value
	return message.Answer(&lead)
}
