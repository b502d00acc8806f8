package client

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/paths"
	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/timing"
)

// A Word is what enough members to include an honest one have said of the home.
type Word struct {
	message.Summary
	At        time.Time // zero if they have said nothing
	First     time.Time // when they first named this relay, and so had its portal watch it
	Sealed    bool      // its registration does not open
	Forgotten bool      // they know no such identity
}

// Evidence is all that the decision to pay rests on.
type Evidence struct {
	Now      machine.Now
	Word     Word
	Fact     fact.Fact    // the newest from the relay's portal
	Line     Line         // the client's own
	Relay    paths.Record // the client's attempts
	Unserved saved.Unserved
	Trickles bool      // for timing.DoubtBound the relay has carried far less than the line does
	Excused  time.Time // until then the line was not known to work, or the relay's portal saw a fault too
	Starved  Lapses    // in which the client was short of processors, and so read answers late
	Dropped  Lapses    // in which its machine may have lost what went to the relay or came from it
	Blamed   bool      // an earlier verdict found it blocked, and the client has been waiting to pay
	HeldUp   time.Time // when a move last failed, or a puzzle ended
	Indirect bool      // dials wait for a resolver or a gateway before they leave
	Thinned  bool      // the last visit was on a line that passes few datagrams, and this one is too young for a connection to serve there
	Proof    Proof     // of the last verdict
}

// A Lack is what keeps evidence from being enough.
type Lack int

const (
	Nothing      Lack = iota // it is enough: pay
	AWord                    // the council has not answered lately
	ASuccessor               // one is due
	AnyPortal                // none is heard
	AVouchedPort             // the portal does not say that the relay serves
	Patience                 // the relay serves a little, or says that it will
	SteadyLine               // controls must show that the fault is not the line's
	Trials                   // more must fail: see Evidence.byTrials
	Failures                 // more attempts must fail, or those made must be given longer
	AFreshFact               // the portal must have been heard since they did
)

// gatherable reports whether the client can get what is lacking by its own work.
func (l Lack) gatherable() bool { return l >= SteadyLine }

// A Verdict is a decision to pay, or to wait.
type Verdict struct {
	Lacks  Lack
	Reason message.Reason // to pay, if nothing is lacking
	Dials  int            // how many more would help now, or in the next trial
	At     time.Time      // when the mere passing of time will change it, or the next trial is due
	Need   time.Time      // a fact would help if the portal had heard the relay after this; zero if none would
	Proof  Proof          // if only that fact is lacking
}

// Decide is the one place that decides to pay. docs/protocol.md, "The client decides", has the rule.
func Decide(e Evidence) Verdict {
	switch w := e.Word; {
	case w.At.IsZero() || e.Now.Time.Sub(w.At) > timing.EvidenceLife:
		return Verdict{Lacks: AWord}
	case w.Prospect == message.Due:
		return Verdict{Lacks: ASuccessor}
	case w.Prospect == message.Outage:
		return Verdict{Lacks: AnyPortal}
	case w.Prospect == message.NoneWillCome && e.Unserved.Poorly < e.timeToReturn():
		return Verdict{Lacks: Patience}
	case w.Prospect == message.NoneWillCome:
		return Verdict{Reason: message.ForVacancy}
	case w.Sealed:
		return Verdict{Reason: message.ForUnusable}
	case e.Trickles && !w.Forgotten:
		return Verdict{Reason: message.ForDoubt}
	}

	v, retried := e.blame(), e.retry(e.HeldUp)
	if e.Relay.Unusable { // That needs no word from the portal, but it may pass like any other fault.
		v = e.outlasted()
	}
	switch {
	case v.Lacks != Nothing && !e.doubtIsOver():
		return v
	case retried.Lacks != Nothing:
		return retried
	case e.Relay.Unusable:
		return Verdict{Reason: message.ForUnusable}
	case e.Word.Forgotten:
		return Verdict{Reason: message.ForVacancy}
	case e.turnedAway():
		return Verdict{Reason: message.ForRoom}
	case v.Lacks == Nothing, v.Lacks.gatherable() && e.Blamed:
		return Verdict{Reason: message.ForBlock}
	}
	return Verdict{Reason: message.ForDoubt}
}

// doubtIsOver reports whether doubt has reached its bound. A bad line lets scraps through, and no move would help it.
// So scraps begin the time again, unless the line is fair, or the relay says itself that it has no room.
func (e Evidence) doubtIsOver() bool {
	if len(e.Relay.Attempts) > 0 && e.Now.Time.Sub(e.Relay.Since) < line.Patience(e.Now.Line.RTT) {
		return false // The time may be from the wallet, or from another network.
	}
	soundLine := e.Line.Until.Sub(e.Line.Since) >= timing.Steady && 4*e.Line.Setbacks <= e.Line.Controls
	return e.Unserved.AtAll >= timing.DoubtBound || e.Unserved.Poorly >= timing.DoubtBound && (soundLine || e.turnedAway())
}

// timeToReturn is how long a relay that is out of service, but has just proved its key, is given to be seated again.
func (e Evidence) timeToReturn() time.Duration {
	switch attempts := e.Relay.Attempts; {
	case e.turnedAway():
		return 2 * timing.Settle
	case len(attempts) > 0 && pastTheRelay(attempts[len(attempts)-1]):
		return timing.GiveUp + 2*timing.Settle // Its portal may have misjudged it, and be too slow to say so.
	}
	return 0
}

// retry says what is lacking to show that the relay has failed once more since some time, by which it may have come back.
func (e Evidence) retry(since time.Time) Verdict {
	attempts := e.Relay.Attempts
	i := slices.IndexFunc(attempts, func(a paths.Attempt) bool { return !machine.Latest(a.Began, a.Ended).Before(since) })
	switch {
	case len(attempts) == 0 || i == 0:
		return Verdict{}
	case e.Now.Time.Before(since):
		return Verdict{Lacks: Failures, At: since}
	case i < 0:
		return Verdict{Lacks: Failures, Dials: 1}
	}
	a := attempts[i]
	if a.Tried == machine.Never && e.doubtIsOver() { // It may never leave.
		a.Tried = a.Began.Add(timing.Settle)
	}
	if overdue := e.weigh(a).overdue; e.Now.Time.Before(overdue) {
		return Verdict{Lacks: Failures, At: overdue}
	}
	return Verdict{}
}
