package client

import "time"

// Mislead has the Machine decide on evidence that has been tampered with.
func (m *Machine) Mislead(tamper func(*Evidence)) {
	m.decide = func(e Evidence) Verdict {
		tamper(&e)
		return Decide(e)
	}
}

// ForgetWhenTheFaultBegan takes away a fault's time to pass.
func (e *Evidence) ForgetWhenTheFaultBegan() {
	e.Relay.Lost, e.Relay.Answered, e.Excused, e.Line.lapses = time.Time{}, time.Time{}, time.Time{}, nil
}

// ForgetEarlierDrops leaves only the moment at which they ended.
func (e *Evidence) ForgetEarlierDrops() { e.Dropped = Lapses{{e.Dropped.end(), e.Dropped.end()}} }
