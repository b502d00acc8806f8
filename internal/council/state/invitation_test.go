package state

import (
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// These keys are points of order four, so anySignature is valid for a quarter of all statements.
// They differ only in their last bit, as do any key and its negative.
var (
	zeroKey, minusZeroKey = record.Key{}, record.Key{31: 0x80}
	anySignature          = record.Signature{1}
)

// invitation hands the voucher of a weak key over to an identity, which sign must fill in.
func (x *table) invitation(voucher record.Key, sign func(*message.HomeRequest)) Entry {
	v := &record.Voucher{Key: voucher, Epoch: x.Epoch(), Effort: 1}
	for id := 1; id <= 3; id++ {
		v.Signatures = append(v.Signatures, record.Vote{Member: uint16(id), Signature: seedOf("member", id).Signer().Sign(v.Statement(x.network.ID()))})
	}
	for try := range 256 {
		q := &message.HomeRequest{Epoch: x.Epoch(), ReplyKey: record.BoxKey{byte(try)}, Revision: record.Revision, Voucher: v, From: &voucher, FromSignature: &anySignature}
		if sign(q); Verify(x.network, wire.Marshal(&Entry{HomeRequest: q})) == nil {
			return Entry{HomeRequest: q}
		}
	}
	x.t.Fatal("no request verified")
	return Entry{}
}

func TestAVoucherForTheZeroKeyIsSpentOnce(t *testing.T) {
	x, homes := newTable(t), 0
	for i := range 10 {
		friend := seedOf("friend", i).Signer()
		x.apply(x.invitation(zeroKey, func(q *message.HomeRequest) {
			q.Identity = friend.Key()
			// The verifier is only a way to see the statement.
			q.VerifyWith(func(_ record.Key, statement []byte, _ record.Signature) bool {
				q.Signature = friend.Sign(statement)
				return true
			}, x.network.ID())
		}))
		if _, ok := x.HomeOf(friend.Key()); ok {
			homes++
		}
	}
	if homes != 1 {
		t.Errorf("one puzzle bought %d identities", homes)
	}
}

// Seating remembers only the first half of a key, so these two are one to it.
func TestHandingAVoucherToItsOwnNegativeKeepsMembersAlike(t *testing.T) {
	x := newTable(t)
	x.apply(x.invitation(minusZeroKey, func(q *message.HomeRequest) { q.Identity, q.Signature = zeroKey, anySignature }))
	restarted, err := Load(x.network, x.saved())
	if err != nil {
		t.Fatalf("a member cannot restart: %v", err)
	}
	if a, b := x.seating.Counts(), restarted.seating.Counts(); a != b {
		t.Errorf("a member that kept running has %+v, and one that restarted %+v", a, b)
	}
}
