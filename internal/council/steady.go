package council

import (
	"context"
	"maps"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/state"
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

// takeSteady takes a portal's word on its own relays, and on no others.
func (m *member) takeSteady(_ context.Context, _ uint16, post *message.Post) message.Reply {
	var q message.Steady
	_, portal, err := m.fromPortal(post, &q)
	if err != nil {
		return m.failed(err)
	}
	for _, word := range q.Relays {
		var own bool
		m.machine.view(func(s *state.State) {
			r, _ := s.Seating().Relay(word.Relay)
			own = r.Portal == portal.Key
		})
		if own {
			m.steady.put(word)
			m.notifyHomes(word.Relay)
		}
	}
	return message.Answer(nil)
}
