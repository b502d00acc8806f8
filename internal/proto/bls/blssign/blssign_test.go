package blssign

import (
	"testing"

	"github.com/drand/kyber/share"
	"github.com/drand/kyber/util/random"

	"example.com/hopscotch/internal/proto/bls"
)

func TestSignaturesAreThoseOfTheLibraryThatVerifiesThem(t *testing.T) {
	for i := range 50 {
		s, message := &Share{I: i, V: bls.Suite.G1().Scalar().Pick(random.New())}, []byte{byte(i)}
		if i < 5 {
			s.V.SetInt64(int64(i + 1))
		}
		signed, _ := bls.Scheme.Sign((*share.PriShare)(s), message)
		blinded, unblind := Blind(message)
		if want := bls.Signature(signed[2:]); s.Sign(message).Value != want || unblind(s.SignBlinded(blinded)) != want {
			t.Fatalf("the share %v signs otherwise", s.V)
		}
	}
}

// About half of these are on the curve, and none is in the group.
func TestOnlyPointsOfTheGroupAreSigned(t *testing.T) {
	s := &Share{V: bls.Suite.G1().Scalar().Pick(random.New())}
	for x := range byte(50) {
		for _, flags := range []byte{0x80, 0x00, 0x40} {
			if s.SignBlinded(bls.Signature{0: flags, 47: x}) != (bls.Signature{}) {
				t.Errorf("it signed x = %d, with the flags %x", x, flags)
			}
		}
	}
}
