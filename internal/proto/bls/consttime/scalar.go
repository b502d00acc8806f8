package consttime

import (
	"crypto/cipher"
	"errors"

	"github.com/drand/kyber"
	circl "github.com/drand/kyber/pairing/circl_bls12381"
)

type scalar struct {
	circl.Scalar
	public uint64 // its value if that is from SetInt64 and positive, and otherwise zero
}

func scalarOf(a kyber.Scalar) *scalar {
	s, ours := a.(*scalar)
	if !ours {
		encoded, _ := a.MarshalBinary() // cannot fail on this curve
		s = new(scalar)
		s.SetBytes(encoded)
	}
	return s
}

func value(a kyber.Scalar) *circl.Scalar { return &scalarOf(a).Scalar }

// is returns s, after an operation that has set it to what may be a secret.
func (s *scalar) is(kyber.Scalar) kyber.Scalar {
	s.public = 0
	return s
}

func (s *scalar) Equal(a kyber.Scalar) bool          { return s.Scalar.Equal(value(a)) }
func (s *scalar) Clone() kyber.Scalar                { return new(*s) }
func (s *scalar) Zero() kyber.Scalar                 { return s.SetInt64(0) }
func (s *scalar) One() kyber.Scalar                  { return s.SetInt64(1) }
func (s *scalar) SetBytes(b []byte) kyber.Scalar     { return s.is(s.Scalar.SetBytes(b)) }
func (s *scalar) Set(a kyber.Scalar) kyber.Scalar    { return s.is(s.Scalar.Set(value(a))) }
func (s *scalar) Neg(a kyber.Scalar) kyber.Scalar    { return s.is(s.Scalar.Neg(value(a))) }
func (s *scalar) Inv(a kyber.Scalar) kyber.Scalar    { return s.is(s.Scalar.Inv(value(a))) }
func (s *scalar) Add(a, b kyber.Scalar) kyber.Scalar { return s.is(s.Scalar.Add(value(a), value(b))) }
func (s *scalar) Sub(a, b kyber.Scalar) kyber.Scalar { return s.is(s.Scalar.Sub(value(a), value(b))) }
func (s *scalar) Mul(a, b kyber.Scalar) kyber.Scalar { return s.is(s.Scalar.Mul(value(a), value(b))) }
func (s *scalar) Div(a, b kyber.Scalar) kyber.Scalar { return s.is(s.Scalar.Div(value(a), value(b))) }

func (s *scalar) SetInt64(v int64) kyber.Scalar {
	s.Scalar.SetInt64(v)
	s.public = uint64(max(v, 0))
	return s
}

// Pick takes 255 bits at a time, until they are a scalar other than zero.
func (s *scalar) Pick(from cipher.Stream) kyber.Scalar {
	for {
		drawn := make([]byte, s.MarshalSize())
		from.XORKeyStream(drawn, drawn)
		if drawn[0] &= 0x7f; s.UnmarshalBinary(drawn) == nil && !s.Equal(new(scalar)) {
			return s
		}
	}
}

func (s *scalar) UnmarshalBinary(data []byte) error {
	if s.public = 0; len(data) != s.MarshalSize() {
		return errors.New("a scalar has the wrong length")
	}
	return s.Scalar.UnmarshalBinary(data)
}
