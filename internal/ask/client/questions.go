package client

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/paths"
	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

// The council answers an inquiry's first question at once. It holds each later one until it has news, or the fact that the verdict needs.

// A question is the one in progress, or else the last.
type question struct {
	machine.Task
	sent    time.Time
	about   record.Key // the relay that it named
	held    bool
	known   message.Summary // the last answer
	timing  bool            // it was for the sake of the clock
	need    time.Time       // see Machine.need
	renewed time.Time       // when one last asked for the relay's registration
	lively  time.Time       // since when the council has been answering, or news has been due
}

// askAt returns when the next question is due. Holding them makes them few. In case they are
// answered early all the same, they thin out, and quicken again when news is due.
func (m *Machine) askAt() time.Time {
	q, k := m.inquiry, &m.inquiry.question
	gap := min(max(k.sent.Sub(k.lively)/6, timing.Beat), timing.AskEvery)
	switch {
	case !q.opened || m.move.ID != 0:
		return machine.Never
	case k.sent.IsZero() && !m.onTrial():
		return machine.Latest(m.firstAskAt(), m.paths.OverdueAt())
	case k.sent.IsZero():
		return m.firstAskAt()
	case k.ID != 0 && k.held && m.outdated():
		return k.sent.Add(timing.Beat)
	case k.ID != 0:
		return machine.Never
	case !m.upToDate(), m.polling():
	case q.verdict.Lacks.gatherable() && m.need().IsZero() && q.evidence.seemsBlocked(): // No successor is on its way.
		return q.word.At.Add(timing.AskEvery)
	}
	return machine.Latest(k.After, k.sent.Add(max(gap, m.requestSlack())))
}

// outdated reports whether the held question would bring the fact that is needed much later than a new one.
func (m *Machine) outdated() bool {
	k, trials := m.inquiry.question, m.inquiry.evidence.Line.Trials
	recovered := len(trials) > 0 && trials[len(trials)-1].Sent.After(k.sent)
	return !m.need().IsZero() && (k.need.IsZero() || k.need.Sub(m.need()) > factLead/2 || recovered && m.clockIsWide())
}

// clockIsWide reports whether a slow answer has left the clock so unsure that facts would come late. A held one does not set it.
func (m *Machine) clockIsWide() bool {
	return m.step.Clock.Latest.Sub(m.step.Clock.Earliest) > m.step.Line.RTT+factLead/2
}

// need returns the time after which the portal should have heard the relay, or zero if no fact would help now.
func (m *Machine) need() time.Time {
	if m.inquiry.leaving != nil && !m.gathering() || m.tooStarved() {
		return time.Time{}
	}
	return m.inquiry.verdict.Need
}

// polling reports whether each new fact is of use. For a relay that answers a little that is so until one is from since the fault
// began, and while connections keep stalling, since such a failure is known only once it is over.
func (m *Machine) polling() bool {
	q := m.inquiry
	unsure := m.paths.Suspect() || !q.evidence.seemsBlocked() && !q.word.Forgotten
	return unsure && !q.evidence.silent() && q.verdict.Lacks.gatherable() && m.gathering()
}

// announce returns the Need for a question. Without one the portal shakes the relay's hand at every beat, which only a relay that answers a little requires.
func (m *Machine) announce() time.Time {
	need := m.need()
	switch {
	case m.polling(), need.IsZero() && !m.inquiry.evidence.silent():
		return time.Time{}
	case need.IsZero():
		need = m.step.Time.Add(2 * timing.NeedAhead) // too far off to be planned for
	}
	return m.step.SpanAt(need).Latest
}

// upToDate reports whether the last question was answered, and was about the relay in service. Only then is there nothing to hear but news.
func (m *Machine) upToDate() bool {
	q := m.inquiry
	otherRelay := m.paths.Knows(q.word.Relay) && q.word.Relay != q.question.about
	return q.question.Failure == nil && !q.word.At.IsZero() && !q.word.Forgotten && !otherRelay
}

// firstAskAt holds the first question back while the line is the likelier cause, since a question
// has the portal watch the relay. One that has answered is alive, so there is no successor to hurry for.
func (m *Machine) firstAskAt() time.Time {
	q := m.inquiry
	l, r := q.evidence.Line, q.evidence.Relay
	switch alive := !r.Gained.IsZero() || slices.ContainsFunc(r.Attempts, func(a paths.Attempt) bool { return a.How.Stalled() }); {
	case l.Setbacks == 0 && l.Prompt > 0 && r.Gained.IsZero(), l.Prompt >= l.promptNeeded(), q.evidence.turnedAway():
		return q.began
	case q.evidence.silent() && (q.given || m.controls.other.After(q.began)):
		return q.began
	case l.Controls == 1 && m.controls.done[len(m.controls.done)-1].crossed && !m.controls.Offline() && q.evidence.silent():
		return q.began
	case q.evidence.Unserved.Poorly >= timing.Settle: // It has been asked about, and has not served since.
		return q.began
	case alive:
		return q.began.Add(timing.GiveUp)
	}
	return q.began.Add(2 * timing.Settle)
}

func (m *Machine) ask() {
	q, k, now := m.inquiry, &m.inquiry.question, m.step.Time
	m.step.Cancel(&k.ID)
	a := machine.Ask{Need: m.announce()}
	k.timing = !k.timing && !k.sent.IsZero() && m.clockIsWide()
	if hold := timing.AskEvery - timing.Beat - m.step.Line.RTT; hold > 0 && m.upToDate() && !k.timing && !m.polling() {
		a.Hold = &message.Hold{For: hold, Known: k.known, Serving: q.fact.State() == fact.Serving || q.evidence.factIsComing()}
	}
	if m.paths.Knows(m.accused()) {
		a.Have, a.Renew = m.accused(), m.step.Past(k.renewed.Add(timing.AskEvery)) // Its address may have changed.
	}
	if a.Renew {
		k.renewed = now
	}
	if k.sent.IsZero() { // The second answer will be the first with a fact.
		q.hopeful = machine.Latest(q.hopeful, now.Add(3*m.step.Line.RTT))
	}
	if q.word.At.IsZero() || k.Failure != nil {
		k.lively = now
	}
	a.ID, k.sent, k.about, k.held, k.need = k.Begin(m.step), now, a.Have, a.Hold != nil, m.need()
	m.step.Do(a)
}

func (m *Machine) told(e machine.Told) {
	q := m.inquiry
	if q == nil || e.ID != q.question.ID {
		return
	}
	q.question.Task = machine.Task{}
	m.controls.told = m.step.Time
	m.controls.noteOther(m.step.Time)
	if m.learn(e.Relays) {
		return
	}
	m.paths.Prefer(e.Relay)
	q.question.known = e.Summary
	if e.Prospect == message.NoSTUN && e.HearsSTUN { // It is then the members who have lost it, and that excuses no relay.
		e.Prospect = message.Seated
	}
	m.hear(Word{Summary: e.Summary, At: m.step.Time, Sealed: e.Sealed})
	if e.Fact.Relay() == q.word.Relay && !e.Fact.Said().Before(q.fact.Said()) {
		m.takeFact(e.Fact)
	}
	if q.carrying() {
		q.hopeful = m.step.Time.Add(timing.GiveUp) // A relay cannot shake them off by serving its portal in bursts.
	}
	if e.Left && m.settle.ID == 0 {
		m.settle.After = m.step.Time
	}
}

func (m *Machine) takeFact(f fact.Fact) {
	q := m.inquiry
	if q.fact.Said().IsZero() && f.State() == fact.Serving && q.evidence.silent() && m.step.SpanAt(q.began).Past(f.Said().Add(timing.MaxGap)) {
		return // It is left from an earlier watch, and the next run would seem to follow a fault.
	}
	if f.State() == fact.Gone && q.fact.State() != fact.Gone {
		q.question.lively = m.step.Time
	}
	newRun := q.fact.State() != fact.Serving || f.Since().After(q.fact.Said().Add(2*timing.Beat))
	if f.State() == fact.Serving && !q.fact.Said().IsZero() && newRun {
		q.excused = machine.Latest(q.excused, m.step.Surely(f.Since()))
		q.question.lively = m.step.Time
	}
	q.fact = f
}

func (m *Machine) askFailed(f *machine.Failure) {
	k := &m.inquiry.question
	k.RetryLater(m.step, f)
	if f.Unknown {
		k.Failure = nil
		m.hear(Word{At: m.step.Time, Forgotten: true})
	}
}

// hear takes the council's word.
func (m *Machine) hear(word Word) {
	q := m.inquiry
	word.First = word.At
	if word.Relay == q.word.Relay && !q.word.At.IsZero() {
		word.First = q.word.First
	}
	q.word = word
	if word.Relay != q.fact.Relay() {
		q.fact = fact.Fact{}
	}
	if m.unserved.Relay != word.Relay || !m.unservedLately() {
		m.failedLongAgo = m.unserved.Relay == word.Relay && m.unserved.Poorly > 0
		m.unserved = saved.Unserved{Relay: word.Relay}
	}
	m.countUnserved()
	if m.unserved.Poorly > timing.LifelineAfter {
		m.save() // People who are waiting restart the app.
	}
}

func (m *Machine) unservedLately() bool {
	return m.step.Date.Sub(m.unserved.At).Abs() <= timing.DoubtBound
}

// countUnserved adds the time since the council's last answer, since it and the line worked at
// both ends of that. A longer silence adds no more than one lost answer would.
func (m *Machine) countUnserved() {
	q, u := m.inquiry, &m.unserved
	if q.word.Prospect == message.Seated || q.word.Prospect == message.NoneWillCome {
		passed := min(m.step.Time.Sub(q.counted), 2*timing.AskEvery)
		u.Poorly, u.AtAll = u.Poorly+passed, u.AtAll+passed
	}
	u.At, q.counted = m.step.Date, m.step.Time
}

// lookAt returns when the replicas are to be asked: if the council does not answer, or names a relay without its registration.
func (m *Machine) lookAt() time.Time {
	q := m.inquiry
	switch {
	case !m.hasHome, m.paths.State() == paths.Dormant:
	case len(m.paths.Relays()) == 0:
		return m.look.At()
	case m.step.Private:
		return machine.Latest(m.look.At(), m.paths.OverdueAt())
	case q == nil:
	case q.question.Failure != nil && q.evidence.seemsBlocked(): // The home has no other.
		return machine.Latest(m.look.At(), q.word.At.Add(timing.FactLife))
	case q.question.Failure != nil:
		return machine.Latest(m.look.At(), q.replaceable)
	case q.question.ID != 0 && q.word.At.IsZero():
		return machine.Latest(m.look.At(), q.replaceable, m.councilOverdueAt())
	case q.word.Relay != record.Key{} && !q.word.Sealed:
		if !m.paths.Knows(q.word.Relay) { // A successor takes a moment to register, and a held question will bring that.
			return machine.Latest(m.look.At(), q.word.First.Add(councilWait))
		}
	}
	return machine.Never
}

// councilOverdueAt returns when the first question has had its time. A lookup is far more work, and takes the same
// line and gateway. So if the control that left with the question is late too, the time runs from its end.
func (m *Machine) councilOverdueAt() time.Time {
	sent, l := m.inquiry.question.sent, m.step.Line
	if m.controls.ID != 0 && m.controls.open.sent.Equal(sent) {
		return machine.Never
	}
	from := sent
	if i := slices.IndexFunc(m.controls.done, func(k control) bool { return k.sent.Equal(sent) }); i >= 0 {
		from = sent.Add(max(m.controls.done[i].late(l.RTT), 0))
	}
	return l.Deadline(from, l.RTT+councilWait+l.Slack)
}
