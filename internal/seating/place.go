package seating

import (
	"slices"

	"example.com/hopscotch/internal/proto/tariff"
)

// terms say which homes of an open cohort may take one new identity. Each method
// asks more of a home than the one before.
type terms struct {
	from       *home        // the home that it is leaving, if any
	carriers   carriers     // those that it may be given
	size, most int          // members of a home: as intended, and before it is overloaded
	warm       int64        // relays seated by this time have registered
	strict bool
	silent     map[Key]bool // portals that give no word on their relays
}

func (t *terms) leaves(r *relay) bool { return t.from != nil && slices.Contains(t.from.held, r) }

func (t *terms) usable(h *home) bool {
	r := h.held[0]
	return !(t.strict && h.joined >= t.size) && t.carriers.has(r) && !t.leaves(r) && r.carries(r.load()+1) && !h.retired && r.standing == Serving
}

func (t *terms) sound(h *home) bool { return h.joined < t.most && t.usable(h) }
func (t *terms) heard(h *home) bool { return !t.silent[h.held[0].Portal] && t.sound(h) }
func (t *terms) clean(h *home) bool { return h.leavers.count == 0 && t.heard(h) }
func (t *terms) ready(h *home) bool { return h.held[0].seatedAt <= t.warm && t.clean(h) }
func (t *terms) roomy(h *home) bool { return h.joined < t.size && t.ready(h) }

var work, smallest = tariff.Knob("WORK", 256), tariff.Knob("SMALL", 16)

// HomeSize returns how many vouchers of a rung fill a home, and so pay for a relay.
//
// Dear vouchers get small homes. Their owners have been blocked time and again, so
// the censor may be following some of them, and only a small home has a fair chance
// of holding none of those.
func (s *State) HomeSize(rung int) int {
	size := s.targetLoad(s.scarcity())
	if convex == 3 {
		size = s.targetLoad(max(0, 2*s.scarcity()-Whole))
	}
	if convex == 2 {
		size = s.targetLoad(s.scarcity() * s.scarcity() / Whole)
	}
	if rung > tariff.SpareRung && s.rungs[rung].crowded {
		size = max(s.targetLoad(Whole), crowd)
	} else if rung > tariff.SpareRung {
		return smallest
	}
	// Below the floor it grows without limit, so that no flood can take the last
	// relays from the homes that need successors.
	floor := s.usable() * s.set.Floor / Whole
	return max(size, size*floor/max(1, s.unseated()-s.tally[Spare]))
}

// place chooses the home of a new identity, which is leaving from unless that is
// nil, and would have one of the carriers. It returns nil if the rung has none to give.
func (s *State) place(rung int, key Key, from *home, on carriers) *home {
	g, size := &s.rungs[rung], s.HomeSize(rung)
	t := terms{
		from: from, carriers: anyCarrier, silent: s.silent,
		size: size, most: max(size, s.overload()),
		warm: s.now - s.set.Warmup.Milliseconds(),
	}
	if t.strict = size == smallest; t.strict {
		t.most = size
	}
	wished := t
	wished.carriers = on
	if h := s.pick(g.open, key, wished.roomy); h != nil {
		return h
	}
	if count(g.open, t.roomy) == 0 || wished.filled(g.open) {
		s.renew(rung, &t)
	}
	if on != anyCarrier {
		s.widen(rung, &wished)
		if h := s.pickBest(g.open, key, &wished); h != nil {
			return h
		}
	}
	return s.pickBest(g.open, key, &t)
}

// renew replaces a full cohort with the next, if that is ready or the need is great.
func (s *State) renew(rung int, t *terms) {
	g := &s.rungs[rung]
	if count(g.standby, t.ready) >= s.quorum(rung) {
		s.openNext(rung)
	} else if count(g.open, t.clean) == 0 || s.width(rung) == 1 && t.filled(g.open) {
		s.openAtOnce(rung, t)
	}
}

// openAtOnce opens the next cohort without waiting for its relays to register, or
// for all of them to be paid for. In need it goes below the floor.
func (s *State) openAtOnce(rung int, t *terms) {
	g, floor := &s.rungs[rung], s.usable()*s.set.Floor/Whole
	if count(g.open, t.sound) == 0 && !t.strict {
		floor = 0
	}
	if t.strict && !s.tiny() && s.unseated()-s.tally[Spare] <= floor {
		return
	}
	s.stock(rung, floor)
	if len(g.standby) == 0 && count(g.open, t.usable) == 0 && s.mayDraw(rung) {
		if r := s.lastResort(rung, t); r != nil {
			g.standby = append(g.standby, s.openHome(rung, r))
		}
	}
	if len(g.standby) > 0 {
		s.openNext(rung)
	}
}

// lastResort finds a relay for a new home when the reserve is empty: the one whose
// homes were sealed last. It may return nil.
//
// Old homes and dear ones are what a censor would like to be shown, so they are
// left alone: except in a tiny network, which has no others, and except those from
// a backup, which will get no successor in any case.
func (s *State) lastResort(rung int, t *terms) (best *relay) {
	var youngest int64
	unfit := func(h *home) bool {
		guarded := s.age(h) >= int64(tariff.Young) || h.rung > max(rung, tariff.SpareRung)
		return h.retired || h.open && h.rung == rung || guarded && !h.restored && !s.tiny()
	}
	for _, r := range s.relays.values[max(0, len(s.relays.values)-searchDepth):] {
		sound := r.standing == Serving && r.leavers.count == 0 && !s.silent[r.Portal]
		hasRoom := len(r.homes) < maxShared && r.carries(r.load()+1)
		if !sound || !hasRoom || t.leaves(r) || slices.ContainsFunc(r.homes, unfit) {
			continue
		}
		var age int64
		for _, h := range r.homes {
			age = max(age, s.age(h))
		}
		if best == nil || age < youngest {
			best, youngest = r, age
		}
	}
	return best
}

// pickBest picks among the homes that come nearest to the terms. It may return nil.
func (s *State) pickBest(cohort []*home, key Key, t *terms) *home {
	for _, fits := range []func(*home) bool{t.roomy, t.ready, t.clean, t.heard, t.sound, t.usable} {
		if h := s.pick(cohort, key, fits); h != nil {
			return h
		}
	}
	return nil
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

func count(cohort []*home, fits func(*home) bool) (n int) {
	for _, h := range cohort {
		if fits(h) {
			n++
		}
	}
	return n
}
var crowd = tariff.Knob("CROWD", 480)
var Dbg [10]int
