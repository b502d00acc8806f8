package record

import (
	"slices"
	"testing"

	"example.com/hopscotch/internal/proto/tariff"
)

func TestHomeKeysGiveWhatWasPaidForAndNoMore(t *testing.T) {
	member := Seed{1}
	for first := uint32(0); first < 300; first += 7 {
		account := tariff.Account{Paid: first + tariff.MaxAhead + 3}
		keys := member.HomeKeys(Hash{}, 1, 42, first, account.Paid)
		if len(keys) > MaxHomeKeys {
			t.Fatalf("%d keys from epoch %d", len(keys), first)
		}
		for epoch := first; epoch < account.Paid+2*tariff.KeyPeriod; epoch++ {
			want := member.HomeKey(Hash{}, 1, 42, epoch)
			opens := slices.ContainsFunc(keys, func(k HomeKey) bool { return k.at(epoch).Seed == want.Seed })
			covered := slices.ContainsFunc(keys, func(k HomeKey) bool { return k.Covers(epoch) })
			if paid := epoch <= account.LastKeyed(); opens != paid || covered != paid {
				t.Fatalf("paid until %d, in epoch %d: opens %v, covered %v", account.Paid, epoch, opens, covered)
			}
		}
	}
}
