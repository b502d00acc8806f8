package council

import (
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// steadyRelays holds the portals' latest word on the relays that clients have complained
// of. It may be lost at any time, and is bounded by the relays enrolled.
type steadyRelays struct {
	mu     sync.Mutex
	relays map[record.Key]control.SteadyRelay
}

func (s *steadyRelays) get(relay record.Key) control.SteadyRelay {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.relays[relay]
}

func (s *steadyRelays) put(words []control.SteadyRelay) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, word := range words {
		if word.Heard.After(s.relays[word.Relay].Heard) {
			s.relays[word.Relay] = word
		}
	}
}

// expire forgets what is too old to settle a complaint, and what a wrong clock dated in the future.
func (s *steadyRelays) expire(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.relays, func(_ record.Key, word control.SteadyRelay) bool { return now.Sub(word.Heard).Abs() > answerTimeout })
}

// takeSteady takes a portal's word on its own relays, and on no others. It takes each lock
// once: in a wave thousands of complaints are in the way, and all are waiting for this.
func (m *member) takeSteady(portal record.Key, words []control.SteadyRelay) {
	m.machine.view(func(s *state.State) {
		words = slices.DeleteFunc(words, func(word control.SteadyRelay) bool {
			r, _ := s.Seating().Relay(word.Relay)
			return r.Portal != portal
		})
		m.steady.put(words)
		for _, word := range words {
			m.notifyHomes(s, word.Relay)
		}
	})
}
