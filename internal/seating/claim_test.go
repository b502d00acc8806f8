package seating

import (
	"bytes"
	"testing"
)

func TestAClaimKeepsOneVoucherForOneKey(t *testing.T) {
	n := found(t, 100, 1000)
	voucher, spent, friend, thief := key('v', 1), key('v', 2), key('f', 1), key('t', 1)
	n.Redeem(Redemption{Identity: key('f', 2), Given: &spent})
	n.Claim(voucher, friend, 1)
	n.Claim(voucher, thief, 1)
	n.Claim(spent, friend, 1)
	twin, err := Restore(n.set, n.Snapshot())
	n.must(err)
	for _, s := range []*State{n.State, twin} {
		for i, c := range []struct {
			Redemption
			buys bool
		}{
			{Redemption{Identity: thief, Given: &voucher}, false},
			{Redemption{Identity: voucher}, false},
			{Redemption{Identity: friend, Given: &spent}, false},
			{Redemption{Identity: friend, Given: &voucher}, true},
			{Redemption{Identity: thief, Given: &voucher}, false},
		} {
			if home, _ := s.Redeem(c.Redemption); (home != 0) != c.buys {
				t.Errorf("redemption %d got home %d", i, home)
			}
		}
	}
	n.must(n.audit())
}

// In particular the voucher counts for its rung once.
func TestAClaimLeavesNoTraceOnceItIsRedeemed(t *testing.T) {
	claimed, plain := found(t, 100, 1000), found(t, 100, 1000)
	for i := range 200 {
		voucher, friend := key('v', i), key('f', i)
		claimed.Claim(voucher, friend, 1)
		for _, n := range []*network{claimed, plain} {
			n.Redeem(Redemption{Identity: friend, Given: &voucher})
		}
	}
	if !bytes.Equal(claimed.Snapshot(), plain.Snapshot()) {
		t.Error("the states differ")
	}
}
