package fact

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/wire"
)

func at(s int64) time.Time { return time.Unix(s, 0) }

var serving = Claim{Relay: record.Key{1}, State: Serving, Said: at(30), Since: at(10), Carrying: at(20), Heard: at(30), Gap: time.Second}

func TestOnlyTheRelaysOwnOperatorCanStateAFact(t *testing.T) {
	n := recordtest.New(recordtest.Roster(4, at(0))).Network
	operator := n.Roster().Portals[0].Operator
	signed := serving.Sign(n.ID(), recordtest.Seed("portal").Signer())
	verifies := func(s Signed, relay, operator record.Key) bool {
		f, err := s.Verify(n, relay, operator)
		return err == nil || f.State() != Unsure
	}
	switch {
	case !verifies(signed, serving.Relay, operator):
		t.Error("a genuine fact is refused")
	case verifies(signed, record.Key{2}, operator):
		t.Error("it counts for another relay")
	case verifies(signed, serving.Relay, record.Key{2}):
		t.Error("a portal can speak for another operator's relay")
	case verifies(serving.Sign(n.ID(), recordtest.Seed("stranger").Signer()), serving.Relay, record.Key{}):
		t.Error("a portal that is not listed is believed")
	}
	raw := wire.Marshal(&signed)
	for i := range raw {
		altered, forged := slices.Clone(raw), Signed{}
		if altered[i] ^= 1; wire.Unmarshal(altered, &forged) == nil && verifies(forged, forged.Claim.Relay, operator) {
			t.Errorf("byte %d can be altered", i)
		}
	}
}

func TestAFactCoversOnlyWhatSurelyFellWithinItsRun(t *testing.T) {
	for name, c := range map[string]struct {
		attempt       timebound.Span
		dial, service bool
	}{
		"well within":               {timebound.Span{Earliest: at(21), Latest: at(22)}, true, true},
		"while the portal was slow": {timebound.Span{Earliest: at(11), Latest: at(22)}, true, false},
		"perhaps before":            {attempt: timebound.Span{Earliest: at(9), Latest: at(22)}},
		"perhaps after":             {attempt: timebound.Span{Earliest: at(21), Latest: at(30)}},
		"at an unknown time":        {},
	} {
		f := Fact{serving}
		if f.Covers(c.attempt, c.attempt) != c.dial || f.CoversService(c.attempt, c.attempt) != c.service {
			t.Errorf("an attempt %s is misjudged", name)
		}
		if f.claim.State = Unsure; f.Covers(c.attempt, c.attempt) {
			t.Errorf("a portal that is unsure covers an attempt %s", name)
		}
	}
}
