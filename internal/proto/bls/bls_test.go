package bls_test

import (
	"sync"
	"testing"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blstest"
)

var (
	dealer  = blstest.New([32]byte{1}, 5)
	sharing = dealer.Sharing()
	message = []byte("message")
)

func partsOf(members ...uint16) (parts []bls.Partial) {
	for _, id := range members {
		parts = append(parts, dealer.Share(id).Sign(message))
	}
	return parts
}

func TestAnyThresholdGivesOneSignature(t *testing.T) {
	var wg sync.WaitGroup
	for _, members := range [][]uint16{{1, 2, 3, 4, 5}, {7, 6, 5, 4, 3}, {1, 1, 2, 9, 400, 65535}} {
		wg.Go(func() {
			sig, err := bls.Combine(partsOf(members...), 5)
			if err != nil || sig != dealer.Sign(message) || !sharing.Key().Verify(message, sig) {
				t.Errorf("members %v gave no good signature: %v", members, err)
			}
		})
	}
	wg.Wait()
	if _, err := bls.Combine(partsOf(1, 2, 3, 4, 4), 5); err == nil {
		t.Error("four members made a signature")
	}
}

func TestWrongPartsAreRefused(t *testing.T) {
	good := partsOf(1)[0]
	if !sharing.Verify(message, good) {
		t.Fatal("a good part was refused")
	}
	for name, bad := range map[string]bls.Partial{
		"another member's":  {Member: 2, Value: good.Value},
		"another message's": dealer.Share(1).Sign(nil),
		"no point":          {Member: 1},
		"the identity":      {Member: 1, Value: bls.Signature{0xc0}},
	} {
		if sharing.Verify(message, bad) {
			t.Errorf("%s passed", name)
		}
	}
	if (bls.Sharing{}).Verify(message, bls.Partial{Value: bls.Signature{0xc0}}) {
		t.Error("an empty sharing verified something")
	}
}

// About half of all x are on the curve, and next to none of those are in the group.
func TestPointsOutsideTheGroupAreRefused(t *testing.T) {
	for x := range byte(32) {
		if _, err := (bls.Signature{0: 0x80, 47: x}).Point(); err == nil {
			t.Errorf("G1 took x = %d", x)
		}
		if _, err := (bls.Key{0: 0x80, 95: x}).Point(); err == nil {
			t.Errorf("G2 took x = %d", x)
		}
	}
}

func BenchmarkSignature(b *testing.B) {
	parts, sig, share := partsOf(1, 2, 3, 4, 5), dealer.Sign(message), dealer.Share(1)
	for name, f := range map[string]func(){
		"sign":        func() { share.Sign(message) },
		"verify part": func() { sharing.Verify(message, parts[0]) },
		"combine":     func() { bls.Combine(parts, 5) },
		"verify":      func() { sharing.Key().Verify(message, sig) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
		})
	}
}

func BenchmarkDecrypt(b *testing.B) {
	key := dealer.Sign(message)
	sealed, _ := sharing.Key().Encrypt(message, [32]byte{})
	for b.Loop() {
		if _, ok := key.Decrypt(sealed); !ok {
			b.Fatal("it does not open")
		}
	}
}
