package state

import (
	"bytes"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// complain has a founding client offer a voucher, and reports whether it was spent.
func (x *table) complain(client int, tried ...record.Key) (spent bool) {
	e := x.homeRequest(client)
	e.HomeRequest.Complaint = &message.Complaint{Time: x.time, Tried: tried}
	e.HomeRequest.Sign(x.network.ID(), seedOf("newcomer", client).Signer(), new(seedOf("client", client).Signer()))
	x.apply(e)
	_, spent = x.HomeOf(e.HomeRequest.Identity)
	return spent
}

// consent has some members say that a founding client's offer should be spent.
func (x *table) consent(client int, members ...int) {
	x.say(func(t *MemberReport) { t.Consents = []record.Key{keyOf("newcomer", client)} }, members...)
}

func TestAComplaintSpendsAVoucherOnlyIfNothingIsLeftToTry(t *testing.T) {
	x := newTable(t)
	x.consent(0, 1, 2, 3, 4)
	if x.complain(0) {
		t.Fatal("spent, though the home's relay was not tried")
	}
	if !x.complain(0, x.genesis.Relays[x.genesis.Homes[0]]) {
		t.Fatal("a blocked client was not moved")
	}
}

// A hostile member can submit a home request at any moment, and without asking the portal.
func TestAComplaintOfADeadRelayCannotBeTurnedOnItsSuccessor(t *testing.T) {
	x := newTable(t)
	relay := x.genesis.Relays[x.genesis.Homes[0]]
	x.apply(x.report(0, x.time, control.Event{Change: control.Gone, Relay: relay}))
	x.consent(0, 1, 2, 3, 4)
	before := x.seating.Counts().Identities
	for range 2 { // once to bring the successor, and once more after that
		if x.complain(0, relay) {
			t.Fatal("the voucher was spent")
		}
	}
	id, _ := x.seating.HomeOf(keyOf("client", 0))
	if seated := x.seating.Seated(id); len(seated) != 2 || x.seating.Counts().Identities != before {
		t.Errorf("a voucher was taken, or the home has %+v", seated)
	}
}

// The relay has died, and its portal has not yet said so. Honest members wait for its word, and then give a successor for nothing.
func TestOneMemberCannotSpendAnOfferedVoucher(t *testing.T) {
	x := newTable(t)
	if x.complain(0, x.genesis.Relays[x.genesis.Homes[0]]) {
		t.Error("the voucher was spent, though no portal had said that the relay answers")
	}
}

func TestAnOfferNeedsAnHonestMembersFreshConsent(t *testing.T) {
	x := newTable(t)
	relay := x.genesis.Relays[x.genesis.Homes[0]]
	x.consent(0, 1)
	x.consent(1, 1, 2, 3)
	x.reach(x.time.Add(consentLife))
	x.consent(0, 4, 4)
	x.consent(1, 2, 3)
	if x.complain(0, relay) {
		t.Fatal("the liar's consent was enough")
	}
	saved := x.saved()
	if x.State = must(Load(x.network, saved)); !bytes.Equal(x.saved(), saved) {
		t.Error("the snapshot has changed")
	}
	if x.consent(0, 2); !x.complain(0, relay) {
		t.Error("two members' consent was not enough")
	}
}

func TestConsentsAreSignedAndBounded(t *testing.T) {
	x := newTable(t)
	var e Entry
	for i := range maxConsents/MaxSightings + 1 {
		e = x.memberReport(4, func(t *MemberReport) {
			for j := range MaxSightings {
				t.Consents = append(t.Consents, record.Key{byte(i), byte(j), byte(j >> 8)})
			}
		})
		x.apply(e)
	}
	if held := len(x.members[4].consents); held != maxConsents {
		t.Errorf("the state holds %d", held)
	}
	for _, altered := range [][]record.Key{nil, {{1}}} {
		if e.MemberReport.Consents = altered; Verify(x.network, wire.Marshal(&e)) == nil {
			t.Errorf("the consents can be changed to %v", altered)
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
		e := x.homeRequest(0)
		v := e.HomeRequest.Voucher
		if v.Signatures = v.Signatures[:x.network.Roster().Threshold]; c.votes != nil {
			c.votes(v)
		}
		if e.HomeRequest.Sign(x.network.ID(), seedOf("newcomer", 0).Signer(), new(seedOf("client", 0).Signer())); c.signed != nil {
			c.signed(e.HomeRequest)
		}
		if err := verifyHomeRequest(x.network, e.HomeRequest); (err == nil) != c.valid {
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

// A relay is at its own cap, so half of its people pay to leave it at their deadline. Then it dies.
func TestLeavingAFullRelayDoesNotRetireItsHome(t *testing.T) {
	for name, c := range map[string]struct{ named, retired bool }{"it was full": {true, false}, "another was (control)": {false, true}} {
		x := newTableOf(t, 200)
		id, _ := x.seating.HomeOf(keyOf("client", 0))
		relay, full := x.genesis.Relays[x.genesis.Homes[0]], []record.Key{keyOf("another", 0)}
		if c.named {
			full = append(full, relay)
		}
		var people []int
		for i := range 200 {
			if home, _ := x.seating.HomeOf(keyOf("client", i)); home == id {
				people = append(people, i)
			}
		}
		for _, i := range people[:len(people)/2] {
			e := x.homeRequest(i)
			x.consent(i, 1, 2)
			e.HomeRequest.SetFull(full)
			e.HomeRequest.Sign(x.network.ID(), seedOf("newcomer", i).Signer(), new(seedOf("client", i).Signer()))
			x.apply(e)
		}
		for range 5 {
			x.reach(x.time.Add(5 * time.Second))
		}
		x.apply(x.report(0, x.time, control.Event{Change: control.Gone, Relay: relay}))
		if retired := !x.seating.Refill(id); retired != c.retired {
			t.Errorf("%s: the home of %d is retired: %v", name, len(people), retired)
		}
	}
}
