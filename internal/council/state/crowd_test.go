package state

import (
	"testing"

	"example.com/hopscotch/internal/proto/wire"
)

func counting(people People) func(*MemberReport) {
	return func(t *MemberReport) { t.CutOff = &people }
}

// TestBlocksOfRevision4AreReplayedAlike has what such counts did.
func TestACountOfACrowdPreparesNoHome(t *testing.T) {
	x := newTable(t)
	homes := x.seating.Counts().Homes
	if x.say(counting(1_000_000), 1, 2, 3, 4); x.seating.Counts().Homes != homes {
		t.Error("homes were prepared")
	}
}

func TestAMembersCountIsSigned(t *testing.T) {
	x := newTable(t)
	for name, c := range map[string]struct{ signed, sent *People }{
		"added": {nil, new(People(1))}, "changed": {new(People(1)), new(People(2))}, "removed": {new(People(1)), nil},
	} {
		e := x.memberReport(1, func(t *MemberReport) { t.CutOff = c.signed })
		e.MemberReport.CutOff = c.sent
		if Verify(x.network, wire.Marshal(&e)) == nil {
			t.Errorf("a count can be %s", name)
		}
	}
}
