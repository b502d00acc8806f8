package tunnelserver

import (
	"maps"
	"slices"
	"time"

	"example.com/hopscotch/internal/limit/quota"
)

const (
	// refusalLife is longer than a client that was turned away waits before it dials again.
	refusalLife = 15 * time.Second
	// A relay that holds 1/nearShare of what the largest does would be among the next to be refused.
	nearShare = 4
)

// refuse turns a client away, or evicts it, for lack of room. It records that before it tells the client, who would pay to
// leave a relay for a refusal that the portal does not know of. Only relays that have a share to themselves count, which bounds the record.
func (s *Server) refuse(from Origin, tell func()) {
	if len(from.Relay) == 1 && !from.Portal {
		s.refusals.Store(from.Relay[0], time.Now())
	}
	tell()
}

// TurnedAway returns when a client of a relay was last refused, if that was lately.
func (s *Server) TurnedAway(relay string) (at time.Time, ok bool) {
	last, _ := s.refusals.Load(relay)
	at, ok = last.(time.Time)
	return at, ok
}

// Pressure names the relays that have lately had a client refused. Pressed has those too,
// and any whose share of a limit that is nearly reached is close to the largest. Full says that there is such a limit.
func (s *Server) Pressure() (refused, pressed map[string]bool, full bool) {
	refused = map[string]bool{}
	for relay, at := range s.refusals.Range {
		if time.Since(at.(time.Time)) < refusalLife {
			refused[relay.(string)] = true
		} else {
			s.refusals.CompareAndDelete(relay, at)
		}
	}
	pressed = maps.Clone(refused)
	for _, pool := range []*quota.Pool{s.slots, s.sockets} {
		if shares := pool.SharesIfNearlyFull(); len(shares) > 0 {
			full = true
			largest := slices.Max(slices.Collect(maps.Values(shares)))
			for relay, held := range shares {
				pressed[relay] = pressed[relay] || nearShare*held >= largest
			}
		}
	}
	return refused, pressed, full
}
