// Package blstest is a trusted dealer, for tests that need a shared key but no ceremony.
package blstest

import (
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/xof/blake2xb"

	"example.com/hopscotch/internal/proto/bls"
)

// A Dealer knows a whole key and every share of it.
type Dealer struct{ poly *share.PriPoly }

// New returns the dealer of the key that belongs to a seed, at some threshold.
func New(seed [32]byte, threshold int) Dealer {
	secret := bls.Suite.G2().Scalar().SetBytes(seed[:])
	return Dealer{share.NewPriPoly(bls.Suite.G2(), threshold, secret, blake2xb.New(seed[:]))}
}

// Sharing returns the public side of the key.
func (d Dealer) Sharing() bls.Sharing {
	_, points := d.poly.Commit(nil).Info()
	return bls.NewSharing(points)
}

// Share returns a member's share.
func (d Dealer) Share(member uint16) *bls.Share { return (*bls.Share)(d.poly.Eval(int(member))) }

// Sign returns a message's whole signature.
func (d Dealer) Sign(message []byte) bls.Signature {
	whole := bls.Share{V: d.poly.Secret()}
	return whole.Sign(message).Value
}
