package state

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/council/moves"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// moving returns a founding client's request to move.
func (x *table) moving(client int, relay record.Key, why message.Reason) Entry {
	e := x.homeRequest(client)
	e.HomeRequest.Move = &message.Move{Time: x.time, Relay: relay, Reason: why}
	e.HomeRequest.Sign(x.network.ID(), seedOf("newcomer", client).Signer(), new(seedOf("client", client).Signer()))
	return e
}

// spends puts a request in the ledger, as any one member can, and reports whether it bought a home.
func (x *table) spends(e Entry) bool {
	x.apply(e)
	return x.hasHome(e.HomeRequest.Identity)
}

func (x *table) firstRelay() record.Key { return x.genesis.Relays[x.genesis.Homes[0]] }

// The honest members have refused the move, or never saw it. A hostile one submits it all the same.
func TestAHostileMemberCannotSpendAMoveThatNoLongerHolds(t *testing.T) {
	gone := func(x *table) {
		x.apply(x.report(0, x.time, control.Event{Change: control.Gone, Relay: x.firstRelay()}))
	}
	for name, c := range map[string]struct {
		why       message.Reason
		meanwhile func(*table)
		spent     bool
	}{
		"nothing has changed (control)": {meanwhile: func(x *table) { x.reach(x.time.Add(timing.MoveLife)) }, spent: true},
		"it has expired":                {meanwhile: func(x *table) { x.reach(x.time.Add(timing.MoveLife + time.Second)) }},
		"a successor is due":            {meanwhile: gone},
		"a successor has come": {meanwhile: func(x *table) {
			gone(x)
			x.say(func(r *MemberReport) { r.Wanted = []seating.HomeID{seating.HomeID(x.genesis.Homes[0])} }, 1)
			if h := moves.Of(x.seating, keyOf("client", 0)); h.Prospect != message.Seated {
				t.Errorf("a home that is wanted is %v", h.Prospect)
			}
		}},
		"the member lied that none would come": {why: message.ForVacancy, meanwhile: func(*table) {}},
		"no portal is heard": {why: message.ForDoubt, meanwhile: func(x *table) {
			x.say(func(r *MemberReport) { r.Silent = &Portals{keyOf("portal", 0), keyOf("portal", 1)} }, 1, 2, 3)
		}},
	} {
		x := newTable(t)
		move := x.moving(0, x.firstRelay(), c.why)
		c.meanwhile(x)
		for range 2 { // The first may bring a successor.
			if spent := x.spends(move); spent != c.spent {
				t.Errorf("%s: spent is %v", name, spent)
			}
		}
	}
}

func TestAMemberCannotWishAwayASoundRelay(t *testing.T) {
	x := newTable(t)
	for range timing.DoubtBound / timing.RestartWait {
		x.reach(x.time.Add(timing.RestartWait))
		x.say(func(r *MemberReport) {
			r.Wanted, r.Silent = []seating.HomeID{0, seating.HomeID(x.genesis.Homes[0])}, &Portals{keyOf("portal", 0)}
		}, 4)
	}
	if h := moves.Of(x.seating, keyOf("client", 0)); h.Relay != x.firstRelay() {
		t.Errorf("the home is %+v", h)
	}
}

func TestTheHomesOfARemovedPortalWaitOnlyForAFailover(t *testing.T) {
	for name, grace := range map[string]time.Duration{"it has a sibling": timing.Failover, "it has none": 0} {
		x := newTable(t)
		first := x.firstRelay()
		for i := range 20 {
			x.apply(x.report(1, x.time, control.Event{Relay: keyOf("another", i), Tags: control.Tags{Address: record.Hash{99, byte(i)}}}))
		}
		next := *x.network.Roster()
		left := next.Portals[1]
		if left.Operator = next.Portals[0].Operator; grace == 0 {
			left.Operator = keyOf("another operator", 0)
		}
		next.Version, next.Portals = 1, []record.Portal{left}
		x.say(func(r *MemberReport) { r.Approve = &next }, 1, 2, 3)
		x.reach(x.time)
		removed := x.time
		for ; x.time.Sub(removed) < timing.Minute; x.reach(x.time.Add(time.Second)) {
			x.say(func(r *MemberReport) { r.Wanted = []seating.HomeID{seating.HomeID(x.genesis.Homes[0])} }, 1)
			if moves.Of(x.seating, keyOf("client", 0)).Relay != first {
				break
			}
		}
		h, waited := moves.Of(x.seating, keyOf("client", 0)), x.time.Sub(removed)
		if h.Portal != keyOf("portal", 1) || waited < grace || waited > grace+grace/10 {
			t.Errorf("%s: after %v the home is %+v", name, waited, h)
		}
	}
}

func TestNobodyLeavesAHomeWithoutSigningAMove(t *testing.T) {
	x := newTable(t)
	e := x.homeRequest(0)
	if e.HomeRequest.Sign(x.network.ID(), seedOf("newcomer", 0).Signer(), new(seedOf("client", 0).Signer())); Verify(x.network, wire.Marshal(&e)) == nil {
		t.Error("it verifies")
	}
}

// invitedMove pays with one newcomer's voucher for a friend's move, in which giver signs as that voucher's key.
func (x *table) invitedMove(voucher int, giver, from record.Seed) Entry {
	e, friend := x.homeRequest(voucher), seedOf("friend", voucher).Signer()
	e.HomeRequest.Move = &message.Move{Time: x.time, Relay: moves.Of(x.seating, from.Signer().Key()).Relay}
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
	x.apply(e)
	if home, ok := x.HomeOf(keyOf("friend", 1)); !ok || home == left {
		t.Fatalf("it left home %d for %d", left.ID, home.ID)
	}

	// The inviter can neither learn that home nor buy another, for itself or for a second friend.
	again := x.invitedMove(1, seedOf("newcomer", 1), seedOf("newcomer", 0))
	again.HomeRequest.Move.Relay = moves.Of(x.seating, keyOf("friend", 1)).Relay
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

func TestEverySignatureOfAHomeRequestCounts(t *testing.T) {
	x := newTable(t)
	for name, c := range map[string]struct {
		votes  func(*record.Voucher)
		signed func(*message.HomeRequest)
		valid  bool
	}{
		"all are genuine":         {valid: true},
		"a false vote to spare":   {votes: func(v *record.Voucher) { v.Signatures = append([]record.Vote{{Member: 1}}, v.Signatures...) }, valid: true},
		"a false vote is needed":  {votes: func(v *record.Voucher) { v.Signatures[0].Signature[3]++ }},
		"one member votes twice":  {votes: func(v *record.Voucher) { v.Signatures[0] = v.Signatures[1] }},
		"the identity's is false": {signed: func(c *message.HomeRequest) { c.Signature[3]++ }},
		"the old one's is false":  {signed: func(c *message.HomeRequest) { c.FromSignature[3]++ }},
	} {
		e := x.moving(0, x.firstRelay(), message.ForBlock)
		v := e.HomeRequest.Voucher
		if v.Signatures = v.Signatures[:x.network.Roster().Threshold]; c.votes != nil {
			c.votes(v)
		}
		if e.HomeRequest.Sign(x.network.ID(), seedOf("newcomer", 0).Signer(), new(seedOf("client", 0).Signer())); c.signed != nil {
			c.signed(e.HomeRequest)
		}
		if err := Verify(x.network, wire.Marshal(&Entry{HomeRequest: e.HomeRequest})); (err == nil) != c.valid {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// One member is enough to order a request, so the state must apply this rule itself.
func TestTheStateSpendsNoVoucherOfAClientThatIsTooOld(t *testing.T) {
	x := newTable(t)
	e := x.homeRequest(0)
	e.HomeRequest.Revision = 0 // Apply leaves signatures to Verify.
	effects, _ := x.Apply(record.Hash{}, [][]byte{wire.Marshal(&e)})
	if _, spent := x.HomeOf(e.HomeRequest.Identity); spent || effects.Outcomes[0].Retry == 0 {
		t.Errorf("spent: %v, with the outcome %+v", spent, effects.Outcomes[0])
	}
}

// A relay is at its own cap, so half of its people pay to leave it. Then it dies.
func TestLeavingAFullRelayDoesNotRetireItsHome(t *testing.T) {
	for name, c := range map[string]struct {
		why     message.Reason
		retired bool
	}{"it was full": {message.ForRoom, false}, "it was unusable": {message.ForUnusable, false}, "it was blocked (control)": {message.ForBlock, true}} {
		x := newTableOf(t, 200)
		id, _ := x.seating.HomeOf(keyOf("client", 0))
		relay := x.firstRelay()
		var people []int
		for i := range 200 {
			if home, _ := x.seating.HomeOf(keyOf("client", i)); home == id {
				people = append(people, i)
			}
		}
		for _, i := range people[:len(people)/2] {
			x.apply(x.moving(i, relay, c.why))
		}
		x.apply(x.report(0, x.time, control.Event{Change: control.Gone, Relay: relay}))
		if retired := !x.seating.Refill(id); retired != c.retired {
			t.Errorf("%s: the home of %d is retired: %v", name, len(people), retired)
		}
	}
}
