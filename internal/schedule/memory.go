package schedule

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

// A standing is what a way last did. It outlasts a Target, since a newcomer makes new ones for each try.
type standing struct {
	served, blamed int  // the number of that event; one of them is zero
	cut            bool // it was blamed for its handshake, so its name may be banned
	untold         int  // the event at which it was first cut or impersonated, if its gateway has not heard of that
	busySince      time.Time
	at             netip.Addr   // where it last led
	found          []netip.Addr // if it is a lookup
	hash           record.Hash
}

func (s *Scheduler) standing(w Way) *standing {
	if s.ways[w] == nil {
		if s.ways == nil || len(s.ways) >= maxRemembered {
			s.ways = map[Way]*standing{}
		}
		s.ways[w] = &standing{hash: w.hash()}
		if w.Method != ByPortal {
			s.ways[w].at = w.Addr
		}
	}
	return s.ways[w]
}

func (s *Scheduler) blame(w Way) *standing {
	st := s.standing(w)
	s.events++
	st.served, st.blamed, st.cut, st.busySince = 0, s.events, false, time.Time{}
	return st
}

// Shun puts last a way that shakes hands and then fails. It reports whether another now comes first.
func (s *Scheduler) Shun(t *Target, w Way) (leave bool) {
	s.blame(w)
	return s.order(t)[0] != w
}

// Answered notes a server's own answer, and reports whether to leave that way.
func (s *Scheduler) Answered(t *Target, w Way, busy bool, now time.Time) (leave bool) {
	if t.Gateway != "" {
		s.obstacles = obstacles{workedAt: now}
	}
	st := s.standing(w)
	if w.Method != ByPortal {
		s.Worked = append(slices.DeleteFunc(s.Worked, func(h record.Hash) bool { return h == st.hash }), st.hash)
		s.Worked = s.Worked[max(0, len(s.Worked)-MaxWorked):]
	}
	if busy {
		return s.saidBusy(t, w, now)
	}
	s.events++
	st.served, st.blamed, st.cut, st.busySince = s.events, 0, false, time.Time{}
	return false
}

// saidBusy shuns a way that has long said nothing else, and reports whether to leave it.
func (s *Scheduler) saidBusy(t *Target, w Way, now time.Time) (leave bool) {
	st := s.standing(w)
	if st.busySince.IsZero() {
		st.busySince = now
	}
	return now.Sub(st.busySince) >= leaveBusyAfter && s.Shun(t, w)
}

// HasWorked reports whether Worked has any way through a front.
func (s *Scheduler) HasWorked(front record.Gateway) bool {
	return slices.ContainsFunc(Ways([]record.Gateway{front}, ByLookup, ByHTTPS), func(w Way) bool { return slices.Contains(s.Worked, w.hash()) })
}

// order returns a target's ways, with those that lookups have found, the most promising first.
// Other fronts come before the other ways to one that has failed.
func (s *Scheduler) order(t *Target) []Way {
	type ranked struct {
		Way
		*standing
		rank, last int
	}
	var all []ranked
	fronts := map[record.Gateway]int{}
	add := func(w Way) {
		r := ranked{Way: w, standing: s.standing(w)}
		r.rank, fronts[w.Front] = slices.Index(s.Worked, r.standing.hash), max(fronts[w.Front], r.blamed)
		if w.asksPublicly() && r.rank < 0 { // A server that is down is no reason to ask a public resolver.
			r.last = 1
		}
		all = append(all, r)
	}
	for _, w := range t.Ways {
		for _, addr := range s.standing(w).found {
			add(Way{w.Front, w.Method, addr})
		}
		add(w)
	}
	slices.SortStableFunc(all, func(a, b ranked) int {
		return cmp.Or(b.served-a.served, a.last-b.last, fronts[a.Front]-fronts[b.Front], a.blamed-b.blamed, b.rank-a.rank)
	})
	ways := make([]Way, len(all))
	for i, r := range all {
		ways[i] = r.Way
	}
	return ways
}

// alternate takes addresses of each family in turn, since a line or a border may treat the two differently.
func alternate(addrs []netip.Addr) (mixed []netip.Addr) {
	families := map[bool][]netip.Addr{}
	for _, a := range addrs {
		families[a.Unmap().Is4()] = append(families[a.Unmap().Is4()], a.Unmap())
	}
	for i := range addrs {
		for _, v4 := range []bool{true, false} {
			if i < len(families[v4]) && len(mixed) < maxAddresses {
				mixed = append(mixed, families[v4][i])
			}
		}
	}
	return mixed
}
