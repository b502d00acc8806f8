package seating

import (
	"slices"
	"time"
)

const (
	// sweepEvery is the number of epochs between passes over all identities.
	sweepEvery = 4
	// leaverMemory is the number of epochs after which a lone departure is put
	// down to that member's own network, and no longer held against the relay.
	leaverMemory = 28

	minHint, maxHint = 2 * time.Second, 10 * time.Minute
)

type identity struct {
	home   HomeID
	seen   uint32 // epoch of the last check-in
	status status
}

type status uint8

const (
	active status = iota
	idle          // silent for long enough to be no load
	moved         // has re-hopped
)

// leavers counts the members who paid to leave while a relay was alive.
type leavers struct {
	count int
	last  uint64 // epoch
}

func (l *leavers) add(epoch uint64) {
	if epoch-l.last > leaverMemory {
		l.count = 0
	}
	l.count, l.last = l.count+1, epoch
}

// A Redemption spends a voucher, which the caller has verified.
type Redemption struct {
	Identity Key // the voucher's key
	Effort   int // the puzzle's price, in multiples of the least allowed
	// From is the identity that is re-hopping, whose signature the caller has
	// verified; zero for a newcomer. One that is unknown, or has re-hopped
	// already, counts as a newcomer.
	From Key
	// Avoid has the carriers that seem not to work for the client, the worst first.
	// Its home has another if that can be arranged.
	Avoid []Carrier
}

// Redeem makes a voucher an identity, and returns its home. Redeeming again
// returns the same home, and is a check-in. If the home is 0, nothing was spent,
// and the client should try again after the hint.
func (s *State) Redeem(v Redemption) (id HomeID, hint time.Duration) {
	if id, ok := s.CheckIn(v.Identity); ok {
		return id, 0
	}
	lane, from := s.laneOf(v)
	if hint := s.admit(lane, v.Effort); hint > 0 {
		return 0, hint
	}
	h := s.place(lane, v.Identity, from, s.carriersFor(from, v.Avoid))
	if h == nil {
		return 0, clampHint(s.untilCohort(lane))
	}
	s.lanes[lane].redemptions.take(1, s.set.Lanes[lane].Redemptions, s.now)
	s.join(h, v.Identity)
	if lane == Settled && h.joined == s.set.MaxHome {
		// No wave should be too large for the budget. Settled users cannot be bought
		// in a hurry, so a home that they fill to the brim costs the lane nothing.
		s.lanes[lane].relays.take(-1, s.relayBudget(lane), s.now)
	}
	if from != nil {
		s.leave(from, s.identities.find(shorten(v.From)))
	}
	return h.id, 0
}

// laneOf returns the lane of a redemption and, for a re-hop, the home it leaves.
func (s *State) laneOf(v Redemption) (Lane, *home) {
	old := s.identities.find(shorten(v.From))
	if v.From == (Key{}) || old == nil || old.status == moved {
		return Newcomers, nil
	}
	from := s.homes.get(old.home)
	// One whose home has only run out of seats has not been blocked, and is kept
	// apart from those who have: the censor may be following some of them.
	if !from.served() && !from.retired && from.freeSeat() < 0 {
		return Newcomers, from
	}
	if s.age(from) >= int64(s.set.Settled) {
		return Settled, from
	}
	return Unsettled, from
}

// admit applies a lane's rate limit, and returns a hint if it refuses. The least
// effort may use half the burst, twice that effort three quarters, and so on, so
// a flood of cheap puzzles always leaves room for dearer ones.
func (s *State) admit(lane Lane, effort int) time.Duration {
	room := s.set.Identities
	if lane == Newcomers {
		room -= room / 8 // the rest is for re-hops
	}
	if len(s.identities.values) >= room || max(1, effort) < s.Price(lane) {
		return maxHint
	}
	budget := s.set.Lanes[lane].Redemptions
	withheld := budget.Burst / 2 / int64(max(1, effort))
	if wait := s.lanes[lane].redemptions.until(withheld+1, budget, s.now); wait > 0 {
		return clampHint(wait)
	}
	return 0
}

func clampHint(d time.Duration) time.Duration { return min(maxHint, max(minHint, d)) }

func (s *State) join(h *home, key Key) {
	s.identities.add(shorten(key), identity{home: h.id, seen: uint32(s.epoch)})
	s.expose(h.held[0])
	h.joined++
	h.members++
	s.addUsers(h, 1)
}

func (s *State) addUsers(h *home, n int) {
	h.users += n
	s.users += n
}

// leave takes a re-hopper out of h. That it paid to leave a live relay is
// evidence of a block.
func (s *State) leave(h *home, who *identity) {
	if h.served() && !s.silent[h.held[len(h.held)-1].Portal] {
		s.suspect(h)
	}
	s.drop(h, who)
}

// drop ends an identity's membership of h.
func (s *State) drop(h *home, who *identity) {
	if who.status == active {
		s.addUsers(h, -1)
	}
	who.status = moved
	if h.members--; h.deserted() {
		s.dissolve(h)
	}
}

// CheckIn records that an identity is still in use, and returns its home. A
// client should check in at least every Settings.Idle/3 epochs.
func (s *State) CheckIn(key Key) (id HomeID, ok bool) {
	who := s.identities.find(shorten(key))
	if who == nil {
		return 0, false
	}
	if who.status == idle {
		who.status = active
		s.addUsers(s.homes.get(who.home), 1)
	}
	who.seen = uint32(s.epoch)
	return who.home, true
}

// sweepIdentities stops counting silent identities, and in the end forgets them.
func (s *State) sweepIdentities() {
	for i, who := range slices.Backward(s.identities.values) {
		switch silence := s.epoch - uint64(who.seen); {
		case silence > s.set.Forget:
			if who.status != moved {
				s.drop(s.homes.get(who.home), &who)
			}
			s.identities.remove(s.identities.names[i])
		case silence > s.set.Idle && who.status == active:
			s.identities.values[i].status = idle
			s.addUsers(s.homes.get(who.home), -1)
		}
	}
}
