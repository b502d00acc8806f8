package seating

import (
	"time"

	"example.com/hopscotch/internal/proto/tariff"
)

const (
	// leaverMemory is the number of epochs after which a lone departure is put
	// down to that member's own network, and no longer held against the relay.
	leaverMemory = 28

	minHint, queueHint, maxHint = 2 * time.Second, 20 * time.Second, 10 * time.Minute
)

// An identity is a voucher that has been spent.
type identity struct {
	key  shortKey
	home HomeID // 0 while it waits for one
	tariff.Account
}

// closed is the Next of an identity that is in no home: it waits, has re-hopped or
// has lapsed. No voucher is that late, so it can pay no dues.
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
	// verified; zero for a newcomer. One that is unknown, or has lapsed,
	// counts as a newcomer.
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
		s.rungs[rung].credit.repay(s.HomeSize(rung), s.overdraft(rung), s.now)
	case who.home != 0 && s.lapsed(who):
		return 0, 0
	case who.home != 0:
		who.Pay(v.Epoch, v.Effort)
		return who.home, 0
	}

	h := s.place(rung, v.Identity, from, s.carriersFor(from, v.Avoid))
	if h != nil {
		s.join(h, who)
		who.Pay(v.Epoch, v.Effort)
	}
	// A dear voucher may have to queue. Its owner leaves at once even so, or a blocked
	// home would go on taking the relays that the queue is waiting for.
	if from != nil && (h != nil || rung >= tariff.FirstDear) {
		s.leave(from, s.identities.find(v.From))
	}
	if h == nil {
		return 0, s.hint(rung)
	}
	return h.id, 0
}

// RungOf returns the rung on which a voucher would be redeemed. At the least effort,
// those who have been blocked are kept apart from those who have not, since
// the censor may be following some of them.
func (s *State) RungOf(v Redemption) int {
	from := s.homeLeft(v.From)
	if from == nil {
		if _, hasLeft := s.HomeOf(v.From); hasLeft { // as one does that queues with a dear voucher
			return max(tariff.Rung(v.Effort), tariff.Blocked)
		}
		return tariff.Rung(v.Effort)
	}
	// A blocked relay may have died since, and a new home's before anyone could tell.
	unproven := from.rung > tariff.Newcomers && s.age(from) < provenAfter
	if from.served() || from.retired || s.suspected(from) || unproven {
		return max(tariff.Rung(v.Effort), tariff.Blocked)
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

// hint is long if a rung is out of credit, so that the client tries a dearer one.
// That would not help if the network is short of relays, or cannot hear from them.
func (s *State) hint(rung int) time.Duration {
	least := minHint
	if s.small(rung) {
		least = queueHint
	}
	return min(maxHint, max(least, s.rungs[rung].credit.until(1, s.overdraft(rung), s.now)))
}

func (s *State) join(h *home, who *identity) {
	s.expose(h.held[0])
	h.joined++
	h.members++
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

// drop ends an identity's membership of h.
func (s *State) drop(h *home, who *identity) {
	who.Next = closed
	s.users--
	if h.members--; s.deserted(h) {
		s.dissolve(h)
	}
}

func (s *State) lapsed(who *identity) bool { return uint64(who.Paid) < s.epoch }
