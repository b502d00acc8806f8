package tunnelserver

import (
	"maps"
	"slices"
)

// Unfinished counts the connections that a restart would end. A socket closes once its
// last bytes are queued, so a session counts as one until its client has them all.
func (s *Server) Unfinished() int {
	count := s.Sockets()
	s.mu.Lock()
	sessions := slices.Collect(maps.Values(s.sessions))
	s.mu.Unlock()
	for _, session := range sessions {
		if session.streams.Load() == 0 && session.stream.Status().Unacked > 0 {
			count++
		}
	}
	return count
}
