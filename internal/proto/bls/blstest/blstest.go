// Package blstest is a trusted dealer, for tests that need a shared key but no ceremony.
package blstest

import (
	"crypto/cipher"

	"github.com/drand/kyber"
	"github.com/drand/kyber/encrypt/ecies"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/xof/blake2xb"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blssign"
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
	return blssign.NewSharing(points)
}

// Share returns a member's share.
func (d Dealer) Share(member uint16) *blssign.Share {
	return (*blssign.Share)(d.poly.Eval(int(member)))
}

// Seal returns a member's share, sealed to its key as in a ceremony. It gives the same
// bytes each time, since a test network's members must all begin with the same state.
func (d Dealer) Seal(member uint16, to bls.Key) []byte {
	share, _ := d.Share(member).V.MarshalBinary()
	public, _ := to.Point()
	sealed, _ := ecies.Encrypt(fixedGroup{bls.Suite.G2(), share}, public, share, nil)
	return sealed
}

// A fixedGroup's random scalars all come from one seed.
type fixedGroup struct {
	kyber.Group
	seed []byte
}

func (g fixedGroup) Scalar() kyber.Scalar { return fixedScalar{g.Group.Scalar(), g.seed} }

type fixedScalar struct {
	kyber.Scalar
	seed []byte
}

func (s fixedScalar) Pick(cipher.Stream) kyber.Scalar { return s.Scalar.Pick(blake2xb.New(s.seed)) }

// Sign returns a message's whole signature.
func (d Dealer) Sign(message []byte) bls.Signature {
	whole := blssign.Share{V: d.poly.Secret()}
	return whole.Sign(message).Value
}
