package state

import (
	"slices"
	"testing"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

func TestOneMemberCannotFillTheLatestRevocations(t *testing.T) {
	x, operator := newTable(t), keyOf("operator", 0)
	report := func(id uint16, revoked ...record.Hash) {
		r := &RevokedReport{Member: id, Operator: operator, Revoked: revoked}
		r.Sign(x.network.EraID(), seedOf("member", int(id)).Signer())
		if x.apply(Entry{Revoked: r}).Outcomes[0].Refused {
			t.Fatalf("member %d is refused", id)
		}
	}
	sound, junk := record.Hash{1}, record.Hash{2}
	report(1, sound)
	for i := range maxUnconfirmed + 10 {
		report(2, junk, junk, record.Hash{3, byte(i), byte(i >> 8)})
	}
	if got := x.RecentlyRevoked(operator); len(got) > 0 || len(x.members[2].Unconfirmed) > maxUnconfirmed {
		t.Fatalf("it has %d on one member's word, and keeps %d for that member", len(got), len(x.members[2].Unconfirmed))
	}
	for id := range uint16(x.network.Roster().HonestAmong() - 1) {
		report(3+id, sound)
	}
	loaded := must(Load(x.network, x.saved()))
	if got := loaded.RecentlyRevoked(operator); !slices.Equal(got, []record.Hash{sound}) || len(loaded.Unreported(2, operator, got)) > 0 {
		t.Errorf("it has %v", got)
	}
}

func TestOnlyAMemberReportsRevocations(t *testing.T) {
	x := newTable(t)
	r := &RevokedReport{Member: 1, Revoked: []record.Hash{{1}}}
	r.Sign(x.network.EraID(), seedOf("portal", 0).Signer())
	if Verify(x.network, wire.Marshal(&Entry{Revoked: r})) == nil {
		t.Error("another's signature is taken")
	}
}
