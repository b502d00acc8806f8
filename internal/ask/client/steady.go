package client

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/paths"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

// bySteadyLine is the rule for a relay that answers a little. Its failures take several flights each, so controls must follow one another throughout.
func (e Evidence) bySteadyLine() Verdict {
	failures, needed := e.failures(), e.Line.failuresNeeded()
	switch {
	case e.Relay.Frozen && e.Line.lossy():
		return Verdict{Lacks: SteadyLine}
	case len(failures) == 0 && e.Fact.Carrying().After(e.Fact.Heard()) && slices.ContainsFunc(e.Relay.Attempts, pastTheRelay):
		return Verdict{Lacks: AVouchedPort, Need: machine.Latest(e.Word.At.Add(factLead), e.when(e.Fact.Carrying()))} // The portal is busy, and dials would add to that.
	case e.Now.Time.Before(e.passedBy()): // The search's own dials will do until then.
		return Verdict{Lacks: Failures, At: e.passedBy()}
	case len(failures) == 0:
		return Verdict{Lacks: Failures, Dials: e.dialsFor(needed)}
	}

	// The last failure that is needed makes too many for chance. It is too long after the first
	// for one blip to hide from the portal, and too late for a passing fault that the portal cannot see.
	first, weight := failures[0].Began, 0
	if e.Line.Setbacks == 0 && !e.Relay.Dialled.IsZero() { // The earlier dials prove nothing, but that blip would have to explain them too.
		first = machine.Earliest(first, e.Relay.Dialled)
	}
	apart := machine.Latest(first.Add(e.Fact.Gap()+1), e.passedBy())
	last := slices.IndexFunc(failures, func(f failure) bool {
		weight += f.weight
		return weight >= needed && !f.Began.Before(apart)
	})
	switch {
	case last < 0 && e.Now.Time.Before(apart):
		return Verdict{Lacks: Failures, Dials: e.dialsFor(needed - lastRound - weight), At: apart}
	case last < 0:
		return Verdict{Lacks: Failures, Dials: e.dialsFor(max(needed-weight, lastRound))}
	}

	f, steadyFor := failures[last], e.steadyFor(failures)
	steadyUntil := machine.Latest(machine.Latest(e.Line.Since, e.Relay.Since, e.Relay.Gained).Add(steadyFor), e.answeredBy(failures[:last+1]))
	v := Verdict{}
	if steadyFor > 0 {
		v = e.retry(steadyUntil.Add(-f.overdue.Sub(f.Began) - e.Line.RTT))
	}
	switch {
	case v.Lacks != Nothing:
	case e.Now.Time.Before(f.overdue):
		v = Verdict{Lacks: Failures, At: f.overdue}
	case e.Line.Prompt < e.Line.promptNeeded(), e.Line.Until.Before(f.overdue.Add(-e.Line.RTT / 2)), e.Line.Until.Before(steadyUntil):
		v = Verdict{Lacks: SteadyLine, At: machine.Latest(f.overdue, steadyUntil)}
	default:
		return e.vouchedFor(Proof{
			relay: e.Word.Relay, first: failures[0].Began, last: f.Began, arrived: f.arrived, gap: e.Fact.Gap(), gained: e.Relay.Gained,
			pastRelay: slices.ContainsFunc(failures[:last+1], func(f failure) bool { return pastTheRelay(f.Attempt) }),
		})
	}
	if !e.covers(f.arrived) {
		v.Need = f.arrived
	}
	return v
}

// steadyFor returns how long the line must have been steady for some failures to count.
func (e Evidence) steadyFor(failures []failure) (d time.Duration) {
	if slices.ContainsFunc(failures, func(f failure) bool { return f.How != paths.Silent }) {
		d = paths.LongStall
	}
	if e.Relay.Frozen {
		d = timing.Steady
	}
	if e.Relay.OverUDP && !e.Relay.Gained.IsZero() {
		d += paths.LongStall / 2 // At its cap on rate it takes several turns over each stage.
	}
	if !e.Relay.Gained.IsZero() {
		d += 2 * e.Relay.Lag // On tls it takes two flights to get further.
	}
	return d
}

// A Proof is failures on a steady line that lack only the portal's word. It stands whatever the line does
// while that is on its way, and so it does if a relay whose connections keep stalling gives one more handshake.
type Proof struct {
	relay       record.Key
	first, last time.Time     // when those failures began
	arrived     time.Time     // the last, at the relay
	pastRelay   bool          // see pastTheRelay
	gap         time.Duration // the portal's, which they allow for
	gained      time.Time     // see paths.Record
}

// proofStands reports whether nothing that has been heard since explains the failures.
func (e Evidence) proofStands() bool {
	p, since := e.Proof, e.Fact.Since()
	if p.pastRelay {
		since = e.Fact.Carrying()
	}
	sameFault := p.relay == e.Word.Relay && p.gained.Equal(e.Relay.Gained) && e.Now.Time.Sub(p.first) <= timing.EvidenceLife
	return sameFault && e.Fact.Gap() <= p.gap && e.inRun(p.first, since) && !p.last.Before(e.passedBy())
}

func (e Evidence) vouchedFor(p Proof) Verdict {
	if e.covers(p.arrived) {
		return Verdict{}
	}
	return Verdict{Lacks: AFreshFact, Need: p.arrived, Proof: p}
}

// answeredBy returns when the first dial that may be waiting at the relay would be through, if the relay stood still for every gap
// in its portal's run. A portal that is near can fit a whole handshake between two stalls, where each flight of a client's waits out one.
func (e Evidence) answeredBy(failures []failure) time.Time {
	for _, f := range failures {
		if f.Ended.IsZero() && f.How != paths.Silent {
			return f.Began.Add(flights * e.Fact.Gap())
		}
	}
	return time.Time{}
}

// A failure is an attempt that counts against the relay, once it is overdue.
type failure struct {
	paths.Attempt
	arrived time.Time // by when it had got to the relay, if no packet was lost
	overdue time.Time
	weight  int // about how many packets must have been lost, if that is why it failed
}

// failures returns the attempts that began on a steady line, and after a good handshake of the portal's.
func (e Evidence) failures() (list []failure) {
	for _, a := range e.Relay.Attempts {
		since := e.Fact.Since()
		if pastTheRelay(a) {
			since = machine.Latest(since, e.Fact.Carrying())
		}
		switch {
		case e.Line.Since.IsZero(), a.Began.Before(e.Line.Since), e.Now.Time.Sub(a.Began) > timing.EvidenceLife:
		case !counts(a), a.Tried == machine.Never, a.Began.Before(e.unfitUntil()):
		case a.How.Stalled() && a.Ended.Sub(a.Began) < e.blipStall():
		case !e.inRun(a.Began, since):
		default:
			list = append(list, e.weigh(a))
		}
	}
	return list
}

func (e Evidence) weigh(a paths.Attempt) failure {
	rtt, tried := e.roundTrip(), machine.Latest(a.Began, a.Tried)
	switch {
	case a.How.Stalled():
		return failure{a, a.Began.Add(rtt), a.Ended, 3}
	case !a.Ended.IsZero():
		return failure{a, a.Ended, a.Ended, 2}
	case a.How == paths.Silent:
		return failure{a, a.Began.Add(rtt / 2), tried.Add(rtt + rtt/16), 1}
	default:
		return failure{a, a.Began.Add(2 * rtt), tried.Add(e.dialTime()), e.dialWeight()}
	}
}

// blipStall is the longest stall that a blip between the portal's handshakes would explain. A lost packet is repeated ever more slowly.
func (e Evidence) blipStall() time.Duration { return max(2*e.Fact.Gap()-timing.Beat, 0) }
