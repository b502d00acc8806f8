package seating

// A censor that can afford more puzzles a day than a lane has relays could spoil
// every home in it, and no limit on relays would help the people waiting there.
// So a re-hop lane whose young homes keep being abandoned raises the price of a
// voucher until they no longer are. People re-hop seldom, and can spare minutes;
// the censor pays for each relay.

const (
	maxPressure = 8
	// desperate is the pressure from which price has evidently failed. It is below
	// the top, where pressure never stays for long.
	desperate = maxPressure - 1
)

// MaxPrice is the most effort that a lane ever demands, in multiples of the least.
const MaxPrice = 1 << maxPressure

// Price returns the least effort that a lane now accepts. It is 1 unless the lane
// is under attack or, for newcomers, memory for identities is running out. That
// price climbs from half full, so that no flood can cheaply close the network.
func (s *State) Price(lane Lane) int {
	if lane == Newcomers {
		room := s.set.Identities
		return 1 << min(maxPressure, max(0, s.identities.count-room/2)*4*maxPressure/room)
	}
	return 1 << s.pressure(lane)
}

// pressure rises by one for each eighth of its burst by which a lane's spoilage
// is overdrawn.
func (s *State) pressure(lane Lane) int {
	budget := s.spoilageBudget(lane)
	step := max(8, budget.Burst/8)
	return int(min(maxPressure, (s.lanes[lane].spoilage.overdrawn(budget, s.now)+step-1)/step))
}

func (s *State) spoilageBudget(lane Lane) Budget { return s.set.Lanes[lane].Spoilage.Of(s.usable()) }

// spoil counts an abandoned home against its lane, if it was young. The count
// stops at the top price, so that the price falls soon after an attack ends.
func (s *State) spoil(h *home) {
	if !h.spoiled && s.age(h) < int64(s.set.Settled) && s.pressure(h.lane) < maxPressure {
		s.lanes[h.lane].spoilage.take(1, s.spoilageBudget(h.lane), s.now)
	}
	h.spoiled = true
}

// forgive takes one spoiled home off a lane's count for every four that filled
// unharmed, so that a busy lane is not mistaken for one under attack.
func (s *State) forgive(lane Lane, filled int) {
	s.lanes[lane].spoilage.take(-int64(filled/4), s.spoilageBudget(lane), s.now)
}
