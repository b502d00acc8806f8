package state

import (
	"testing"

	"example.com/hopscotch/internal/knownbug"
)

func TestOneMemberCannotHoldUpAChangeOfMembers(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 1432, "has not passed")
	x := openCouncil(t, 4)
	if x.run(approving(x.rosterOf(1, 2, 3, 4, 5)), 1, 2, 3, 5); x.network.Roster().Version == 0 {
		t.Error("the amendment has not passed without member 4's pledge")
	}
}
