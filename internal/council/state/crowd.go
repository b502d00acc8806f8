package state

import (
	"math"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/wire"
)

// Members of revision 4 reported how many people had asked about a blocked relay, so that homes could be prepared for them.
// None does now, and this file is for replaying their blocks: see seating.State.Prepare.

// countLife is how long after a member's last report its count stands. One that runs reports more often.
const countLife = 15 * time.Second

// People is a count of them.
type People uint32

func (p *People) Code(c *wire.Codec) { c.U32((*uint32)(p)) }

// cutOff returns the highest count that some honest member has reached.
func (s *State) cutOff() int {
	roster := s.network.Roster()
	var counts []People
	for _, m := range roster.Members {
		if m := s.members[m.ID]; m != nil && m.CutOff > 0 && s.now.Sub(m.Clock) < countLife {
			counts = append(counts, m.CutOff)
		}
	}
	if len(counts) < roster.HonestAmong() {
		return 0
	}
	slices.Sort(counts)
	return int(min(counts[len(counts)-roster.HonestAmong()], math.MaxInt32))
}

// prepareHomes prepares for those by whom the count has risen.
func (s *State) prepareHomes(before int) {
	if now := s.cutOff(); now > before {
		s.seating.Prepare(s.seating.HomesFor(now) - s.seating.HomesFor(before))
	}
}
