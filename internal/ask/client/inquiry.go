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

// An inquiry gathers evidence, from when the home's relays are overdue or suspect until one serves.
type inquiry struct {
	began time.Time
	// Controls go on until hopeful whatever the verdict, since a fact that they could be used with may be about to come.
	hopeful time.Time
	// A relay that has just worked is not replaced before this, so the replicas have no news.
	replaceable time.Time
	opened      bool // a gateway has been reached, or has failed to be
	given       bool // the relay's first dial left as the council's answer came, so the line worked then

	question question
	counted  time.Time // see countUnserved
	surveyed bool
	word     Word
	fact     fact.Fact
	excused  time.Time // see Evidence

	evidence Evidence // as of the present step
	verdict  Verdict
	leaving  *message.Reason // that of the last verdict to pay; nil if the servers have since said otherwise
}

// carrying reports whether the portal says that the relay serves, and that nobody is being turned away.
func (q *inquiry) carrying() bool {
	return q.fact.State() == fact.Serving && q.fact.Carrying().Before(q.fact.Heard())
}

// inquireAt returns when an inquiry is to begin.
func (m *Machine) inquireAt() time.Time {
	switch {
	case !m.hasHome || m.step.Private:
		return machine.Never
	case m.onTrial():
		return m.step.Time
	}
	return m.paths.DoubtedAt()
}

// onTrial reports whether the relay's connections keep stalling, or trickle. One that still carries something
// is left in peace until the client will soon be free to move.
func (m *Machine) onTrial() bool {
	return m.trickle.proven(m.step.Time) || m.paths.Suspect() && (!m.paths.Frozen() || m.moveDelay() < timing.Frozen)
}

func (m *Machine) inquire() {
	m.inquiry = &inquiry{began: m.step.Time, counted: m.step.Time, hopeful: m.step.Time.Add(paths.LongStall)}
	q := m.inquiry
	relay, _ := m.paths.Record(m.accused())
	if relay.Connected {
		q.replaceable = m.step.Time.Add(timing.Settle)
	}
	q.given = !relay.Dialled.IsZero() && relay.Since.Equal(m.controls.told)
	switch {
	case q.given:
		q.excused = relay.Dialled
	case m.step.Time.Sub(m.step.Line.Heard) < m.paths.Searched():
		q.excused = m.step.Line.Heard
	default:
		q.excused = m.step.Time
	}
}

// endInquiry also gives up a move, so that it is not sent again.
func (m *Machine) endInquiry() {
	if m.inquiry == nil {
		return
	}
	if m.move.ID != 0 {
		m.step.Cancel(&m.move.ID)
		m.awaitSettling()
	}
	m.step.Cancel(&m.inquiry.question.ID)
	m.step.Cancel(&m.controls.ID)
	m.inquiry, m.controls.Task = nil, machine.Task{}
	m.paths.Linger(0)
}

// accused returns the relay that the evidence is about.
func (m *Machine) accused() record.Key {
	if q := m.inquiry; q != nil && q.word.Relay != (record.Key{}) {
		return q.word.Relay
	}
	if relays := m.paths.Relays(); len(relays) > 0 {
		slices.Reverse(relays) // Of two that registered together, the one that was found later.
		return slices.MaxFunc(relays, func(a, b saved.Relay) int { return a.Seen.Compare(b.Seen) }).Key
	}
	return record.Key{}
}

func (m *Machine) gather() Evidence {
	q, accused := m.inquiry, m.accused()
	relay, _ := m.paths.Record(accused)
	line := m.controls.read(m.step.Line.RTT)
	// A lossy line cuts connections short by itself, and is seldom steady. But it lets some dial begin, so silence is a new fault.
	if since := relay.Unanswered; relay.Frozen && line.lossy() && !since.IsZero() && m.step.Past(since.Add(timing.Settle)) {
		relay.Dialled, relay.Lost = since, machine.Latest(relay.Lost, since)
	}
	var dropped Lapses
	if relay.OverUDP { // Controls go over TCP, which has buffers of its own, and repeats what is lost.
		dropped = m.dropped
	}
	return Evidence{
		Now: m.step.Now, Word: q.word, Fact: q.fact, Line: line, Relay: relay,
		Unserved: m.unserved, Excused: q.excused, Starved: m.starved, Dropped: dropped, HeldUp: m.heldUp, Proof: q.verdict.Proof,
		Trickles: m.trickle.proven(m.step.Time) && relay.Connected,
		Blamed:   q.leaving != nil && *q.leaving == message.ForBlock,
		Indirect: m.resolves || relay.Punched,
		Thinned:  m.unserved.Thinned && !m.step.Past(m.thinUntil),
	}
}

// weigh brings the verdict up to date, and returns what there is to do about it.
func (m *Machine) weigh() []machine.Rule {
	q := m.inquiry
	proven := q.verdict.Lacks == AFreshFact
	q.evidence = m.gather()
	m.paths.Linger(q.evidence.blipStall())
	q.verdict = m.decide(q.evidence)
	switch {
	case q.verdict.Lacks == Nothing:
		q.leaving = new(q.verdict.Reason)
	case !q.verdict.Lacks.gatherable():
		q.leaving = nil
	}
	if q.verdict.Lacks == AFreshFact && !proven {
		q.question.lively = m.step.Time
	}
	rules := []machine.Rule{
		{At: m.controls.giveUpAt(q.evidence.Line.RTT), Do: m.giveUpControl},
		{At: m.controlAt(), Do: m.sendControl},
		{At: m.askAt(), Do: m.ask},
	}
	if dials := m.dialsWanted(); dials > 0 {
		rules = append(rules, machine.Rule{At: m.paths.PressAt(m.accused()), Do: func() { m.paths.Press(m.accused(), dials) }})
	}
	if q.verdict.Lacks == Trials && q.evidence.Indirect && m.gathering() { // A control follows when they leave.
		rules = append(rules, machine.Rule{At: m.trialAt(), Do: func() { m.paths.Press(m.accused(), q.verdict.Dials) }})
	}
	if !q.surveyed && (q.evidence.seemsBlocked() || q.verdict.Lacks == Trials) {
		rules = append(rules, machine.Rule{At: q.evidence.passedBy().Add(-paths.LongStall), Do: func() { q.surveyed = true; m.step.Do(machine.Survey{}) }})
	}
	if m.paths.Untested() && q.carrying() {
		rules = append(rules, machine.Rule{At: m.step.Time, Do: m.paths.Test})
	}
	if m.controls.ID != 0 && m.controls.open.sparse && m.paths.HasLifeline() { // What that delivers meanwhile shows the line, if the control is late.
		rules = append(rules, machine.Rule{At: m.step.Time.Add(unwatched / 2)})
	}
	if m.tooStarved() { // Only a step shows that it is over.
		rules = append(rules, machine.Rule{At: m.step.Time.Add(2 * controlEvery)})
	}
	if !m.step.Past(q.verdict.At) {
		rules = append(rules, machine.Rule{At: q.verdict.At})
	}
	return rules
}

// requestSlack is the slack between controls, and between questions. A silent relay needs so few that to space them out would only add to their number.
func (m *Machine) requestSlack() time.Duration {
	if m.inquiry.evidence.silent() && m.paths.Tried() < 2*timing.Settle {
		return min(m.step.Line.Slack, controlEvery)
	}
	return m.step.Line.Slack
}

// gathering reports whether controls are worth sending. They pause while a client that has decided waits until it may pay.
func (m *Machine) gathering() bool {
	q := m.inquiry
	if m.tooStarved() {
		return false
	}
	wanted := q.verdict.Lacks.gatherable() || q.verdict.Lacks != Nothing && (!m.step.Past(q.hopeful) || q.question.sent.IsZero() || m.unserved.Poorly >= timing.DoubtBound)
	return wanted && (q.leaving == nil || m.step.Past(m.mayPayAt()))
}

// tooStarved reports whether trials would be void, and so only add to the machine's load.
func (m *Machine) tooStarved() bool {
	q := m.inquiry
	lasting := m.step.Starved && m.step.Time.Sub(m.starved[len(m.starved)-1].from) > timing.Settle
	return lasting && q.verdict.Lacks == Trials && q.evidence.Relay.OverUDP && m.unserved.Poorly < timing.DoubtBound
}

func (m *Machine) dialsWanted() int {
	q := m.inquiry
	attempts := q.evidence.Relay.Attempts
	if r := q.evidence.Relay; q.evidence.silent() && q.word.At.IsZero() && !r.Connected && !r.Punched && !m.paths.HasLifeline() {
		if r.OverUDP && len(attempts) < firstDialsOverUDP {
			return firstDialsOverUDP - len(attempts)
		}
		if len(attempts) < firstDials && attempts[len(attempts)-1].How == paths.Silent {
			return firstDials - len(attempts)
		}
	}
	if !m.gathering() || q.evidence.Line.Since.IsZero() {
		return 0
	}
	if len(attempts) > 0 && attempts[len(attempts)-1].Began.Before(q.evidence.Line.Since) && q.evidence.Line.Setbacks > 0 {
		return 1 // The line has just come back.
	}
	if l := q.evidence.Line; l.Breaks > 0 && 2*l.Prompt < l.promptNeeded() {
		return 0 // The next break would waste them.
	}
	if q.verdict.Lacks == Trials { // They leave with a control.
		return 0
	}
	return q.verdict.Dials
}
