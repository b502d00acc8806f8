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
	home HomeID // 0 while it waits for one
	tariff.Account
}

// closed is the Next of an identity that is in no home: it waits, has re-hopped or has lapsed. No voucher is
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

// Redeem makes a voucher an identity, and returns its home. Redeeming again returns
// the same home, and a later voucher for the same key pays its dues.
//
// If the home is 0, the client should try again after the hint. Without a hint,
// the identity has lapsed.
func (s *State) Redeem(v Redemption) (id HomeID, hint time.Duration) {
	who, rung, from := s.identities.find(v.Identity), s.RungOf(v), s.homeLeft(v.From)
	switch {
	case who == nil && !s.hasRoom(rung):
		return 0, maxHint
	case who == nil:
		// A voucher counts for its rung even if there is no home for it yet. Otherwise
		// spoiling a rung's last home would keep it shut for nothing.
		who = s.identities.add(identity{key: shorten(v.Identity), Account: tariff.Account{Paid: uint32(s.epoch), Next: closed}})
		s.rungs[rung].relays.repay(s.HomeSize(rung), s.allowance(rung), s.now)
	case who.home != 0 && s.lapsed(who):
		return 0, 0
	case who.home != 0:
		who.Pay(v.Epoch, v.Effort)
		return who.home, 0
	}

	h := s.place(rung, v.Identity, from, s.allowing(v.Avoid))
	if h == nil {
		return 0, clampHint(s.rungs[rung].relays.until(1, s.allowance(rung), s.now))
	}
	s.join(h, who)
	who.Pay(v.Epoch, v.Effort)
	if from != nil {
		s.leave(from, s.identities.find(v.From))
	}
	return h.id, 0
}

// RungOf returns the rung on which a voucher would be redeemed. At the least effort,
// those who leave a live relay are kept apart from those who have not been blocked:
// the censor may be following some of them.
func (s *State) RungOf(v Redemption) int {
	if from := s.homeLeft(v.From); from != nil && (from.served() || from.retired || from.leavers.count > 0 || from.rung > 0 && s.age(from) < proof) {
		return max(tariff.Rung(v.Effort), tariff.SpareRung)
	}
	return tariff.Rung(v.Effort)
}

// homeLeft returns the home that an identity would leave by re-hopping, or nil.
func (s *State) homeLeft(key Key) *home {
	if who := s.identities.find(key); key != (Key{}) && who != nil && who.member() && !s.lapsed(who) {
		return s.homes.get(who.home)
	}
	return nil
}

// hasRoom reports whether one more identity can be remembered. The first rung may
// use three quarters of the room, the next seven eighths, and so on, so a flood of
// cheap vouchers always leaves some for dearer ones.
func (s *State) hasRoom(rung int) bool {
	return s.identities.count < s.set.Identities-s.set.Identities>>(rung+2)
}

func clampHint(d time.Duration) time.Duration { return min(maxHint, max(minHint, d)) }

func (s *State) join(h *home, who *identity) {
	s.expose(h.held[0])
	if h.joined++; h.joined == 1 {
		Dbg[h.rung]++
	}
	h.users++
	s.users++
	who.home, who.Account = h.id, tariff.Open(uint32(s.epoch))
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
