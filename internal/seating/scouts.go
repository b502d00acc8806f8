package seating

import "slices"

// A trial of scouts. Every home that a crowd will need is shown to a few movers first. The rest join only those that somebody has come through.
// Nothing here is in a snapshot, and it ignores wishes.

const scoutsEach = 4

type scouting struct {
	on     bool
	homes  []*home
	proven map[*relay]bool
}

// Came records a portal's word that a client has come through a relay.
func (s *State) Came(key Key) {
	if s.scouting.on {
		s.scouting.proven[s.relays.get(key)] = true
	}
}

// scout begins the trial of the open homes and the prepared ones.
func (s *State) scout(lane int) {
	s.scouting = scouting{true, slices.Clone(s.lanes[lane].open), map[*relay]bool{}}
}

// scoutedHome returns a home that lacks scouts, or else one that is proven and has room. If there is neither, the mover had better wait.
func (s *State) scoutedHome(lane, movers int, onCredit bool) (h *home, good bool) {
	c, size := &s.scouting, s.VouchersPerHome(lane)
	most := size + min(size, s.fairLoad())
	if len(c.homes)*most < movers*9/8 && len(s.prepared) > 0 && (!onCredit || s.Credit(lane) > 0) {
		s.lanes[lane].credit.take(s.overdraft(lane), s.now)
		c.homes = append(c.homes, s.prepared[0])
		return s.prepared[0], true
	}
	var proven, others []*home
	for _, h := range c.homes {
		switch {
		case s.homes.get(h.id) == nil || !h.prepared && !h.served() || h.last().maybeBlocked || h.joined >= most:
		case h.joined < scoutsEach:
			return h, true
		case c.proven[h.last()]:
			proven = append(proven, h)
		default:
			others = append(others, h)
		}
	}
	if len(proven) > 0 {
		return proven[s.draw(len(proven))], true
	}
	if len(others) > 0 {
		return others[s.draw(len(others))], false
	}
	return nil, true
}
