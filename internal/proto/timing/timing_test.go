package timing

import (
	"testing"
	"time"
)

func TestTheDurationsFitEachOther(t *testing.T) {
	for _, c := range []struct {
		promise         string
		shorter, longer time.Duration
	}{
		{"a run survives a portal that is several beats late", 4 * Beat, MaxGap},
		{"a steady run has room for failures that are over a gap apart", 2 * MaxGap, Steady},
		{"a relay can restart twice, and prove steady, before it is given up", 2*Settle + Steady, GiveUp},
		{"a watch outlasts a lost question", 2*AskEvery + PassOnEvery, WatchLife},
		{"a fact is kept until a client that lost an answer asks again", 2 * AskEvery, FactLife},
		{"a failure still counts when the fact that covers it arrives", Steady + FactLife, EvidenceLife},
		{"a relay that freezes is left within the minute", Frozen + Steady + 2*AskEvery, Minute},
		{"people are on the lifeline before anything is given up", LifelineAfter, RestartWait},
		{"two relays in a row that do not serve are replaced within the minute", 2 * (GiveUp + AskEvery), Minute},
		{"a portal that returns can give a relay up before the council does", Minute + GiveUp, SilenceBound},
		{"a silent portal's homes get successors, even at the second try, before anyone pays", SilenceBound + GiveUp + MoveLife, DoubtBound},
	} {
		if c.shorter >= c.longer {
			t.Errorf("%s: but %v is not under %v", c.promise, c.shorter, c.longer)
		}
	}
}
