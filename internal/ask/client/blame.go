package client

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/timing"
)

// blame says what is lacking to show that the relay fails this client, though it serves its portal and the line works.
func (e Evidence) blame() Verdict {
	uncounted := min(e.Now.Time.Sub(e.Word.At), timing.AskEvery) // A question is being held.
	borne := max(e.Unserved.Poorly+uncounted, e.Now.Time.Sub(e.Relay.Since))
	switch {
	case e.Fact.State() != fact.Serving && !e.factIsComing() && !e.Word.Forgotten: // No portal will speak of a forgotten home.
		return Verdict{Lacks: AVouchedPort}
	case e.turnedAway():
		return e.byRefusals(borne)
	case e.proofStands():
		return e.vouchedFor(e.Proof)
	case e.Relay.Frozen && borne < timing.Frozen: // It carries something, and a handshake can freeze too.
		return Verdict{Lacks: Patience}
	case e.Thinned && e.Unserved.AtAll < timing.Frozen:
		return Verdict{Lacks: Patience}
	case e.silent():
		return e.byTrials()
	}
	return e.bySteadyLine()
}

// byRefusals is the rule for a relay that says it has no room.
func (e Evidence) byRefusals(borne time.Duration) Verdict {
	switch {
	case e.Word.Forgotten && e.Unserved.Poorly >= e.timeToReturn():
		return Verdict{}
	case borne >= timing.Frozen && slices.ContainsFunc(e.Relay.Attempts, e.hidden):
		return Verdict{}
	}
	return Verdict{Lacks: Patience}
}

// byTrials is the rule for a relay that has answered no dial, as in a block. A trial is a few dials that leave together
// with a control. If only the control is answered, and promptly, then the line worked at that moment, whatever it did between.
//
// Enough trials must fail within the portal's run, and the last must follow the fault's time to pass. The portal
// must have heard the relay after one that came a little before that, so that its word is in by the end.
func (e Evidence) byTrials() Verdict {
	t := e.tally()
	switch {
	case t.missing > 0, t.vouched.IsZero(), t.last.Before(t.passed):
		return Verdict{Lacks: Trials, At: e.nextTrial(t), Dials: e.dialsFor(trialWeight), Need: e.factNeeded(t)}
	case e.Now.Time.Before(t.tried.Add(t.wait)):
		return Verdict{Lacks: Failures, At: t.tried.Add(t.wait), Need: e.factNeeded(t)}
	case !e.Starved.end().Before(t.last) && e.Line.Checked.Before(t.tried.Add(t.wait)): // An answer may lie unread, until a later one has been read.
		return Verdict{Lacks: SteadyLine, Need: e.factNeeded(t)}
	case !e.covers(t.vouched.Add(e.roundTrip() / 2)):
		return Verdict{Lacks: AFreshFact, Need: e.factNeeded(t)}
	}
	return Verdict{}
}
