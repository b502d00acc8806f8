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
// It is also how long any portal may be out of touch before it is taken for lost.
const returnWait = 10 * time.Second

// stallWait is how long a portal that stays in touch may be silent. One that is short of
// processors reports late, or says that it has stalled, and mostly recovers within this.
const stallWait = time.Minute

// While the council stands still it records no silence, and answers no complaint.
const (
	// standstill is how far the ledger's time may lag, or jump, in a council that is at work.
	standstill = 3 * reportTimeout
	// resumeWait is enough, after a standstill, for portals and relays to return and for clients to complain again.
	resumeWait = 30 * time.Second
)

// A pace is the ledger's latest time, and its first after the last standstill.
type pace struct{ latest, resumed time.Time }

// A silence is what the state has lately said of a portal, or of all. Its zero value is none.
type silence struct {
	lasts atomic.Bool
	began atomic.Pointer[time.Time]
	ended atomic.Pointer[time.Time]
}

// note has one caller at a time.
func (s *silence) note(silent bool) {
	switch was := s.lasts.Load(); {
	case silent && !was:
		s.began.Store(new(time.Now()))
	case !silent && was:
		s.ended.Store(new(time.Now()))
	}
	s.lasts.Store(silent)
}

// within reports whether the silence lasts, or ended under d ago.
func (s *silence) within(d time.Duration) bool {
	return s.lasts.Load() || lately(s.ended.Load(), d)
}

// lately reports whether a time, if there is one, was under d ago.
func lately(t *time.Time, d time.Duration) bool { return t != nil && time.Since(*t) < d }

// noteSilences is called after each block.
func (m *member) noteSilences() {
	m.machine.view(func(s *state.State) {
		next := pace{latest: s.Now()}
		if before := m.pace.Load(); before != nil {
			if next.resumed = before.resumed; next.latest.Sub(before.latest) > standstill {
				next.resumed = next.latest
			}
		}
		if next.latest.UnixMilli() > 0 { // A founding is no return.
			m.pace.Store(&next)
		}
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
	onlySlow := lately(p.inTouch.Load(), returnWait) && lately(p.silence.began.Load(), stallWait)
	return onlySlow || m.silenceOfAll.within(returnWait) || !s.Seating().Silent(r.Portal) || !p.silent()
}

// awaitsCouncil reports whether a relay may have failed only because the council stands still, or did just now.
// One that has answered for some time has not: its clients would have reached it by now.
func (m *member) awaitsCouncil(r seatedRelay) bool {
	p, now := m.pace.Load(), m.clock.Now()
	if p == nil || now.Sub(r.responsive.Heard) < reportGap && now.Sub(r.responsive.Since) > undecidedLife {
		return false
	}
	return now.Sub(p.latest) > standstill || now.Sub(p.resumed).Abs() < resumeWait
}

// awaitsAllPortals is awaitsPortal, when the silence was that of every portal. One that is honest and heard rules that out.
func (m *member) awaitsAllPortals(s *state.State, r seatedRelay) bool {
	return m.silenceOfAll.within(returnWait+undecidedLife) && m.awaitsPortal(s, r)
}
