package state

import (
	"testing"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

// complain has a founding client offer a voucher, and reports whether it was spent.
func (x *table) complain(client int, certain bool, tried ...record.Key) (spent bool) {
	e := x.claim(client)
	e.Claim.Complaint = &message.Complaint{Time: x.time, Tried: tried, Certain: certain}
	e.Claim.Sign(x.network.ID(), seedOf("newcomer", client).Signer(), new(seedOf("client", client).Signer()))
	x.apply(e)
	_, spent = x.HomeOf(e.Claim.Identity)
	return spent
}

// housemate returns another founding client of client 0's home.
func (x *table) housemate() int {
	for i, home := range x.genesis.Homes {
		if i > 0 && home == x.genesis.Homes[0] {
			return i
		}
	}
	x.t.Fatal("client 0 lives alone")
	return 0
}

func TestAComplaintSpendsAVoucherOnlyOnEvidence(t *testing.T) {
	x := newTable(t)
	relay := x.genesis.Relays[x.genesis.Homes[0]]
	if x.complain(0, true) {
		t.Fatal("spent, though the home's relay was not tried")
	}
	if x.complain(0, false, relay) {
		t.Fatal("spent on one client's doubt")
	}
	if !x.complain(0, true, relay) {
		t.Fatal("a blocked client was not moved")
	}
	if !x.complain(x.housemate(), false, relay) {
		t.Fatal("the next member had to prove the block again")
	}
}

// A hostile member can submit a claim at any moment, and without asking the portal.
func TestAComplaintOfADeadRelayCannotBeTurnedOnItsSuccessor(t *testing.T) {
	x := newTable(t)
	relay := x.genesis.Relays[x.genesis.Homes[0]]
	x.apply(x.report(0, x.time, message.Event{Change: message.Gone, Relay: relay}))
	for range 2 { // once to bring the successor, and once more after that
		if x.complain(0, true, relay) {
			t.Fatal("the voucher was spent")
		}
	}
	id, _ := x.seating.HomeOf(keyOf("client", 0))
	if home, _ := x.seating.Home(id); home.Suspected || len(home.Held) != 2 {
		t.Errorf("the home is %+v", home)
	}
}

// A hostile member can submit an offer that the others would not.
func TestADepartureSaysNothingOfTheSuccessor(t *testing.T) {
	x := newTableOf(t, 200)
	relay := x.genesis.Relays[x.genesis.Homes[0]]
	if !x.complain(0, true, relay) {
		t.Fatal("a blocked client was not moved")
	}
	x.apply(x.report(0, x.time, message.Event{Change: message.Gone, Relay: relay, Asked: true}))
	id, _ := x.seating.HomeOf(keyOf("client", x.housemate()))
	home, _ := x.seating.Home(id)
	if len(home.Held) != 2 {
		t.Fatalf("the home is %+v", home)
	}
	if x.complain(x.housemate(), false, relay, home.Held[1].Key) {
		t.Error("spent on one client's doubt of a relay that nobody has left")
	}
}
