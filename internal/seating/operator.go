package seating

import (
	"bytes"
	"slices"
)

// Tags stand in for a relay's address, which seating must not learn. Address is
// equal for all relays at one address. The others are equal for the relays that one
// portal enrolled from one prefix (such as a /24) or one network (such as a /16).
type Tags struct{ Address, Prefix, Network Key }

// An operator holds the relays of all the portals that one party runs.
type operator struct {
	key      Key
	networks map[Key][]*relay // by network tag: every relay that is remembered, in no fixed order
	pools    [Spare + 1]pool  // the relays in the reserve, by standing
	homes    int              // how many homes hold its relays, leaving out relays that are gone
}

func (s *State) findOperator(key Key) (i int, ok bool) {
	return slices.BinarySearchFunc(s.operators, key, func(o *operator, key Key) int { return bytes.Compare(o.key[:], key[:]) })
}

// list enters a new relay under its address and its operator.
func (s *State) list(r *relay) {
	s.addresses[r.Address] = append(s.addresses[r.Address], r)
	i, ok := s.findOperator(r.Operator)
	if !ok {
		s.operators = slices.Insert(s.operators, i, &operator{key: r.Operator, networks: map[Key][]*relay{}})
	}
	r.operator = s.operators[i]
	r.operator.networks[r.Network] = append(r.operator.networks[r.Network], r)
}

// unlist reverses list, for a relay that is gone.
func (s *State) unlist(r *relay) {
	s.addresses[r.Address] = without(s.addresses[r.Address], r)
	if len(s.addresses[r.Address]) == 0 {
		delete(s.addresses, r.Address)
	}
	o := r.operator
	o.networks[r.Network] = without(o.networks[r.Network], r)
	if len(o.networks[r.Network]) == 0 {
		delete(o.networks, r.Network)
	}
	if len(o.networks) == 0 {
		s.operators = without(s.operators, o)
	}
}

// hasPlace reports whether the limits on an address, a prefix and a network let
// a relay in, be it new or returning.
//
// A gone relay keeps its place for as long as a probation lasts. So a short outage
// never costs a volunteer the place, and nobody can pass relays through one place
// faster than they could be proven.
func (s *State) hasPlace(e Relay) bool {
	holdsPlace := func(r *relay) bool {
		lapsed := r.absence != present && s.now-r.goneAt >= s.set.Probation.Milliseconds()
		return !lapsed && r.Key != e.Key
	}
	if slices.ContainsFunc(s.addresses[e.Address], holdsPlace) {
		return false
	}
	i, ok := s.findOperator(e.Operator)
	if !ok {
		return true
	}
	var inPrefix, inNetwork int
	for _, r := range s.operators[i].networks[e.Network] {
		if !holdsPlace(r) {
			continue
		}
		inNetwork++
		if r.Prefix == e.Prefix {
			inPrefix++
		}
	}
	return inPrefix < s.set.PerPrefix && inNetwork < s.set.PerNetwork
}

// countHomes brings r's part in its operator's share up to date.
func (s *State) countHomes(r *relay) {
	homes := 0
	if r.absence == present {
		homes = len(r.homes)
	}
	r.operator.homes += homes - r.counted
	r.counted = homes
}

// hasFullShare reports whether one more home would take an operator over its cap.
// Of n operators, each may serve 2/(n+1) of the homes: all of them if it is alone,
// two thirds if there are two, and a third if there are five.
func (s *State) hasFullShare(o *operator) bool {
	all := 0
	for _, other := range s.operators {
		all += other.homes
	}
	n := len(s.operators)
	return (o.homes+1)*(n+1) > 2*(all+1) // (o.homes+1)/(all+1) > 2/(n+1), without dividing
}
