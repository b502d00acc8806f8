package client

import (
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/paths"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/timing"
)

// A border that sees a relay's plain way can tell the relay from a web site, and no client can tell such a border
// from a fault that looks like it. So that way is taken only if the person has agreed: see machine.Now.WithoutTLS.

// plainAt returns when to try it.
func (m *Machine) plainAt() time.Time {
	if !m.step.WithoutTLS || !m.plainMightHelp() {
		return machine.Never
	}
	return m.step.Time.Add(paths.LongStall - m.paths.Searched())
}

func (m *Machine) tryPlain() { m.paths.TryPlain(m.accused()) }

// notePlain begins to ask the person once a move would have been made, if one could help. It goes on until a relay serves, or is replaced.
func (m *Machine) notePlain() {
	if m.step.WithoutTLS || !m.paths.PlainUntried(m.accused()) {
		m.offersPlain = false
	} else if !m.offersPlain && m.plainMightHelp() {
		relay, _ := m.paths.Record(m.accused())
		m.offersPlain = len(relay.Attempts) > 0 && m.step.Past(relay.Since.Add(timing.Frozen)) || m.blamesTheWay() && m.failures.SoldTLSAgain(m.home(), m.step.Date)
	}
}

// plainMightHelp reports whether the relay's address answers, and TLS gets no further. So it does if TLS does
// not get as far as a portal that is well, or to any gateway: a line may freeze within those long handshakes.
func (m *Machine) plainMightHelp() bool {
	switch q := m.inquiry; {
	case !m.paths.Adrift() || !m.paths.PlainUntried(m.accused()):
		return false
	case m.paths.OnlyAddressAnswers(0), m.blamesTheWay():
		return true
	case q == nil:
		return false
	case q.verdict.Lacks == AWord:
		return m.controls.Offline() || q.question.Offline()
	default:
		return q.verdict.Lacks.gatherable() && q.evidence.seemsBlocked()
	}
}

// blamesTheWay reports whether the verdict is to pay for a fault that another way to the same relay might not have.
func (m *Machine) blamesTheWay() bool {
	q := m.inquiry
	return q != nil && m.paths.Adrift() && q.verdict.Lacks == Nothing && (q.verdict.Reason == message.ForBlock || q.verdict.Reason == message.ForDoubt)
}
