package paths

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/tunnel"
)

// A lifeline is the dialling of one.
type lifeline struct {
	machine.Task
	began  time.Time // the dial in progress
	opened bool      // its front has shaken hands
	failed int       // dials and connections, each of which turns to the next lifeline
	slow   slowDial
	took   time.Duration // the dial that was last used
}

// A slowDial goes on beside the next.
type slowDial struct {
	id     machine.ID
	began  time.Time
	failed int // before it
}

func (l *lifeline) stop(s *machine.Step) {
	s.Cancel(&l.ID)
	s.Cancel(&l.slow.id)
}

func (l *lifeline) fail(s *machine.Step, full *tunnel.FullError) {
	s.Cancel(&l.ID)
	l.failed++
	if full == nil {
		l.RetryLater(s, nil)
	} else {
		l.RetryLater(s, &machine.Failure{Reason: full.Error(), RetryAfter: full.RetryAfter})
	}
}

func (m *Machine) lifelineAt(outlook Outlook) time.Time {
	l, rtt := &m.lifeline, m.step.Line.RTT
	switch {
	case m.state == OnLifeline || !m.step.Lifeline:
		return machine.Never
	case l.ID != 0 && m.step.OtherLifelines == 0:
		return l.began.Add(line.Patience(rtt) + m.step.Line.Slack)
	case l.ID != 0:
		alone := frontSilence
		if l.opened {
			alone = lifelineSilence
		}
		next := l.began.Add(max(alone, lifelineTrips*rtt))
		if l.slow.id != 0 {
			next = machine.Latest(next, l.slow.began.Add(line.Patience(rtt)))
		}
		return next.Add(m.step.Line.Slack)
	case outlook == Stranded, m.Suspect() && !m.Frozen(): // An empty connection may just have displaced the lifeline.
		return l.After
	}
	due := m.began.Add(min(max(timing.LifelineAfter, lifelineTrips*rtt), 4*timing.LifelineAfter))
	if outlook == Imminent || due.Sub(m.learned) < time.Second { // The relay would be in use before the lifeline was.
		due = due.Add(time.Second)
	}
	return machine.Latest(l.After, machine.Earliest(due.Add(m.step.Line.Slack), m.deadAt()))
}

// deadAt returns when the relays will be overdue with no sign of life. A gateway is opened then, so a lifeline shows the
// border nothing new, and its handshakes leave time for a lost packet to be repeated. It is Never until the line has been timed.
func (m *Machine) deadAt() time.Time {
	alive := func(r *relay) bool { return r.started == 0 || r.reached > tunnel.ReachedNothing }
	if len(m.relays) == 0 || slices.ContainsFunc(m.relays, alive) || m.step.Line.Heard.IsZero() {
		return machine.Never
	}
	if !m.interrupted { // The relay may have died long ago. Its successor is then one question away, and no lifeline need see the client.
		return m.OverdueAt().Add(min(successorTrips*m.step.Line.RTT, time.Second))
	}
	return m.DoubtedAt()
}

// dialLifeline begins a dial, beside one that is slow if there is another lifeline. Otherwise it gives that one up.
func (m *Machine) dialLifeline() {
	l := &m.lifeline
	if l.ID != 0 && m.step.OtherLifelines == 0 {
		l.fail(m.step, nil)
		return
	}
	if l.ID != 0 {
		m.step.Cancel(&l.slow.id)
		l.slow = slowDial{l.ID, l.began, l.failed}
		l.failed++
	}
	l.began, l.opened = m.step.Time, false
	m.step.Do(machine.DialLifeline{ID: l.Begin(m.step), Attempt: l.failed + 1})
}

func (m *Machine) lifelineReached(e machine.Reached) {
	l := &m.lifeline
	switch {
	case e.Stage != tunnel.ReachedPortal:
		l.opened = l.opened || e.ID == l.ID && e.Stage == tunnel.ReachedRelay
		return
	case e.ID == l.ID:
		l.ID, l.took = 0, m.step.Time.Sub(l.began)
	case e.ID == l.slow.id:
		l.slow.id, l.failed, l.took = 0, l.slow.failed, m.step.Time.Sub(l.slow.began)
	default:
		return
	}
	l.stop(m.step)
	l.Failure = nil
	m.setConnection(connection{began: m.step.Time})
	m.step.Do(machine.Use{ID: e.ID})
	m.enter(OnLifeline)
}

// lifelineFailed turns to the next at once, and waits only after each few. Otherwise those that refuse would lengthen the wait for one that is only busy.
func (m *Machine) lifelineFailed(e machine.DialFailed) {
	l := &m.lifeline
	if e.ID == l.slow.id {
		l.slow.id = 0
	}
	if e.ID != l.ID {
		return
	}
	backoff := l.Backoff
	l.fail(m.step, e.Full)
	if l.failed%min(1+m.step.OtherLifelines, lifelinesInARow) != 0 && (e.Full == nil || e.Full.RetryAfter == 0) {
		l.After, l.Backoff = m.step.Time, backoff
	}
}

// lifelineChanged takes the state of a connection through a lifeline.
func (m *Machine) lifelineChanged(e machine.Tunnel) {
	switch l := &m.lifeline; {
	case e.State == tunnel.Up:
		if l.stop(m.step); e.Delivered >= leastProgress {
			l.Task = machine.Task{}
		}
		m.enter(OnLifeline)
	case m.state == OnLifeline:
		l.fail(m.step, e.Full)
		m.enter(Searching)
	}
}

// SearchAfreshBesideLifeline is SearchAfresh for a client whose connection through a lifeline goes on.
func (m *Machine) SearchAfreshBesideLifeline() {
	conn, state, failed := m.conn, m.state, m.lifeline.failed
	m.SearchAfresh()
	m.conn, m.state, m.lifeline.failed = conn, state, failed
}

// HasLifeline reports whether the tunnel's connection is through a lifeline, even if that is late.
func (m *Machine) HasLifeline() bool { return m.conn.exists() && m.conn.via == nil }

// LifelineWasSlow reports whether its dial took longer than the line explains.
func (m *Machine) LifelineWasSlow() bool {
	return m.lifeline.took > max(timing.LifelineAfter, lifelineTrips*m.step.Line.RTT)
}

// LifelineRefusal returns why a lifeline has turned this search away, or "".
func (m *Machine) LifelineRefusal() string {
	if m.state != Searching || m.lifeline.Failure == nil {
		return ""
	}
	return m.lifeline.Failure.Reason
}
