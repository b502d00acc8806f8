package relay

import (
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/uplink"
)

// migrate completes a state of revision 2, which spelled links otherwise and saved no door. Unless its
// volunteer chose a carrier, such a relay enrolled on tcp, and would lose its homes by changing.
func (s *savedState) migrate() {
	if link, err := uplink.ParseLink(s.Link); err == nil {
		s.Link = link.String()
	}
	if s.Token != nil && s.Door == (door{}) {
		s.Door.Carrier = kinds.TCP
	}
}
