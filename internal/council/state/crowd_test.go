package state

import (
	"bytes"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

func counting(people People) func(*MemberReport) {
	return func(t *MemberReport) { t.CutOff = &people }
}

func TestACountOfACrowdPreparesNoHome(t *testing.T) {
	x := newTable(t)
	homes := x.seating.Counts().Homes
	if x.say(counting(1_000_000), 1, 2, 3, 4); x.seating.Counts().Homes != homes {
		t.Error("homes were prepared")
	}
}

// Those rules run until an upgrade ends.
func TestUnderRevision4HomesArePreparedOnlyForACrowdThatAnHonestMemberCounts(t *testing.T) {
	x := newTable(t)
	x.seating.Upgrade(seating.Revision4Rules)
	homes := x.seating.Counts().Homes
	prepared := func() int { return x.seating.Counts().Homes - homes }
	few := People(1)
	for x.seating.HomesFor(int(few)) == 0 {
		few++
	}
	if x.say(counting(1<<32-1), 4); prepared() != 0 {
		t.Fatal("one member's word was enough")
	}
	if x.say(counting(few), 1); prepared() != 1 {
		t.Fatalf("%d homes were prepared for a crowd that fills one", prepared())
	}
	loaded := &table{State: must(Load(x.network, x.saved())), t: t, time: x.time}
	for _, each := range []*table{x, loaded} {
		each.say(counting(few), 2)
	}
	if prepared() != 1 || !bytes.Equal(x.saved(), loaded.saved()) {
		t.Fatal("the same crowd was counted twice, or a snapshot forgot it")
	}

	// Member 1 stops with its count standing. The liar alone must not be able to raise the council's again and again.
	x.say(counting(0), 2, 4)
	x.time = x.time.Add(2 * time.Minute)
	x.say(nil, 2, 3, 4)
	if x.say(counting(1<<32-1), 4); prepared() != 0 {
		t.Errorf("%d homes are prepared, long after the crowd", prepared())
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
