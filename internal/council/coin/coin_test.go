package coin

import (
	"math/bits"
	"testing"

	"example.com/hopscotch/internal/record"
)

var (
	network = record.Hash{1}
	name    = []byte("a coin")
)

func seedOf(id uint16) record.Seed { return record.Seed{byte(id), byte(id >> 8)} }

func deal(threshold int, ids ...uint16) Dealing {
	var holders []record.Member
	for _, id := range ids {
		holders = append(holders, record.Member{ID: id, Peer: seedOf(id).Peer("")})
	}
	return Deal(network, holders, threshold)
}

func shareOf(t *testing.T, d Dealing, id uint16, name []byte) Share {
	secret, ok := d.Open(network, id, seedOf(id).Box())
	if !ok {
		t.Fatalf("holder %d has no secret", id)
	}
	return secret.Share(name)
}

func TestEveryThresholdTossesTheSameCoinAndNoFewer(t *testing.T) {
	const threshold = 3
	ids := []uint16{1, 2, 5, 9, 300, 301, 65535}
	d, all := deal(threshold, ids...), map[uint16]Point{}
	for _, id := range ids {
		share := shareOf(t, d, id, name)
		if !d.Verify(id, name, share) {
			t.Fatalf("the share of holder %d does not verify", id)
		}
		all[id] = share.Value
	}
	want := Combine(all)
	for subset := range uint(1) << len(ids) {
		some := map[uint16]Point{}
		for i, id := range ids {
			if subset>>i&1 == 1 {
				some[id] = all[id]
			}
		}
		if same, enough := Combine(some) == want, bits.OnesCount(subset) >= threshold; same != enough {
			t.Errorf("holders %07b: same coin %v", subset, same)
		}
	}
}

func TestFalseShares(t *testing.T) {
	d := deal(2, 1, 2, 3)
	share := shareOf(t, d, 1, name)
	for what, wrong := range map[string]Share{
		"another holder's":  shareOf(t, d, 2, name),
		"another coin's":    shareOf(t, d, 1, []byte("another")),
		"another dealing's": shareOf(t, deal(2, 1, 2, 3), 1, name),
		"another value":     {Value: shareOf(t, d, 2, name).Value, Proof: share.Proof},
		"no point":          {Value: Point{0xff}, Proof: share.Proof},
		"zeros":             {},
	} {
		if d.Verify(1, name, wrong) {
			t.Errorf("%s verifies", what)
		}
	}
}

func TestFalseDealings(t *testing.T) {
	for what, spoil := range map[string]func(*Dealing){
		"another polynomial": func(d *Dealing) { d.Secrets = deal(2, 1, 2, 3).Secrets },
		"no point":           func(d *Dealing) { d.Commitments[1] = Point{0xff} },
		"no secret":          func(d *Dealing) { d.Secrets = d.Secrets[1:] },
		"another's secret":   func(d *Dealing) { d.Secrets[0].Sealed = d.Secrets[1].Sealed },
	} {
		d := deal(2, 1, 2, 3)
		spoil(&d)
		if _, ok := d.Open(network, 1, seedOf(1).Box()); ok {
			t.Errorf("%s opens", what)
		}
	}
}

// BenchmarkToss is what one member does for one coin in a council of seven.
func BenchmarkToss(b *testing.B) {
	d := deal(3, 1, 2, 3, 4, 5, 6, 7)
	for b.Loop() {
		secret, _ := d.Open(network, 1, seedOf(1).Box())
		share := secret.Share(name)
		for range 3 {
			d.Verify(1, name, share)
		}
		Combine(map[uint16]Point{1: share.Value, 2: share.Value, 3: share.Value})
	}
}
