package client

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/paths"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/timing"
)

// This file has the terms that the rules in decide.go and blame.go share.

// silent reports whether the relay has been dialled, and no dial has got anywhere or failed for a known cause.
func (e Evidence) silent() bool {
	r := e.Relay
	explained := func(a paths.Attempt) bool { return a.How.Explained() && !a.Ended.IsZero() }
	return len(r.Attempts) > 0 && !r.Dialled.IsZero() && r.Gained.IsZero() && !slices.ContainsFunc(r.Attempts, explained)
}

// unfitUntil returns when the client last had a shortage of either kind.
func (e Evidence) unfitUntil() time.Time { return machine.Latest(e.Starved.end(), e.Dropped.end()) }

// counts reports whether an attempt had its chance of reaching the relay.
func counts(a paths.Attempt) bool { return !a.How.Explained() && (!a.Guessed || a.How == paths.Silent) }

// factIsComing reports whether the portal has only just been asked. The client gathers its own evidence meanwhile, and the fact then shows how much of that counts.
func (e Evidence) factIsComing() bool {
	return e.Fact.Said().IsZero() && e.silent() && e.Now.Time.Before(e.Word.First.Add(timing.AskEvery+2*e.Now.Line.RTT))
}

// runBegan returns when the portal's run of good handshakes had surely begun, or is likely to have.
func (e Evidence) runBegan() time.Time {
	if e.Fact.State() != fact.Serving || !e.Now.Clock.Known() {
		return e.Word.First.Add(timing.Beat)
	}
	return e.when(e.Fact.Since())
}

// when returns the moment by which the network's time will surely have reached a date.
func (e Evidence) when(date time.Time) time.Time {
	if !e.Now.Clock.Known() {
		return e.Now.Time
	}
	return e.Now.Time.Add(date.Sub(e.Now.Clock.Earliest) + time.Millisecond)
}

// inRun reports whether an attempt began after a date in the portal's run. Without a fact that is a guess, which [Evidence.covers] does not accept.
func (e Evidence) inRun(began, since time.Time) bool {
	switch {
	case e.Word.Forgotten:
		return true
	case e.Fact.State() != fact.Serving:
		return !began.Before(e.runBegan())
	}
	return e.Now.SpanAt(began).Past(since)
}

// covers reports whether the portal has heard the relay since an attempt arrived there.
func (e Evidence) covers(arrived time.Time) bool {
	return e.Word.Forgotten || e.Fact.State() == fact.Serving && e.Now.SpanAt(arrived).Before(e.Fact.Heard())
}

// seemsBlocked reports whether the relay has served its portal since it failed the client. No successor is then on its way.
func (e Evidence) seemsBlocked() bool {
	lost := e.Now.SpanAt(e.Relay.Lost.Add(e.roundTrip()))
	return e.Fact.State() == fact.Serving && lost.Known() && e.Fact.Heard().After(lost.Latest)
}

func (e Evidence) roundTrip() time.Duration {
	return e.Relay.Saved.RoundTrip(max(e.Line.RTT, e.Now.Line.RTT))
}

// answerTime is how long a dial's first answer may take. The path may have become slower since it was measured.
func (e Evidence) answerTime() time.Duration {
	return 2*e.roundTrip() + paths.PortalLeg + 2*e.Relay.Lag
}

// dialTime is how long a whole dial may take. A disguise as TLS takes two round trips of its own.
func (e Evidence) dialTime() time.Duration {
	if kind := kinds.Kind(e.Relay.Saved.Contact.Carrier); kind == kinds.TLS || kind == kinds.Web {
		return e.answerTime() + 2*e.roundTrip()
	}
	return e.answerTime()
}

// pastTheRelay reports whether an attempt failed where a slow or full portal could be why.
func pastTheRelay(a paths.Attempt) bool { return a.How >= paths.Swallowed }

// turnedAway reports whether the relay has lately had no room, and has not been silent for long since.
func (e Evidence) turnedAway() bool {
	next := e.Now.Time
	for _, a := range slices.Backward(e.Relay.Attempts) {
		if a.How == paths.TurnedAway {
			return e.Now.Time.Sub(a.Ended) < timing.Steady || e.Now.Time.Sub(next) < paths.LongStall
		}
		next = e.weigh(a).overdue
	}
	return false
}

// hidden reports whether an attempt was turned away, unknown to the portal. A sound relay tells it at once.
func (e Evidence) hidden(a paths.Attempt) bool {
	return a.How == paths.TurnedAway && e.Fact.CoversService(e.Now.SpanAt(a.Began.Add(-timing.Settle)), e.Now.SpanAt(a.Ended.Add(timing.Settle)))
}

// dialWeight is the weight of a dial that is still open. One over udp repeats its packets by itself.
func (e Evidence) dialWeight() int {
	if e.Relay.OverUDP {
		return 2
	}
	return 1
}

// dialsFor returns how many dials to make at once, towards some weight.
func (e Evidence) dialsFor(weight int) int {
	const mostAtOnce = 6
	return (min(max(weight, 0), mostAtOnce) + e.dialWeight() - 1) / e.dialWeight()
}

// Chance must fail every dial and spare every control. A line that has lately lost or delayed controls is
// known to be bad, so it must do so for longer. Journal 910 has the rates of mistakes that these give.
func (l Line) failuresNeeded() int { return leastFailures + 2*l.margin() }
func (l Line) promptNeeded() int   { return 4 + 2*l.margin() }

// margin is for the controls that were late. Among many that were prompt they show a fair line, on which a slow client could never gather more in time.
func (l Line) margin() int {
	if l.Prompt >= 8*l.Setbacks {
		return min(l.Setbacks, 1)
	}
	return min(l.Setbacks, 3)
}

// lossy reports whether the line delays so many controls that it would cut connections short by itself.
// A long series shows the rate well, and so needs no margin.
func (l Line) lossy() bool {
	return l.Prompt < 8*l.Setbacks && 8*l.Rate > 1
}
