package client

import (
	"cmp"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/paths"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/timing"
)

func (q *inquiry) reasonToLeave() string {
	switch {
	case q.leaving == nil:
		return ""
	case q.word.Forgotten:
		return "your identity has lapsed"
	}
	return [message.Reasons]string{
		message.ForBlock:    "your relay is blocked",
		message.ForVacancy:  "your relay is gone",
		message.ForRoom:     "your relay has had no room for too long",
		message.ForUnusable: "this device cannot use your relay",
		message.ForDoubt:    "your relay has carried nothing for too long",
	}[*q.leaving]
}

var reasonsToWait = map[Lack]string{
	ASuccessor:   "your relay has gone, and another is being found for you",
	AnyPortal:    "the network cannot hear any of its relays just now",
	AVouchedPort: "your relay does not answer, and the network cannot yet tell why",
}

func (q *inquiry) reasonToWait() string {
	if q.word.Prospect == message.NoSTUN {
		return "the public servers that help to reach your relay are down"
	}
	return reasonsToWait[q.verdict.Lacks]
}

// View returns what the Machine is doing, without changing it.
func (m *Machine) View() machine.View {
	v, q := m.phase(), m.inquiry
	v.Dormant, v.Sound = m.paths.State() == paths.Dormant, m.paths.State() == paths.OnRelay && q == nil
	v.Slack, v.OfferPlain, v.Plain = m.step.Line.Slack, m.offersPlain, m.paths.TakesPlain()
	v.Lifeline, v.NoLifeline = m.paths.HasLifeline(), m.paths.LifelineRefusal()
	v.LifelineSilent = v.Lifeline && m.paths.State() != paths.OnLifeline
	switch {
	case m.paths.SeenToFreeze():
		v.Line = machine.LineFrozen
	case m.filtered:
		v.Line = machine.LineFiltered
	}
	return v
}

// noteFiltering calls the line filtered from when a move has to wait until a relay works.
// The reason to leave comes and goes meanwhile, with each answer of the council and each move.
func (m *Machine) noteFiltering() {
	m.filtered = m.paths.Adrift() && (m.filtered || m.inquiry != nil && m.inquiry.leaving != nil && m.moveDelay() > 0)
}

func waiting(t machine.Task) machine.View {
	return machine.View{Phase: machine.Waiting, Reason: t.Failure.Reason, RetryAt: t.After}
}

func (m *Machine) phase() machine.View {
	q := cmp.Or(m.inquiry, new(inquiry))
	needsVoucher := !m.step.Voucher && (!m.hasHome || q.leaving != nil && m.moveDelay() == 0)
	refusal, restUntil := m.paths.Refusal()
	switch {
	case !m.hasHome && (m.move.ID != 0 || needsVoucher):
		return machine.View{Phase: machine.Joining, NeedsVoucher: needsVoucher}
	case m.move.ID != 0 || needsVoucher:
		return machine.View{Phase: machine.Moving, Reason: q.reasonToLeave(), NeedsVoucher: needsVoucher}
	case !m.paths.Adrift(), m.paths.Frozen() && !m.paths.HasLifeline() && !m.step.Past(m.paths.OverdueAt()) && refusal == nil:
		return machine.View{Phase: machine.Connected} // Reconnecting is routine on a frozen line.
	case m.move.Failure != nil && !m.step.Past(m.move.After):
		return waiting(m.move)
	case q.question.Failure != nil && q.question.ID == 0:
		return waiting(q.question.Task)
	case refusal != nil:
		return machine.View{Phase: machine.Waiting, Reason: refusal.Error(), RetryAt: restUntil}
	case m.step.Private && m.look.ID == 0 && !m.step.Past(m.look.After):
		silent := &machine.Failure{Reason: "the private relay does not answer at its latest address"}
		return waiting(machine.Task{After: m.look.After, Failure: cmp.Or(m.look.Failure, silent)})
	case q.question.sent.IsZero() && (!q.opened || !m.controls.Offline()):
		return machine.View{Phase: machine.Connecting}
	case m.paths.State() != paths.OnLifeline && (q.question.Offline() || m.controls.Offline() || !m.step.Line.Heard.After(q.began)):
		return machine.View{Phase: machine.Checking, Reason: "nothing has answered yet"}
	case q.reasonToWait() != "" && m.step.Past(q.began.Add(timing.LifelineAfter)) && !m.step.Past(q.question.sent.Add(timing.AskEvery)):
		return machine.View{Phase: machine.Waiting, Reason: q.reasonToWait(), RetryAt: q.question.sent.Add(timing.AskEvery)}
	}
	return machine.View{Phase: machine.Checking}
}
