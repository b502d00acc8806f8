package seating

import (
	"math"
	"slices"
	"time"
)

// terms say which homes of an open cohort may take one new identity. Each method
// asks more of a home than the one before.
type terms struct {
	from       *home        // the home that it is leaving, if any
	carriers   carriers     // those that it may be given
	size, most int          // members of a home: as intended, and before it is overloaded
	warm       int64        // relays seated by this time have registered
	heedless   bool         // ignore signs of blocking
	strict     bool         // refuse sooner than overfill
	silent     map[Key]bool // portals that give no word on their relays
}

func (t *terms) leaves(r *relay) bool { return t.from != nil && slices.Contains(t.from.held, r) }

func (t *terms) usable(h *home) bool {
	r := h.held[0]
	return t.carriers.has(r) && !t.leaves(r) && r.carries(r.load()+1) && (t.heedless || !h.retired && r.standing == Serving)
}

func (t *terms) sound(h *home) bool { return h.joined < t.most && t.usable(h) }
func (t *terms) heard(h *home) bool { return !t.silent[h.held[0].Portal] && t.sound(h) }
func (t *terms) clean(h *home) bool { return (t.heedless || h.leavers.count == 0) && t.heard(h) }
func (t *terms) ready(h *home) bool { return h.held[0].seatedAt <= t.warm && t.clean(h) }
func (t *terms) roomy(h *home) bool { return h.joined < t.size && t.ready(h) }

// termsOf makes homes fuller as the reserve or the lane's budget runs low.
func (s *State) termsOf(id Lane, from *home) terms {
	budget := s.relayBudget(id)
	spent := Whole - int(s.lanes[id].relays.left(budget, s.now)*Whole/budget.Burst)
	t := terms{
		from:     from,
		carriers: anyCarrier,
		silent:   s.silent,
		size:     s.targetLoad(max(s.scarcity(), spent)),
		most:     s.overload(),
		warm:     s.now - s.set.Warmup.Milliseconds(),
	}
	switch pressure := s.pressure(id); {
	case id == Newcomers && pressure > 0:
		// Passing over blocked homes would hand each Sybil a fresh relay. So Sybils
		// waste their puzzles in them, and honest newcomers re-hop from them at once.
		t.size, t.heedless = s.targetLoad(Whole), true
	case pressure >= desperate:
		// Price has not helped, so the censor may be following people rather than
		// paying. Only a small home has a fair chance of holding none of them.
		t.size = (s.set.MinHome + 1) / 2
		t.most, t.strict = t.size, true
	}
	return t
}

// place chooses the home of a new identity, which is leaving from unless that is
// nil, and would have one of the carriers. It returns nil if the identity had better
// wait and keep its voucher.
func (s *State) place(id Lane, key Key, from *home, on carriers) *home {
	l, t := &s.lanes[id], s.termsOf(id, from)
	wished := t
	wished.carriers = on
	if h := s.pick(l.open, key, wished.roomy); h != nil {
		return h
	}
	if count(l.open, t.roomy) == 0 || wished.filled(l.open) {
		s.renew(id, &t)
	}
	if on != anyCarrier {
		s.widen(id, &wished)
		if h := s.pickBest(l.open, key, &wished); h != nil {
			return h
		}
	}
	return s.pickBest(l.open, key, &t)
}

// renew replaces a full cohort with the next, if that is ready or the need is great.
func (s *State) renew(id Lane, t *terms) {
	l := &s.lanes[id]
	if count(l.standby, t.ready) >= s.quorum() {
		s.openNext(id)
	} else if count(l.open, t.clean) == 0 || s.width() == 1 && t.filled(l.open) {
		s.openAtOnce(id, t)
	}
}

// pickBest picks among the homes that come nearest to the terms. It may return nil.
func (s *State) pickBest(cohort []*home, key Key, t *terms) *home {
	fallbacks := []func(*home) bool{t.ready, t.clean, t.heard, t.sound, t.usable}
	if t.strict {
		fallbacks = fallbacks[:2]
	}
	for _, fits := range fallbacks {
		if h := s.pick(cohort, key, fits); h != nil {
			return h
		}
	}
	return nil
}

// openAtOnce opens the next cohort without waiting for its relays to register.
// In need it goes below the floor. Sooner than refuse anyone it also goes beyond
// the lane's budget, but that counts as spoilage, so it cannot go on for long.
func (s *State) openAtOnce(id Lane, t *terms) {
	l, floor := &s.lanes[id], s.usable()*s.set.Floor/Whole
	need := count(l.open, t.sound) == 0
	if need {
		floor = 0
	}
	s.stock(id, floor)
	if count(l.open, t.usable) == 0 && s.pressure(id) < desperate {
		for len(l.standby) < s.quorum() && s.addStandby(id, s.lastResort(id, t)) {
			l.spoilage.take(1, s.spoilageBudget(id), s.now)
		}
	}
	if n := len(l.standby); n >= s.quorum() || need && n > 0 && s.unseated() == 0 {
		s.openNext(id)
	}
}

// lastResort finds a relay for a new home: from the reserve or, if that is empty
// and the lane is not under attack, the one whose homes were sealed last. Only a
// tiny network, which has no others, may use an old home's. It may return nil.
func (s *State) lastResort(id Lane, t *terms) *relay {
	if r := s.drawAny(1, nil, anyCarrier); r != nil || s.pressure(id) > 0 || s.AllSilent() {
		return r
	}
	var best *relay
	youngest := int64(s.set.Settled)
	if s.width() == 1 {
		youngest = math.MaxInt64
	}
	for _, r := range s.relays.values[max(0, len(s.relays.values)-searchDepth):] {
		sound := r.standing == Serving && !s.silent[r.Portal] && r.leavers.count == 0
		if !sound || len(r.homes) >= maxShared || !r.carries(r.load()+1) || t.leaves(r) {
			continue
		}
		var age int64
		for _, h := range r.homes {
			abandoned := h.retired && !h.restored // a restore retires every home, blocked or not
			if age = max(age, s.age(h)); abandoned || h.open && h.lane == id {
				age = math.MaxInt64
			}
		}
		if age < youngest {
			best, youngest = r, age
		}
	}
	return best
}

// untilCohort estimates how long it is until the lane can open a cohort.
func (s *State) untilCohort(id Lane) time.Duration {
	l := &s.lanes[id]
	return l.relays.until(int64(s.quorum()-len(l.standby)), s.relayBudget(id), s.now)
}

// pick hashes key over those homes of a cohort that fit. It may return nil.
func (s *State) pick(cohort []*home, key Key, fits func(*home) bool) *home {
	choice := make([]*home, 0, 64)
	for _, h := range cohort {
		if fits(h) {
			choice = append(choice, h)
		}
	}
	if len(choice) == 0 {
		return nil
	}
	return choice[s.draw(len(choice), key)]
}

func count[T any](list []T, fits func(T) bool) (n int) {
	for _, x := range list {
		if fits(x) {
			n++
		}
	}
	return n
}
