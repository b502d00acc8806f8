package client

import (
	"cmp"
	"slices"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/paths"
	"example.com/hopscotch/internal/proto/timing"
)

// A Trial is a prompt control, and dials of the relay that left with it.
type Trial struct {
	Sent   time.Time
	Weight int // of the dials
}

// dialsLeaving returns the weight, as a trial, of the dials that left between two times.
func (e Evidence) dialsLeaving(from, to time.Time) (weight int) {
	for _, a := range e.Relay.Attempts {
		if counts(a) && !a.How.Stalled() && !a.Began.Before(from) && !a.Began.After(to) {
			weight += e.dialWeight()
		}
	}
	return min(weight, trialWeight)
}

// trialSpan is how long after a control its dials may leave. Those that wait for an answer cannot be timed, and may find a control on its way.
func (e Evidence) trialSpan() time.Duration {
	if e.Indirect {
		return e.Line.RTT
	}
	return e.Line.RTT / 2
}

// triedAt returns when the first of a trial's dials was tried.
func (e Evidence) triedAt(k Trial) (first time.Time) {
	for _, a := range e.Relay.Attempts {
		ofIt := !a.Began.Before(k.Sent) && !a.Began.After(k.Sent.Add(e.trialSpan()))
		if tried := machine.Latest(k.Sent, a.Tried); ofIt && (first.IsZero() || tried.Before(first)) {
			first = tried
		}
	}
	return machine.Latest(k.Sent, first)
}

// A tally is how far the trials of the present fault have come.
type tally struct {
	missing   int           // how much weight they are short of
	last      time.Time     // when the latest was sent
	tried     time.Time     // by when each had been tried: see paths.Attempt
	wait      time.Duration // for which they must then go unanswered
	passed    time.Time     // it must be no earlier than this
	vouchable time.Time     // nor the one that the portal vouches for than this
	vouched   time.Time     // when that was sent, if it has been
}

func (e Evidence) tally() tally {
	t := tally{passed: e.passedBy(), wait: e.answerTime()}
	if e.Relay.OverUDP || slices.ContainsFunc(e.Relay.Attempts, func(a paths.Attempt) bool { return a.How == paths.Unproven }) {
		// No kernel answers for it, and it may be busy.
		t.passed = machine.Latest(t.passed, machine.Latest(e.Relay.Dialled, e.Line.Resumed, e.Dropped.end()).Add(paths.LongStall-t.wait))
	}
	from := machine.Latest(e.Relay.Lost, e.Relay.Dialled, e.Dropped.end(), e.Now.Time.Add(-timing.EvidenceLife))
	trials := slices.DeleteFunc(slices.Clone(e.Line.Trials), func(k Trial) bool {
		return k.Sent.Before(from) || e.Relay.OverUDP && e.Starved.meet(k.Sent, k.Sent.Add(t.wait))
	})

	first := e.Relay.Dialled // One blip that hid from the portal would have to explain all since this.
	if e.Line.Setbacks > 0 && len(trials) > 0 {
		first = trials[0].Sent
	}
	t.vouchable = machine.Latest(first.Add(e.Fact.Gap()+1), t.passed.Add(-factLead))
	tried := 0
	for _, k := range trials {
		if !e.inRun(k.Sent, e.Fact.Since()) {
			continue
		}
		tried, t.last, t.tried = tried+k.Weight, k.Sent, machine.Latest(t.tried, e.triedAt(k))
		if t.vouched.IsZero() && !k.Sent.Before(t.vouchable) {
			t.vouched = k.Sent
		}
	}
	// A line that loses packets needs more failures. Any dial will do for those: its loss is no likelier without a control.
	all := 0
	for i, a := range e.Relay.Attempts {
		leads := i == 0 || a.Began.After(e.Relay.Attempts[i-1].Began)
		if leads && !a.Began.Before(from) && !a.Began.After(t.last) && e.inRun(a.Began, e.Fact.Since()) {
			all += e.dialsLeaving(a.Began, a.Began)
		}
	}
	t.missing = max(leastFailures-tried, e.Line.failuresNeeded()-max(tried, all))
	return t
}

// vouchedAt returns when the trial that the portal vouches for is due. That leaves it a margin, in case passed should move.
func (e Evidence) vouchedAt(t tally) time.Time {
	return machine.Latest(t.vouchable, t.passed.Add(timing.Beat-factLead), e.runBegan())
}

// nextTrial returns when one is due. Two have their times, and any others that are needed come at once.
func (e Evidence) nextTrial(t tally) time.Time {
	switch {
	case t.vouched.IsZero() && t.missing <= 2*trialWeight:
		return e.vouchedAt(t)
	case !t.vouched.IsZero() && t.missing <= trialWeight:
		return t.passed
	}
	return e.runBegan()
}

// factNeeded returns the verdict's Need. That is as late as is in time, so that the fact covers a trial that had to be repeated.
func (e Evidence) factNeeded(t tally) (need time.Time) {
	arrived := cmp.Or(t.vouched, machine.Latest(e.vouchedAt(t), e.Now.Time)).Add(e.roundTrip() / 2)
	if !e.covers(arrived) {
		need = machine.Latest(arrived, t.passed.Add(-factLead/2))
	}
	return need
}

// trialAt returns when the next trial's dials are due. Those that prove nothing may be what keeps the line or the gateway slow, so they thin out.
func (m *Machine) trialAt() time.Time {
	q := m.inquiry
	at := machine.Latest(q.verdict.At, m.paths.TriedAt(m.accused()))
	switch pressAt := m.paths.PressAt(m.accused()); {
	case !q.evidence.Indirect:
	case m.controls.ID != 0 || m.controls.Failure != nil || pressAt == machine.Never:
		return machine.Never
	case q.evidence.Relay.Punched: // Such a dial first asks STUN, and then calls through a gateway.
		at = at.Add(-2 * m.step.Line.RTT)
	default:
		at = machine.Latest(at, pressAt)
	}
	var made int
	var last time.Time
	for _, k := range m.controls.done {
		if k.dials > 0 && m.step.Time.Sub(k.sent) < controlLife && !k.sent.Before(q.evidence.Relay.Since) {
			made, last = made+1, k.sent
		}
	}
	if trials := q.evidence.Line.Trials; len(trials) > 0 && trials[len(trials)-1].Sent.Equal(last) {
		made -= freeTrials // The line and the gateway are well again.
	}
	if made < freeTrials {
		return at
	}
	rest := min(time.Duration(made-freeTrials)*controlEvery, paths.LongStall)
	return machine.Latest(at, last.Add(rest+m.step.Line.Slack))
}
