package seating

import "slices"

// SetSilent says which portals give no word on their relays at present. Any of
// those relays may be dead, and only its portal could tell. So none is drawn, new
// identities go elsewhere if they can, and leaving one is no evidence of a block.
// Nor is any replaced, or silencing a portal would be a free way to new relays.
//
// The set is not part of a snapshot.
func (s *State) SetSilent(portals map[Key]bool) { s.silent = portals }

// Silent reports whether a portal gives no word on its relays at present.
func (s *State) Silent(portal Key) bool { return s.silent[portal] }

// avoidSilent gives up a rung's homes at silent portals, if nobody has joined them.
func (s *State) avoidSilent(g *rung) {
	if len(s.silent) == 0 {
		return
	}
	for _, h := range slices.Concat(g.open, g.standby) {
		if h.joined == 0 && s.silent[h.held[0].Portal] {
			s.seal(h)
		}
	}
}
