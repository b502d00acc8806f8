package client

import (
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/paths"
	"example.com/hopscotch/internal/proto/message"
)

// plainAt returns when to try the relay's plain way. A border that sees it can tell the relay from a
// web site, so a slow portal or a passing fault must not bring it on. It comes only in place of paying, or of having no relay.
func (m *Machine) plainAt() time.Time {
	q := m.inquiry
	if q == nil || !m.paths.Adrift() || !m.paths.PlainUntried(m.accused()) {
		return machine.Never
	}
	since, until := m.paths.Answering(m.accused())
	answersAfter := func(t time.Time) time.Duration { return until.Sub(machine.Latest(since, t)) }
	switch stopped := m.paths.OnlyAddressAnswers(); {
	case m.blamesTheWay():
		return m.step.Time
	case q.verdict.Lacks == AWord && m.step.Proxied: // Nothing shows that the line works.
	case answersAfter(q.excused) >= plainAfter && q.verdict.Lacks == AWord && (stopped || q.question.Offline()): // Otherwise it looks like an outage of the servers.
		return m.step.Time
	case !q.nearsBlame():
	case answersAfter(machine.Latest(q.excused, m.step.Surely(q.fact.Since()), m.step.Surely(q.fact.Carrying()))) >= plainAfter:
		return m.step.Time
	case q.evidence.Relay.Dialled.IsZero(), m.step.Proxied: // A handshake has got through, or the answers may be false.
	case stopped && answersAfter(q.evidence.Relay.Dialled) >= max(paths.LongStall/2, flights*q.fact.Gap()):
		return q.evidence.passedBy().Add(-paths.LongStall) // Then it will have failed by when the rest have.
	}
	return machine.Never
}

func (m *Machine) tryPlain() { m.paths.TryPlain(m.accused()) }

// blamesTheWay reports whether the verdict is to pay for a fault that another way to the same relay might not have.
func (m *Machine) blamesTheWay() bool {
	q := m.inquiry
	return q != nil && m.paths.Adrift() && q.verdict.Lacks == Nothing && (q.verdict.Reason == message.ForBlock || q.verdict.Reason == message.ForDoubt)
}

// nearsBlame reports whether the relay serves its portal, and only the client's own evidence is lacking.
func (q *inquiry) nearsBlame() bool { return q.verdict.Lacks.gatherable() && q.evidence.seemsBlocked() }
