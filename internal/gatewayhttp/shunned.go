package gatewayhttp

import (
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

const maxWays = 3 * record.MaxFronts * record.MaxGateways

// shunned has the ways that shake hands but do not serve. It outlasts a Client, since
// a newcomer makes new ones for each try. It is safe for concurrent use.
type shunned struct {
	mu        sync.Mutex
	ways      []Way // the worst last
	busySince map[Way]time.Time
}

func (s *shunned) list() []Way {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.ways)
}

func (s *shunned) add(way Way) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ways = append(slices.DeleteFunc(s.ways, func(w Way) bool { return w == way }), way)
	s.ways = s.ways[max(len(s.ways)-maxWays, 0):]
	delete(s.busySince, way)
}

// busyFor notes an answer, and returns for how long that way has said nothing but "busy".
func (s *shunned) busyFor(way Way, busy bool) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch since, was := s.busySince[way]; {
	case !busy:
		delete(s.busySince, way)
	case was:
		return time.Since(since)
	case s.busySince == nil || len(s.busySince) >= maxWays:
		s.busySince = map[Way]time.Time{way: time.Now()}
	default:
		s.busySince[way] = time.Now()
	}
	return 0
}
