package state

import (
	"bytes"
	"strings"
	"testing"
	"time"
)

// The hashes are what commit ec0de8b0 gives with walk_test.go copied into it. Make them so again if the walk changes.
func TestTheEarlierRulesAreThoseOfTheLastRelease(t *testing.T) {
	t.Parallel()
	origin := walkOrigin(t)
	for seed, want := range map[uint64]string{0: "cf7b864f6b17bb67", 1: "4c6147d0f723da5e"} {
		if got := newWalk(origin, seed).trace(150).String(); !strings.HasPrefix(got, want) {
			t.Errorf("walk %d ends in %s", seed, got)
		}
	}
}

func (x *table) upgraded(r *MemberReport) { r.Silent = new(x.WithUpgradeMark(nil)) }

func TestTheRulesChangeOnlyOnceThatStopsNobody(t *testing.T) {
	x := newCouncil(t, 4)
	x.say(x.upgraded, 1, 2, 3)
	away, downgraded := x.copied(), x.copied()
	x.time = x.time.Add(2 * absentAfter)
	if x.together(nil, 1, 2, 3, 4); !x.seating.Earlier() || len(x.NotUpgraded()) != 1 {
		t.Error("a member that takes part was left behind")
	}
	before := x.Census()
	if x.say(x.upgraded, 4); x.copied().seating.Earlier() || bytes.Equal(before, x.Census()) {
		t.Error("the rules have not changed, or an earlier program would not notice")
	}

	downgraded.say(func(r *MemberReport) { r.Silent = new(Portals) }, 1)
	if downgraded.say(downgraded.upgraded, 4); !downgraded.seating.Earlier() {
		t.Error("a member that went back was left behind")
	}
	if away.reach(away.time.Add(absentAfter + time.Second)); away.seating.Earlier() {
		t.Error("a member that is down holds up the others")
	}
}
