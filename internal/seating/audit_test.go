package seating

import (
	"cmp"
	"errors"
	"slices"
)

// audit checks that the parts of the state agree with one another, which the
// rest of the package takes for granted.
func (s *State) audit() error {
	if s.now < s.set.Genesis || s.epoch != s.set.epochAt(s.now) {
		return errors.New("the epoch does not match the time")
	}
	return cmp.Or(s.auditRelays(), s.auditHomes(), s.auditRungs(), s.auditIdentities())
}

func (s *State) auditRelays() error {
	var tally [Gone + 1]int
	for _, r := range s.relays.values {
		tally[r.state]++
		if (r.state == Gone) != (r.absence != present) {
			return errors.New("a relay's state does not match its absence")
		}
		for i, h := range r.homes {
			if !slices.Contains(h.held, r) || slices.Index(r.homes, h) != i {
				return errors.New("a relay lists a home that does not hold it")
			}
		}
	}
	for st := range MaybeBlocked + 1 {
		pooled, seen := s.pooled(st), map[*relay]bool{}
		for _, r := range pooled {
			if seen[r] || r.state != st || len(r.homes) > 0 && !r.prepared() {
				return errors.New("a relay is misplaced in the reserve")
			}
			seen[r] = true
		}
		if len(pooled) != tally[st] {
			return errors.New("a relay is missing from the reserve")
		}
	}
	if tally != s.tally {
		return errors.New("relays are miscounted")
	}
	return nil
}

func (s *State) auditHomes() error {
	queued := map[*home]bool{}
	for _, w := range s.waiting {
		queued[w.home] = true
	}
	for _, h := range s.homes.values {
		if h.id == 0 || h.id.Serial() > s.homesMade || h.queued != queued[h] || len(queued) != len(s.waiting) {
			return errors.New("a home is misnamed or wrongly queued")
		}
		for i, r := range h.held {
			if !slices.Contains(r.homes, h) || slices.Index(h.held, r) != i {
				return errors.New("a home holds a relay that does not list it")
			}
		}
		for i, st := range h.seats {
			if st.relay != nil && (!slices.Contains(h.held, st.relay) || h.seatOf(st.relay) != i || st.term > h.term) {
				return errors.New("a seat is wrongly given")
			}
		}
	}
	return nil
}

func (s *State) auditRungs() error {
	listed := map[*home]bool{}
	for lane, g := range s.lanes {
		for _, h := range g.open {
			if listed[h] || h.lane != lane || len(h.held) != 1 || h.held[0].absence != present {
				return errors.New("an open home does not have exactly one live relay")
			}
			listed[h] = true
		}
	}
	for _, h := range s.homes.values {
		if h.prepared != slices.Contains(s.prepared, h) || h.prepared && (h.open || h.joined > 0 || h.last().state != InReserve || h.last().exposed) {
			return errors.New("a prepared home is in use, or its relay is not in the reserve")
		}
		if h.open != listed[h] || !h.open && h.identities == 0 && !h.restored && !h.prepared {
			return errors.New("a home is neither open nor closed with members")
		}
	}
	return nil
}

func (s *State) auditIdentities() error {
	members, users, total := map[HomeID]int{}, map[HomeID]int{}, 0
	for _, who := range s.identities.All() {
		if !who.inHome() {
			continue
		}
		if s.homes.get(who.home) == nil {
			return errors.New("an identity has no home")
		}
		members[who.home]++
		if who.status == active {
			users[who.home]++
			total++
		}
	}
	for _, h := range s.homes.values {
		if h.identities != members[h.id] || h.users != users[h.id] {
			return errors.New("a home's members are miscounted")
		}
	}
	if total != s.users {
		return errors.New("users are miscounted")
	}
	return nil
}

// Attach has a known relay report from a portal, unchanged.
func (s *State) Attach(key, portal, operator Key) error {
	e := s.relays.get(key).Relay
	e.Portal, e.Operator = portal, operator
	return s.Enrol(e)
}

type homeStatus struct {
	Rung          int
	Open, Retired bool
	Seated, Held  []RelayStatus
}

func (s *State) Home(id HomeID) (st homeStatus, ok bool) {
	h := s.homes.get(id)
	if h == nil {
		return st, false
	}
	st = homeStatus{Rung: rungOfLane(h.lane), Open: h.open || h.prepared, Retired: h.retired(), Seated: s.Seated(id)}
	for _, r := range h.held {
		st.Held = append(st.Held, r.status())
	}
	return st, true
}

func (s *State) seatedKeys(id HomeID) (keys []Key) {
	for _, r := range s.Seated(id) {
		keys = append(keys, r.Key)
	}
	return keys
}
