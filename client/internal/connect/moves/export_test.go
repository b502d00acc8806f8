package moves

// Mislead has the Machine decide on evidence that has been tampered with.
func (m *Machine) Mislead(tamper func(*Evidence)) {
	m.decide = func(e Evidence) Verdict {
		tamper(&e)
		return Decide(e)
	}
}
