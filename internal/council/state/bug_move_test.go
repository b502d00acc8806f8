package state

import (
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

// move puts a founding client's request to move in the ledger.
func (x *table) move(client int) (spent bool) {
	e := x.homeRequest(client)
	e.HomeRequest.Sign(x.network.ID(), seedOf("newcomer", client).Signer(), new(seedOf("client", client).Signer()))
	x.apply(e)
	_, spent = x.HomeOf(e.HomeRequest.Identity)
	return spent
}

// The honest members have put the move off, or never saw it. A hostile one submits it all the same.
func TestBugAHostileMemberSpendsAMove(t *testing.T) {
	x := newTable(t)
	if x.consent(0, 1); x.move(0) {
		t.Fatal("the voucher was spent with one member's consent")
	}
	if x.consent(0, 2); !x.move(0) {
		t.Error("it was not spent with that of two")
	}
}

// Members that know only those rules must compute the same state.
func TestUnderTheSecondRulesTheStateAsksNoConsentOfAMove(t *testing.T) {
	if !newTableUnder(t, 20, record.SecondRules).move(0) {
		t.Error("the voucher was not spent")
	}
}
