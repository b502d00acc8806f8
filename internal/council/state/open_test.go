package state

import (
	"testing"

	"example.com/hopscotch/internal/knownbug"
)

func TestAPastCouncilCannotSignForThePresentOne(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 1413, "still gives the council's key")
	x := openCouncil(t, 1)
	disk := x.copied()
	if x.run(approving(x.rosterOf(1, 2)), 1, 2); len(x.network.Roster().Members) != 2 {
		t.Fatal("the council has not grown")
	}
	if home := []byte("a home"); signature(disk.Key(), home, 1) == signature(x.Key(), home, 1, 2) {
		t.Error("an old copy of the founder's disk still gives the council's key")
	}
}

func TestOneMemberCannotHoldUpAChangeOfMembers(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 1432, "has not passed")
	x := openCouncil(t, 4)
	if x.run(approving(x.rosterOf(1, 2, 3, 4, 5)), 1, 2, 3, 5); x.network.Roster().Version == 0 {
		t.Error("the amendment has not passed without member 4's pledge")
	}
}
