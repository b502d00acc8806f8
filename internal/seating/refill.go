package seating

import "slices"

const (
	// maxRecent is how many of the latest successors are considered for sharing.
	maxRecent = 256
	// maxShared is the most homes on one relay. Each costs it a registration.
	maxShared = 8
)

// A wait is a home that will be refilled at a time, unless one of its relays returns.
type wait struct {
	home *home
	due  int64
}

// Refill cuts short the grace of a home whose relays have all been reported
// gone, because a client is waiting. It reports whether the home now has a live
// relay in a seat; if not, its clients must move.
func (s *State) Refill(id HomeID) bool {
	h := s.homes.get(id)
	if h != nil {
		s.refill(h)
	}
	return h != nil && h.served()
}

// postpone queues h for a refill after Settings.Grace.
func (s *State) postpone(h *home) {
	if !h.queued {
		h.queued = true
		s.waiting = append(s.waiting, wait{h, s.now + s.set.Grace.Milliseconds()})
	}
}

func (s *State) refillDue() {
	for len(s.waiting) > 0 && s.waiting[0].due <= s.now {
		h := s.waiting[0].home
		s.waiting, h.queued = s.waiting[1:], false
		if !s.refill(h) {
			s.postpone(h)
		}
	}
}

// refill gives h a successor if it needs one and may have one. It returns false
// if that should be tried again later.
func (s *State) refill(h *home) bool {
	doubtful := 0
	for _, r := range h.held {
		if r.absence == present {
			return true
		}
		if r.absence == silent && s.now-r.goneAt < s.set.Doubt.Milliseconds() {
			doubtful++
		}
	}
	if h.retired() || h.restored {
		return true
	}
	common := s.set.DoubtfulRefills.Of(s.usable())
	tooDoubtful := doubtful > 1 && s.doubt.left(common, s.now) == 0
	overBudget := h.refills.left(s.set.Refills, s.now) == 0
	if h.freeSeat() < 0 || overBudget || tooDoubtful || s.mayStillServe(h) {
		return false
	}
	r := s.successor(h)
	if r == nil {
		return false
	}
	h.refills.take(s.set.Refills, s.now)
	if doubtful > 1 {
		s.doubt.take(common, s.now)
	}
	if len(r.homes) == 0 {
		s.recent = append(s.recent, r)
		s.recent = s.recent[max(0, len(s.recent)-maxRecent):]
	}
	s.addRelay(h, r)
	return true
}

// successor chooses h's next relay. The last one's carrier is the only one that all
// its clients are known to be able to use, so any other is a last resort.
func (s *State) successor(h *home) *relay {
	var last *relay
	if len(h.held) > 0 {
		last = h.last()
		if r := s.successorOn(only(last.Carrier), h, last); r != nil {
			return r
		}
		next := onIPv4 // Some of its clients may have no IPv6.
		if onIPv6.has(last) {
			next = inAnyFamily(last.Carrier)
		}
		if r := s.successorOn(next, h, last); r != nil {
			return r
		}
	}
	if r := s.successorOn(anyCarrier, h, last); r != nil {
		return r
	}
	return s.drawAny(h.users, last, anyCarrier, MaybeBlocked)
}

// successorOn prefers a fresh successor at the same portal that has room for h, since
// sessions then need no handing over. Next comes the reserve. Another portal's successor
// is the last choice, or an operator could win others' homes by making successors.
func (s *State) successorOn(on carriers, h *home, last *relay) *relay {
	var r *relay
	load := s.fairLoad()
	if last != nil {
		load = s.loadOn(last.Carrier)
		r = s.sharedSuccessor(h, load, func(r *relay) bool { return on.has(r) && r.Portal == last.Portal })
	}
	if r == nil {
		r = s.drawAny(h.users, last, on, Exposed)
	}
	if r == nil { // there is no reserve, so any portal's successor will do
		r = s.sharedSuccessor(h, overfill*load, on.has)
	}
	return r
}

// mayShare reports whether a relay in service may be given to one more home.
func (s *State) mayShare(r *relay) bool {
	return r.state == Serving && !r.maybeBlocked && !s.silent[r.Portal] && len(r.homes) < maxShared
}

// sharedSuccessor finds a relay that h can share without taking it over load. Only fresh
// successors qualify: an older relay may be blocked without anyone having said so.
func (s *State) sharedSuccessor(h *home, load int, suits func(*relay) bool) *relay {
	for _, r := range slices.Backward(s.recent) {
		if s.now-r.seatedAt > s.set.Epoch.Milliseconds() {
			break
		}
		if !suits(r) || !s.mayShare(r) {
			continue
		}
		users := r.load() + h.users
		unlike := func(other *home) bool { return !s.alike(h, other) }
		if users <= load && r.carries(users) && !slices.ContainsFunc(r.homes, unlike) {
			return r
		}
	}
	return nil
}

// alike reports whether two homes are about equally likely to hold a Sybil, so
// that sharing costs neither much: they are of one rung and of about one age, and nobody has paid to leave either.
func (s *State) alike(a, b *home) bool {
	young, old := min(s.age(a), s.age(b)), max(s.age(a), s.age(b))
	similarAge := old <= young+young/2+4
	return a.rung == b.rung && similarAge && a.left+b.left == 0 && !b.open
}
