package relay

import "example.com/hopscotch/internal/carrier/kinds"

// migrate completes a state from before relays saved their door. Unless its volunteer chose
// otherwise, such a relay enrolled on tcp, and would lose its homes by changing.
func (s *savedState) migrate() {
	if s.Token != nil && s.Door == (door{}) {
		s.Door.Carrier = kinds.TCP
	}
}
