package state

import (
	"math"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// People ask about a blocked relay some seconds before they may pay to leave it. Members report how many have, so that their homes
// can be prepared meanwhile. Questions are free, so the count decides nothing else: see seating.State.Prepare.

// countLife is how long after a member's last report its count stands. One that runs reports more often.
const countLife = 15 * time.Second

// People is a count of them.
type People uint32

func (p *People) Code(c *wire.Codec) { c.U32((*uint32)(p)) }

// CutOffNews returns what a member that counts so many people should report as MemberReport.CutOff.
// That is nil unless the count has risen by an eighth or fallen by a quarter, so a wave costs few reports, and calm none.
func (s *State) CutOffNews(id uint16, people int) *People {
	m := s.members[id]
	if m == nil || !s.Follows(seating.Revision4Rules) {
		return nil
	}
	people, said := min(people, math.MaxInt32), int(m.CutOff)
	if s.seating.HomesFor(people) == 0 {
		people = 0
	}
	if people <= said+said/8 && people >= said-said/4 {
		return nil
	}
	return new(People(people))
}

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
