package state

import "example.com/hopscotch/internal/proto/wire"

// skipConsents reads past the end of an older snapshot: for each member that had
// reported, the vouchers that it had agreed to spend in the last 30 s, and when.
func (s *State) skipConsents(c *wire.Codec) {
	for _, listed := range s.network.Roster().Members {
		if c.Reading() && s.members[listed.ID] != nil {
			wire.ListOf(c, new([][32 + 8]byte), 1<<15, func(consent *[40]byte) { c.Fixed(consent[:]) })
		}
	}
}
