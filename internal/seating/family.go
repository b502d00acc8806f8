package seating

// IPv6 is added to the Carrier of a relay that only clients with IPv6 can reach. So those
// relays are counted, drawn and replaced apart from the rest. It has that meaning only after SetFamilies.
const IPv6 Carrier = 32

// NoIPv6 is no carrier. Among those to avoid, it says that the client cannot reach IPv6 at all.
const NoIPv6 Carrier = 255

// SetFamilies says whether to tell IPv6 from IPv4, as a council does that has
// switched to the fourth rules (see record.FourthRules). It is not part of a snapshot.
func (s *State) SetFamilies(apart bool) {
	if s.ipv6 = 0; apart {
		s.ipv6 = anyCarrier &^ (only(IPv6) - 1)
	}
}

// ipv4 returns the carriers that are not known to need IPv6.
func (s *State) ipv4() carriers { return ^s.ipv6 }

// inAnyFamily returns a carrier over both IPv4 and IPv6. A client can avoid
// only both, so nobody can ask for IPv6, or is sent there as to a refuge.
func (s *State) inAnyFamily(c Carrier) carriers {
	if s.ipv6 == 0 {
		return only(c)
	}
	return only(c&^IPv6) | only(c|IPv6)
}

// counted returns how many relays on the carriers are in one of the states.
func (s *State) counted(on carriers, states ...RelayState) (n int) {
	for _, st := range states {
		n += s.byCarrier[st].on(on)
	}
	return n
}
