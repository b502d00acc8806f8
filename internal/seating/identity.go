package seating

import (
	"time"

	"example.com/hopscotch/internal/proto/tariff"
)

const (
	// leaverMemory is the number of epochs after which a lone departure is put
	// down to that member's own network, and no longer held against the relay.
	leaverMemory = 28

	minHint, maxHint = 2 * time.Second, 10 * time.Minute
)

// An identity is a voucher that has been spent.
type identity struct {
	key  shortKey
	home HomeID
	tariff.Account
}

// closed is the Next of an identity that has re-hopped or lapsed. No voucher is
// that late, so it can pay no more.
const closed = 1<<32 - 1

func (who *identity) member() bool { return who.Next != closed }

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
	Identity Key    // the voucher's key
	Epoch    uint32 // of the puzzle's challenge
	Effort   int    // the puzzle's price, in multiples of the least allowed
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
	if who := s.identities.find(v.Identity); who != nil {
		if s.lapsed(who) {
			return 0, 0
		}
		who.Pay(v.Epoch, v.Effort)
		return who.home, 0
	}
	lane, from := s.laneOf(v)
	if hint := s.admit(lane, v.Effort); hint > 0 {
		return 0, hint
	}
	h := s.place(lane, v.Identity, from, s.allowing(v.Avoid))
	if h == nil {
		return 0, clampHint(s.untilCohort(lane))
	}
	s.lanes[lane].redemptions.take(1, s.set.Lanes[lane].Redemptions, s.now)
	s.join(h, v.Identity).Pay(v.Epoch, v.Effort)
	if lane == Settled && h.joined == s.set.MaxHome {
		// No wave should be too large for the budget. Settled users cannot be bought
		// in a hurry, so a home that they fill to the brim costs the lane nothing.
		s.lanes[lane].relays.take(-1, s.relayBudget(lane), s.now)
	}
	if from != nil {
		s.leave(from, s.identities.find(v.From))
	}
	return h.id, 0
}

// laneOf returns the lane of a redemption and, for a re-hop, the home it leaves.
func (s *State) laneOf(v Redemption) (Lane, *home) {
	old := s.identities.find(v.From)
	if v.From == (Key{}) || old == nil || !old.member() || s.lapsed(old) {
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
	if s.identities.count >= room || max(1, effort) < s.Price(lane) {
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

func (s *State) join(h *home, key Key) *identity {
	s.expose(h.held[0])
	h.joined++
	h.users++
	s.users++
	return s.identities.add(identity{key: shorten(key), home: h.id, Account: tariff.Open(uint32(s.epoch))})
}

// leave takes a re-hopper out of h. That it paid to leave a live relay is
// evidence of a block.
func (s *State) leave(h *home, who *identity) {
	if h.served() && !s.silent[h.held[len(h.held)-1].Portal] {
		s.suspect(h)
	}
	s.drop(h, who)
}

// suspect counts one departure against h and its live relays, and retires those
// that have had enough.
func (s *State) suspect(h *home) {
	// Half of a thin home is enough, or a Sybil could keep one for ever.
	h.leavers.add(s.epoch)
	if h.leavers.count >= min(s.set.RetireAfter, h.users-1) {
		h.retired = true
	}
	if h.open || h.retired {
		s.spoil(h)
	}
	for _, st := range h.seats {
		r := st.relay
		if r == nil || r.standing != Serving {
			continue
		}
		if r.leavers.add(s.epoch); r.leavers.count < s.set.RetireAfter {
			continue
		}
		s.retire(r)
		for _, sharer := range r.homes {
			sharer.retired = true // any of them may hold the Sybil
			s.spoil(sharer)
		}
	}
}

// drop ends an identity's membership of h.
func (s *State) drop(h *home, who *identity) {
	who.Next = closed
	s.users--
	if h.users--; h.deserted() {
		s.dissolve(h)
	}
}

func (s *State) lapsed(who *identity) bool { return uint64(who.Paid) < s.epoch }
