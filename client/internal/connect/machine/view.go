package machine

import (
	"cmp"
	"time"
)

// A Phase is what the client is busy with.
type Phase string

const (
	Idle       Phase = "idle"       // it has not been asked to connect
	Starting   Phase = "starting"   // fetching the network's description
	Solving    Phase = "solving"    // it needs a voucher, and is solving a puzzle for one
	Joining    Phase = "joining"    // redeeming its first voucher
	Connecting Phase = "connecting" // trying its relays
	Checking   Phase = "checking"   // its relays are silent, and it is asking why; with a reason if all else is silent too
	Moving     Phase = "moving"     // its relays are blocked, or gone for good, so it moves
	Waiting    Phase = "waiting"    // something has failed, and will be tried again
	Connected  Phase = "connected"
)

// A LineFault is a way in which the client's line seems to interfere with all relays.
type LineFault string

const (
	LineFrozen   LineFault = "frozen"   // connections go silent after some kilobytes, and are resumed on new ones
	LineFiltered LineFault = "filtered" // one fresh relay after another is silent, so moves are spaced out
)

// A View is what the Machine is doing, as of its last step.
type View struct {
	Phase        Phase
	Reason       string
	RetryAt      time.Time // while Waiting
	Line         LineFault
	NeedsVoucher bool // it would move, but has none
	Dormant      bool
}

// View returns what the Machine is doing, without changing it.
func (m *Machine) View() View {
	v := m.phase()
	switch {
	case m.frozen():
		v.Line = LineFrozen
	case m.filtered:
		v.Line = LineFiltered
	}
	return v
}

// noteFiltering calls the line filtered from when a move has to wait until a relay works.
// The reason to leave comes and goes meanwhile, with each answer of the council and each move.
func (m *Machine) noteFiltering() {
	s := m.search
	m.filtered = s != nil && !m.frozen() && (m.filtered || s.reason != "" && m.moveDelay() > 0)
}

// mayBeOffline reports whether the line could be why the relays are silent.
func (s *search) mayBeOffline() bool {
	return s.lineWorks == Never || s.complaint.failure != nil && s.complaint.failure.Offline
}

func (m *Machine) phase() View {
	s := m.search
	if s == nil {
		return View{Phase: Connected, Dormant: m.dormant}
	}
	readyToLeave := s.reason != "" && m.moveDelay() == 0
	needsVoucher := !m.now.Voucher && (!m.hasHome || readyToLeave)
	switch {
	case m.move.id != 0 || needsVoucher:
		if !m.hasHome {
			return View{Phase: Joining, NeedsVoucher: needsVoucher}
		}
		return View{Phase: Moving, Reason: s.reason, NeedsVoucher: needsVoucher}
	case s.complaint.id != 0 && s.mayBeOffline():
		return View{Phase: Checking, Reason: "nothing has answered yet"}
	case s.complaint.id != 0:
		return View{Phase: Checking}
	case m.frozen() && s.complaint.after.IsZero(): // Reconnecting is routine on a frozen line.
		return View{Phase: Connected}
	}
	for _, t := range []task{m.move, s.complaint} {
		if t.failure != nil && !m.past(t.after) {
			return View{Phase: Waiting, Reason: t.failure.Reason, RetryAt: t.after}
		}
	}
	for _, c := range m.relays {
		if c.full != nil {
			return View{Phase: Waiting, Reason: c.full.Error(), RetryAt: c.restUntil}
		}
	}
	if m.now.Private && m.lookup == 0 && s.look.backoff != (Backoff{}) {
		failure := cmp.Or(s.look.failure, &Failure{Reason: "the private relay does not answer at its latest address"})
		return View{Phase: Waiting, Reason: failure.Reason, RetryAt: s.look.after}
	}
	return View{Phase: Connecting}
}
