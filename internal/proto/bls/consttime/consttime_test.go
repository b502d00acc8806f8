package consttime_test

import (
	"bytes"
	"encoding"
	"testing"

	"github.com/drand/kyber"
	"github.com/drand/kyber/xof/blake2xb"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/consttime"
)

// agree fails unless f gives the same on both suites.
func agree(t *testing.T, f func(kyber.Group) []encoding.BinaryMarshaler) {
	t.Helper()
	ours, theirs := f(consttime.G2{}), f(bls.Suite.G2())
	if len(ours) != len(theirs) {
		t.Fatal("one suite accepts what the other does not")
	}
	for i := range ours {
		a, _ := ours[i].MarshalBinary()
		if b, _ := theirs[i].MarshalBinary(); !bytes.Equal(a, b) {
			t.Errorf("value %d is %x, want %x", i, a, b)
		}
	}
}

func TestBothSuitesComputeAlike(t *testing.T) {
	for seed, small := range []int64{-3, 0, 1, 2, 3, 16, 17, 65536} {
		agree(t, func(g kyber.Group) []encoding.BinaryMarshaler {
			random := blake2xb.New([]byte{byte(seed)})
			a, b, n := g.Scalar().Pick(random), g.Scalar().Pick(random), g.Scalar().SetInt64(small)
			p := g.Point().Mul(a, nil)
			all := []encoding.BinaryMarshaler{p, g.Point().Sub(p, g.Point().Base()), g.Point().Neg(p)}
			for _, s := range []kyber.Scalar{n, n.Clone().Add(n, a), n.Clone().Sub(a, b), n.Clone().Div(a, b), n.Clone().Inv(a), n.Clone().Neg(a), n.Clone().Pick(random)} {
				q := p.Clone()
				all = append(all, s, q.Mul(s, q))
			}
			return all
		})
	}
}

// Members that have been upgraded must find the same deals malformed as those that have not.
func FuzzBothSuitesReadAlike(f *testing.F) {
	base, _ := bls.Suite.G2().Point().Base().MarshalBinary()
	for flags := range byte(8) {
		for _, data := range [][]byte{base, append(base, 0), base[:32], base[:33], make([]byte, 96), bytes.Repeat([]byte{0xff}, 96)} {
			f.Add(append([]byte{flags<<5 | data[0]&0x1f}, data[1:]...))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		agree(t, func(g kyber.Group) []encoding.BinaryMarshaler {
			all := []encoding.BinaryMarshaler{g.Scalar().SetBytes(data)}
			if s := g.Scalar(); s.UnmarshalBinary(data) == nil {
				all = append(all, s)
			}
			if p := g.Point(); p.UnmarshalBinary(data[:min(len(data), g.PointLen())]) == nil {
				all = append(all, p)
			}
			return all
		})
	})
}
