// Package threshold shares a secret exponent x among a council by Feldman's
// verifiable secret sharing over ristretto255. Any threshold of holders can raise
// a point to x, each proving its part, and fewer learn nothing about the result.
//
// Whoever may choose the point can have x applied to anything, so a dealing is
// made for one purpose and opens for no other. The package trusts nobody, but a
// dealer knows its own x. It has no network, disk or clock.
package threshold

import (
	"crypto"
	"crypto/rand"
	"slices"

	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/math/polynomial"
	"github.com/cloudflare/circl/secretsharing"
	"github.com/cloudflare/circl/zk/dleq"

	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

var (
	curve  = group.Ristretto255
	proofs = dleq.Params{G: curve, H: crypto.SHA512, DST: []byte("hopscotch/1 share proof")}
)

// A Point is an encoded element of the group. It may be invalid.
type Point [32]byte

func (p *Point) Code(c *wire.Codec) { c.Fixed(p[:]) }

// A Dealing shares one secret among a council.
type Dealing struct {
	// Commitments are to the polynomial's coefficients. Their number is the threshold.
	Commitments []Point
	Secrets     []record.Share // each sealed to its holder
}

func (d *Dealing) Code(c *wire.Codec) {
	wire.List(c, &d.Commitments, record.MaxMembers)
	wire.List(c, &d.Secrets, record.MaxMembers)
}

// A Share is one holder's part of one point's power.
type Share struct {
	Value Point
	Proof [64]byte // that Value was made with the secret that the dealer committed to
}

func (s *Share) Code(c *wire.Codec) {
	s.Value.Code(c)
	c.Fixed(s.Proof[:])
}

// Deal shares a fresh secret, so that it takes threshold of the holders to use it.
func Deal(network record.Hash, purpose string, holders []record.Member, threshold int) Dealing {
	var d Dealing
	sharing := secretsharing.New(rand.Reader, uint(threshold-1), curve.RandomScalar(rand.Reader))
	for _, commitment := range sharing.CommitSecret() {
		d.Commitments = append(d.Commitments, Encode(commitment))
	}
	for _, m := range holders {
		plain := must(sharing.ShareWithID(scalar(m.ID)).Value.MarshalBinary())
		sealed, _, err := m.Box.Seal(network, purpose, plain)
		if err != nil {
			continue // a member with an unusable key loses only its own secret
		}
		secret := record.Share{Member: m.ID}
		copy(secret.Sealed[:], sealed)
		d.Secrets = append(d.Secrets, secret)
	}
	return d
}

// A Secret is what one holder was dealt, once it has been checked.
type Secret struct{ x group.Scalar }

// Open returns a holder's secret, or false if the dealer gave it none that fits
// the commitments, or sealed it for another purpose.
func (d *Dealing) Open(network record.Hash, purpose string, holder uint16, box record.Box) (Secret, bool) {
	i := slices.IndexFunc(d.Secrets, func(s record.Share) bool { return s.Member == holder })
	if i < 0 {
		return Secret{}, false
	}
	plain, _, err := box.Open(network, purpose, d.Secrets[i].Sealed[:])
	x := curve.NewScalar()
	if err != nil || x.UnmarshalBinary(plain) != nil {
		return Secret{}, false
	}
	public, ok := d.publicKey(holder)
	if !ok || !public.IsEqual(curve.NewElement().MulGen(x)) {
		return Secret{}, false
	}
	return Secret{x}, true
}

// publicKey evaluates the committed polynomial at a holder's ID, in the exponent.
func (d *Dealing) publicKey(holder uint16) (group.Element, bool) {
	sum, id := curve.Identity(), scalar(holder)
	for _, encoded := range slices.Backward(d.Commitments) {
		commitment, ok := Decode(encoded)
		if !ok {
			return nil, false
		}
		sum.Mul(sum, id)
		sum.Add(sum, commitment)
	}
	return sum, true
}

// Share returns the holder's part of base's power.
func (s Secret) Share(base group.Element) Share {
	public, value := curve.NewElement().MulGen(s.x), curve.NewElement().Mul(base, s.x)
	proof := must(dleq.Prover{Params: proofs}.Prove(s.x, curve.Generator(), public, base, value, rand.Reader))
	return Share{Encode(value), [64]byte(must(proof.MarshalBinary()))}
}

// Verify reports whether share is a holder's part of base's power.
func (d *Dealing) Verify(holder uint16, base group.Element, share Share) bool {
	public, committed := d.publicKey(holder)
	value, inGroup := Decode(share.Value)
	var proof dleq.Proof
	if !committed || !inGroup || proof.UnmarshalBinary(curve, share.Proof[:]) != nil {
		return false
	}
	return dleq.Verifier{Params: proofs}.Verify(curve.Generator(), public, base, value, &proof)
}

// Combine returns a point's power, given the values of at least a threshold of verified
// shares, by holder. Which they are makes no difference.
func Combine(values map[uint16]Point) Point {
	var ids []group.Scalar
	var points []group.Element
	for holder, value := range values {
		if point, ok := Decode(value); ok {
			ids, points = append(ids, scalar(holder)), append(points, point)
		}
	}
	sum := curve.Identity()
	for i, point := range points {
		weight := polynomial.LagrangeBase(uint(i), ids, curve.NewScalar())
		sum.Add(sum, curve.NewElement().Mul(point, weight))
	}
	return Encode(sum)
}

func scalar(id uint16) group.Scalar { return curve.NewScalar().SetUint64(uint64(id)) }

// Encode encodes an element.
func Encode(e group.Element) Point { return Point(must(e.MarshalBinary())) }

// Decode reverses Encode, or returns false.
func Decode(p Point) (group.Element, bool) {
	e := curve.NewElement()
	return e, e.UnmarshalBinary(p[:]) == nil
}

// must is for calls that cannot fail in this group.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
