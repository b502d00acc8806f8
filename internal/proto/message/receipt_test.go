package message_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestAReadmissionNeedsItsLoneMemberAndItsIdentity(t *testing.T) {
	member, holder, thief := record.NewSeed().Signer(), record.NewSeed().Signer(), record.NewSeed().Signer()
	network := func(members int, genesis time.Time) *record.Network {
		r := recordtest.Roster(members, genesis)
		r.Members[0].Key = member.Key()
		n, err := record.NewNetwork(r)
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	lone, another, grown := network(1, time.Unix(1e9, 0)), network(1, time.Unix(2e9, 0)), network(4, time.Unix(1e9, 0))
	works := func(at, from *record.Network, issuer, sender record.Signer) bool {
		m := message.Readmission{Receipt: message.HomeReceipt{Identity: holder.Key()}}
		m.Receipt.Signature = issuer.Sign(m.Receipt.Statement(from.ID()))
		m.Signature = sender.Sign(m.Statement(at.ID()))
		return m.Verify(at) == nil
	}
	if !works(lone, lone, member, holder) {
		t.Error("a good one is refused")
	}
	for name, does := range map[string]bool{
		"a copied receipt":      works(lone, lone, member, thief),
		"a forged one":          works(lone, lone, holder, holder),
		"another network's":     works(lone, another, member, holder),
		"one member's, of four": works(grown, grown, member, holder),
	} {
		if does {
			t.Errorf("%s is taken", name)
		}
	}
}
