package council

import (
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/council/state"
)

// A silent portal's clients may pay to leave. But one that returns reports its dead relays
// within seconds, and they are then replaced free. So a silence is remembered for a while.

// returnWait is how long the other portals have to be heard, once the first is after all were
// silent. Whatever silenced them all does not end for each at the same moment.
const returnWait = 10 * time.Second

// A silence is what the state has lately said of a portal, or of all. Its zero value is none.
type silence struct {
	lasts atomic.Bool
	ended atomic.Pointer[time.Time]
}

// note has one caller at a time.
func (s *silence) note(silent bool) {
	if !silent && s.lasts.Load() {
		s.ended.Store(new(time.Now()))
	}
	s.lasts.Store(silent)
}

// within reports whether the silence lasts, or ended under d ago.
func (s *silence) within(d time.Duration) bool {
	if s.lasts.Load() {
		return true
	}
	ended := s.ended.Load()
	return ended != nil && time.Since(*ended) < d
}

// noteSilences is called after each block.
func (m *member) noteSilences() {
	m.machine.view(func(s *state.State) {
		m.silenceOfAll.note(s.Seating().AllSilent())
		for _, p := range s.Network().Roster().Portals {
			m.portal(p.Key).silence.note(s.Seating().Silent(p.Key))
		}
	})
}

// awaitsPortal reports whether a relay's fate is unknown only because its portal has just
// returned, or may be about to. It goes by the state, since any one member can spend a voucher.
func (m *member) awaitsPortal(s *state.State, r seatedRelay) bool {
	p := m.portal(r.Portal)
	if m.clock.Now().Sub(r.responsive.Heard) < reportGap || !p.silence.within(undecidedLife) {
		return false
	}
	return m.silenceOfAll.within(returnWait) || !s.Seating().Silent(r.Portal) || !p.silent()
}
