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

// responsiveRelays holds the portals' latest word on the relays that clients have complained
// of. It may be lost at any time, and is bounded by the relays enrolled.
type responsiveRelays struct {
	mu     sync.Mutex
	relays map[record.Key]control.ResponsiveRelay
}

func (s *responsiveRelays) get(relay record.Key) control.ResponsiveRelay {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.relays[relay]
}

func (s *responsiveRelays) put(words []control.ResponsiveRelay) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, word := range words {
		if word.Heard.After(s.relays[word.Relay].Heard) {
			s.relays[word.Relay] = word
		}
	}
}

// expire forgets what is too old to settle a complaint, and what a wrong clock dated in the future.
func (s *responsiveRelays) expire(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.relays, func(_ record.Key, word control.ResponsiveRelay) bool {
		return now.Sub(word.Heard).Abs() > answerTimeout
	})
}

// takeResponsive takes a portal's word on its own relays, and on no others. It takes each lock
// once: in a wave thousands of complaints are in the way, and all are waiting for this.
func (m *member) takeResponsive(portal record.Key, words []control.ResponsiveRelay) {
	m.machine.view(func(s *state.State) {
		words = slices.DeleteFunc(words, func(word control.ResponsiveRelay) bool {
			r, _ := s.Seating().Relay(word.Relay)
			return r.Portal != portal
		})
		m.responsive.put(words)
		for _, word := range words {
			m.notifyHomes(s, word.Relay)
		}
	})
}
