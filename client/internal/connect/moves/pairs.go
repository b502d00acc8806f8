package moves

import (
	"slices"
	"time"

	"example.com/hopscotch/client/internal/connect/paths"
	"example.com/hopscotch/internal/proto/timing"
)

// A line that loses packets is seldom steady for long. So there dials leave together with a control. Whatever
// the line is doing at that moment, it is likelier to pass one of them than only the control, and one that it passes ends the matter.

const (
	dialsInPair = 3
	// Pairs are pairEvery apart, so that no two share one burst of losses.
	pairEvery = time.Second
	// Chance favours the control in one pair of four at most, even if no dial were repeated.
	pairsNeeded = 5
	// If so many have proved nothing, more would only add to an overload.
	mostPairs = 30
)

// mute reports whether every dial of this search has left the machine, and had no answer.
func (e Evidence) mute() bool {
	r := e.Relay
	excusable := func(a paths.Attempt) bool { return a.How.Explained() }
	if len(r.Attempts) == 0 || r.Mute.IsZero() || slices.ContainsFunc(r.Attempts, excusable) {
		return false
	}
	last := r.Attempts[len(r.Attempts)-1]
	return last.How == paths.Silent || last.How == paths.Unproven && !last.Guessed
}

// pair sends dials beside the control that has just left.
func (m *Machine) pair() {
	c, q := &m.controls, m.inquiry
	if q.pairs < mostPairs && q.evidence.Line.Setbacks > 0 && q.evidence.mute() && m.paths.Adrift() && m.outlook() != paths.Awaited && m.step.Past(c.paired.Add(pairEvery)) {
		c.open.paired, c.paired, q.pairs = true, m.step.Time, q.pairs+1
		m.paths.Accompany(m.accused(), dialsInPair)
	}
}

// losesEveryPair reports whether enough pairs have gone against the relay, while it answered its portal.
func (e Evidence) losesEveryPair() bool {
	wait := e.roundTrip() + time.Second // by when a lost packet has been sent again, and answered
	pairs := slices.DeleteFunc(slices.Clone(e.Line.Paired), func(sent time.Time) bool {
		age := e.Now.Time.Sub(sent)
		return age < wait || age > timing.EvidenceLife || sent.Before(e.Relay.Mute) || !e.Fact.Covers(e.Now.SpanAt(sent), e.Now.SpanAt(sent.Add(e.roundTrip()/2)))
	})
	n := len(pairs)
	return n >= pairsNeeded && e.mute() && pairs[n-1].Sub(pairs[0]) > e.Fact.Gap() && !pairs[n-1].Before(e.passedBy())
}
