package ticket

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

var (
	network         = record.Hash{1}
	identity, spare = record.Seed{2}.Signer(), record.Seed{3}.Signer()
	members         = []*Issuer{NewIssuer(network, record.Seed{4}), NewIssuer(network, record.Seed{5})}
	now             = time.UnixMilli(1 << 40)
	question        = (&message.Question{Time: now, Have: record.Key{6}}).Unsigned()
	home            = message.Reply{Body: slices.Concat([]byte("the member's part"), make([]byte, leastCommon)), Common: leastCommon}
)

func issue() (s Set) {
	for _, m := range members {
		s = append(s, m.Issue(identity.Key(), spare.Key()))
	}
	return s
}

func ask(tickets Set) (*message.Batch, []*ReplyKey) {
	b := new(message.Batch)
	return b, Seal(b, question, tickets)
}

func open(t testing.TB, b *message.Batch, member int) Opened {
	o, err := members[member].Open(b.SealedRequest(member))
	if err != nil {
		t.Fatal(err)
	}
	return o
}

func TestARequestAndItsReplyArriveWhole(t *testing.T) {
	for _, sent := range []message.Reply{home, message.Later(time.Second, "busy"), {Body: []byte{1, 2}, Common: 1}} {
		b, keys := ask(issue())
		var payloads [][]byte
		for i := range members {
			o := open(t, b, i)
			if o.Identity != identity.Key() || o.Spare != spare.Key() || o.Kind != message.KindQuestion || !bytes.Equal(o.Body, wire.Marshal(question)) {
				t.Errorf("opened %+v", o)
			}
			sealed, want := o.Append(nil, Prepare(sent), now, 7), sent
			want.Time, want.Roster, want.Common = now, 7, 0
			if got, err := keys[i].Open(sealed); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("got %+v, %v, want %+v", got, err, want)
			}
			_, payload := message.SplitReply(sealed)
			payloads = append(payloads, payload)
		}
		if !bytes.Equal(payloads[0], payloads[1]) {
			t.Error("a gateway cannot send the members' common end just once")
		}
	}
}

func TestNothingThatWasAlteredOrCutOpens(t *testing.T) {
	b, keys := ask(issue())
	o := open(t, b, 0)
	for name, c := range map[string]struct {
		sealed []byte
		open   func([]byte) error
	}{
		"request": {b.SealedRequest(0), func(b []byte) error { _, err := members[0].Open(b); return err }},
		"reply":   {o.Append(nil, Prepare(home), now, 0), func(b []byte) error { _, err := keys[0].Open(b); return err }},
	} {
		for i := range c.sealed {
			altered := slices.Clone(c.sealed)
			altered[i] ^= byte(message.KindQuestion ^ message.KindShortMove)
			if c.open(altered) == nil || c.open(slices.Clone(c.sealed[:i])) == nil {
				t.Errorf("a %s opens though it was altered or cut at byte %d", name, i)
			}
		}
	}
}

func TestATicketOutlastsItsMembersDiskAndOpensNowhereElse(t *testing.T) {
	b, _ := ask(issue())
	for i, c := range []struct {
		issuer *Issuer
		opens  bool
	}{{NewIssuer(network, record.Seed{4}), true}, {members[1], false}, {NewIssuer(record.Hash{9}, record.Seed{4}), false}} {
		if _, err := c.issuer.Open(b.SealedRequest(0)); (err == nil) != c.opens {
			t.Errorf("issuer %d: %v", i, err)
		}
	}
}

func TestAMemberCanNeitherReadNorAlterWhatAnotherIsAskedOrAnswers(t *testing.T) {
	b, keys := ask(issue())
	hostile, honest := open(t, b, 0), open(t, b, 1)
	payload := cipherOf(&hostile.shared)

	head, common := message.SplitReply(honest.Append(nil, Prepare(home), now, 0))
	if bytes.Contains(head, []byte("part")) || len(common) != leastCommon+tagSize {
		t.Error("the part is not in the head, or is in clear")
	}
	digest := Prepare(home).digest
	forged := payload.Seal(slices.Clone(head), digest[:nonceSize], bytes.Repeat([]byte{1}, leastCommon), nil)
	if _, err := keys[1].Open(forged); err == nil {
		t.Error("the end of an answer was replaced")
	}
	if _, err := keys[1].Open(hostile.Append(nil, Prepare(home), now, 0)); err == nil {
		t.Error("one member answered for another")
	}

	other := wire.Marshal((&message.Question{Time: now}).Unsigned())
	b.SharedPayload = payload.Seal(b.SharedPayload[:nonceSize], zeros[:], other, nil)
	if _, err := members[1].Open(b.SealedRequest(1)); err == nil {
		t.Error("a question was replaced")
	}
}

func TestAnOldReplyDoesNotAnswerANewRequest(t *testing.T) {
	tickets := issue()
	first, _ := ask(tickets)
	_, keys := ask(tickets)
	o := open(t, first, 0)
	if _, err := keys[0].Open(o.Append(nil, Prepare(message.Reply{}), now, 0)); err == nil {
		t.Error("it does")
	}
}

func TestRequestsUnderTwoTicketsHaveNothingInCommon(t *testing.T) {
	exchange := func() []byte {
		b, _ := ask(issue())
		o := open(t, b, 0)
		return slices.Concat(b.SealedRequest(0)[1:], o.Append(nil, Prepare(home), now, 0)[4:])
	}
	one, other := exchange(), exchange()
	for i := range len(one) - 8 {
		if bytes.Contains(other, one[i:i+8]) {
			t.Fatalf("both have %x", one[i:i+8])
		}
	}
}

func TestOnlyTheHolderOfBothKeysCanGetATicket(t *testing.T) {
	box, thief := record.NewSeed().Box(), record.NewSeed()
	arming := message.NewArming(network, spare, record.Voucher{Key: spare.Key()}, identity.Key(), now)
	genuine := NewRequest(network, arming, box.Key(), identity, spare)
	if err := genuine.VerifyWith(record.Key.Verify, network); err != nil {
		t.Fatal(err)
	}
	diverted := *genuine
	diverted.ReplyKey = thief.Box().Key()
	for name, r := range map[string]*Request{
		"another reply key":    &diverted,
		"without the identity": NewRequest(network, arming, thief.Box().Key(), thief.Signer(), spare),
		"without the spare":    NewRequest(network, arming, thief.Box().Key(), identity, thief.Signer()),
	} {
		if r.VerifyWith(record.Key.Verify, network) == nil {
			t.Errorf("%s: it verifies", name)
		}
	}
	held := issue()[0]
	sealed, _ := held.Seal(network, genuine.ReplyKey)
	if got, err := Unseal(network, box, held.Member, sealed); err != nil || got != held {
		t.Errorf("got %v", err)
	}
	if _, err := Unseal(network, box, members[1].member, sealed); err == nil {
		t.Error("one member can give a ticket in another's name")
	}
}

func BenchmarkOpenAndAnswer(b *testing.B) {
	batch, _ := ask(issue())
	sealed, answer := batch.SealedRequest(0), Prepare(message.Reply{Body: make([]byte, 1400), Common: 1200})
	request, reply := make([]byte, len(sealed)), make([]byte, 0, 2048)
	for b.Loop() {
		copy(request, sealed)
		o, _ := members[0].Open(request)
		o.Append(reply, answer, now, 0)
	}
}

func TestAFirstQuestionIsToldFromAHeldOneUnopened(t *testing.T) {
	for _, hold := range []*message.Hold{nil, {}} {
		var b message.Batch
		Seal(&b, (&message.Question{Time: now, Need: now, Hold: hold}).Unsigned(), issue())
		if IsFirstQuestion(b.SealedRequest(0)) != (hold == nil) {
			t.Errorf("not with the hold %v", hold)
		}
	}
}
