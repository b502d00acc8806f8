package council

import (
	"maps"
	"sync"
	"time"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

// steadyRelays holds the portals' latest word on the relays that clients have complained
// of. It may be lost at any time, and is bounded by the relays enrolled.
type steadyRelays struct {
	mu     sync.RWMutex
	relays map[record.Key]message.SteadyRelay
}

func (s *steadyRelays) get(relay record.Key) message.SteadyRelay {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.relays[relay]
}

func (s *steadyRelays) put(word message.SteadyRelay) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if word.Heard.After(s.relays[word.Relay].Heard) {
		s.relays[word.Relay] = word
	}
}

// expire forgets what is too old to settle a complaint, and what a wrong clock dated in the future.
func (s *steadyRelays) expire(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.relays, func(_ record.Key, word message.SteadyRelay) bool { return now.Sub(word.Heard).Abs() > answerTimeout })
}
