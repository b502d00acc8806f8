package state

import (
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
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
func TestAHostileMemberCannotSpendAMove(t *testing.T) {
	x := newTable(t)
	if x.consent(0, 1); x.move(0) {
		t.Fatal("the voucher was spent with one member's consent")
	}
	if x.consent(0, 2); !x.move(0) {
		t.Error("it was not spent with that of two")
	}
}

// invitedMove pays with one newcomer's voucher for a friend's move, in which giver signs as that voucher's key.
func (x *table) invitedMove(voucher int, giver, from record.Seed) Entry {
	e, friend := x.homeRequest(voucher), seedOf("friend", voucher).Signer()
	e.HomeRequest.SetLeaving(message.Leaving{Time: x.time})
	e.HomeRequest.SetGift(x.network.ID(), giver.Signer(), friend.Key())
	e.HomeRequest.Sign(x.network.ID(), friend, new(from.Signer()))
	return e
}

// A newcomer's home is still open, so it would be given to another newcomer.
func TestAnInvitationDoesNotBuyTheHomeThatIsLeft(t *testing.T) {
	x := newTableOf(t, 0)
	x.apply(x.homeRequest(0))
	left, _ := x.HomeOf(keyOf("newcomer", 0))
	e := x.invitedMove(1, seedOf("newcomer", 1), seedOf("newcomer", 0))
	if x.apply(e); x.seating.Spent(keyOf("newcomer", 1)) {
		t.Fatal("the invitation was spent without members' consent")
	}
	x.consent(1, 1, 2)
	x.apply(e)
	if home, ok := x.HomeOf(keyOf("friend", 1)); !ok || home == left {
		t.Fatalf("it left home %d for %d", left.ID, home.ID)
	}

	// The inviter can neither learn that home nor buy another, for itself or for a second friend.
	again := x.invitedMove(1, seedOf("newcomer", 1), seedOf("newcomer", 0))
	again.HomeRequest.Extension = ""
	again.HomeRequest.SetLeaving(message.Leaving{Time: x.time})
	again.HomeRequest.SetGift(x.network.ID(), seedOf("newcomer", 1).Signer(), keyOf("friend", 2))
	again.HomeRequest.Sign(x.network.ID(), seedOf("friend", 2).Signer(), new(seedOf("friend", 1).Signer()))
	x.apply(x.homeRequest(1), again)
	for _, key := range []record.Key{keyOf("newcomer", 1), keyOf("friend", 2)} {
		if _, ok := x.HomeOf(key); ok {
			t.Error("the invitation was spent twice")
		}
	}
}

func TestAGiftNeedsItsVouchersKey(t *testing.T) {
	x := newTableOf(t, 20)
	stolen := x.invitedMove(0, seedOf("newcomer", 0), seedOf("client", 0))
	stolen.HomeRequest.Sign(x.network.ID(), seedOf("thief", 0).Signer(), new(seedOf("client", 1).Signer()))
	for name, e := range map[string]Entry{"forged": x.invitedMove(0, seedOf("thief", 0), seedOf("client", 0)), "stolen": stolen} {
		if Verify(x.network, wire.Marshal(&e)) == nil {
			t.Errorf("a %s gift verifies", name)
		}
	}
}
