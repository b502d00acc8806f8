package plan

import (
	"net/netip"

	"example.com/hopscotch/internal/varnia/scenario"
)

// What flood_nodes has: sixteen /24s, and on each as many nodes as a shipped
// network admits.
const (
	floodPrefixes  = 16
	floodPerPrefix = 4
)

// floodNodes adds the nodes that the censor applies with when it wakes. Each /24
// is in a /16 of its own, which is the best case for the censor. Where members
// share their machines' addresses, it has those instead.
func (s *scheduler) floodNodes() {
	if !s.Scenario.Censor.Uses(scenario.FloodNodes) {
		return
	}
	for i := range floodPrefixes * floodPerPrefix {
		m := s.add(scenario.Node, true, s.Scenario.Censor.Wake.Duration)
		m.Flood = true
		if l := s.Layout; !l.Shared() {
			delete(s.byAddr, m.Addr)
			// No other member has this third octet.
			m.Source = netip.AddrFrom4([4]byte{127, byte(octetValues - i%floodPrefixes), octetValues + 1, l.Octet})
			m.Addr = netip.AddrPortFrom(m.Source, l.Port+uint16(i/floodPrefixes))
			s.byAddr[m.Addr] = m
		}
	}
}
