package state

import (
	"testing"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/record"
)

func TestAPastCouncilSignsNoVoucher(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 5523, "is still good")
	x := openCouncil(t, 1)
	x.changeTo(1, 2)
	x.passEpochs(x.network.Params().Ahead+3, 1, 2)
	v := x.network.Roster().Voucher(keyOf("thief", 0), 1, 1)
	v.Signatures = []record.Vote{{Member: 1, Signature: seedOf("member", 1).Signer().Sign(v.Statement(x.network.ID()))}}
	if x.network.Certified(v.Epoch, v.Statement(x.network.ID()), v.Signatures) && !x.Expired(&v) {
		t.Error("a voucher that the founder's old disk has just signed is still good")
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
