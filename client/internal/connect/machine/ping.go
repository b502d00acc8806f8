package machine

import "time"

// A silent relay and a silent line look alike, until a gateway is asked. So while the deadline runs the
// client pings when it hears nothing. A silence that outlasts a ping is the line's, and restarts the deadline.

const (
	// maxQuiet is how long a line that has worked in this search may be silent, beyond its round trip, before a ping.
	maxQuiet = 5 * time.Second
	// maxExcused is for how long unanswered pings go on restarting the deadline, while no connection
	// carries anything. All the gateways that are pinged could be in league with the relay.
	maxExcused = 5 * time.Minute
)

// A ping asks whether the line works.
type ping struct {
	id   ID // while it is in progress
	sent time.Time
	due  time.Time // by when a working line has been heard; Never once that has been judged
}

// awaitsLine reports whether nothing has arrived since the last ping.
func (m *Machine) awaitsLine() bool {
	sent := m.ping.sent
	return !sent.IsZero() && !m.now.Line.Heard.After(sent)
}

// lastPingAt is in time for an answer by the deadline, which runs out only on a line that has been heard since.
func (m *Machine) lastPingAt() time.Time { return m.deadline.Add(-m.now.Line.RTT) }

func (m *Machine) pingAt() time.Time {
	s, heard := m.search, m.now.Line.Heard
	switch {
	case !m.hasHome || m.now.Private || m.deadline == Never || m.move.id != 0 || m.awaitsLine():
	case s.lineWorks == Never && s.gateway.after == Never: // The deadline was left from an earlier search.
		return s.began
	case s.lineWorks != Never && heard.Before(m.lastPingAt()):
		return earliest(heard.Add(maxQuiet+m.now.Line.RTT), m.lastPingAt())
	}
	return Never
}

// onTrial reports whether the connection that is up could, by stalling, make the client move.
func (m *Machine) onTrial() bool {
	return m.stalledEarly && m.deadline != Never && !m.now.Private && m.moveDelay() == 0
}

// watchLine pings once for each answer that is slow. The tunnel may wait for seconds more, and an outage be over by then.
func (m *Machine) watchLine() {
	l, asked := m.now.Line, m.now.Time.Add(-m.conn.owed)
	switch {
	case m.past(m.lineFailsAt()):
		m.lineFails()
	case m.past(latest(asked, l.Heard).Add(l.RTT+portalLeg)) && m.ping.sent.Before(asked) && !m.awaitsLine():
		m.sendPing()
	}
}

func (m *Machine) sendPing() {
	m.cancel(&m.ping.id)
	m.ping = ping{m.newID(), m.now.Time, m.now.Time.Add(m.now.Line.PingLimit())}
	m.do(Ping{m.ping.id})
}

func (m *Machine) lineFailsAt() time.Time {
	if !m.awaitsLine() {
		return Never
	}
	return m.ping.due
}

func (m *Machine) lineFails() {
	m.ping.due = Never
	if m.excusedSince.IsZero() {
		m.excusedSince = m.now.Time
	}
	if m.past(m.excusedSince.Add(maxExcused)) {
		return
	}
	m.restartDeadline()
	if m.search != nil {
		m.search.lineWorks = Never
	}
}
