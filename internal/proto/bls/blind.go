package bls

import (
	"github.com/drand/kyber"
	"github.com/drand/kyber/util/random"
)

// Blind hides a message from its signers (Boldyreva, 2003). It returns what they
// should sign, and a function that turns each answer into a signature on the message.
func Blind(message []byte) (blinded Signature, unblind func(Signature) Signature) {
	factor := Suite.G1().Scalar().Pick(random.New())
	inverse := &Share{V: Suite.G1().Scalar().Inv(factor)}
	point := Suite.G1().Point().(kyber.HashablePoint).Hash(message)
	return Encode[Signature](point.Mul(factor, point)), inverse.SignBlinded
}

// SignBlinded signs what Blind gave. If that is no point, neither is the result.
// The asker may have hidden any message, so the key must serve no other purpose.
func (s *Share) SignBlinded(blinded Signature) Signature {
	point, err := blinded.Point()
	if err != nil {
		return Signature{}
	}
	return Encode[Signature](point.Mul(s.V, point))
}
