// Package bls is drand/kyber's threshold BLS signatures on BLS12-381, in the forms
// that go on the wire. A message has one signature under a key. Any threshold of
// the key's holders can make it, and fewer learn nothing about it. This package verifies,
// combines and encrypts; package blssign signs.
//
// It trusts the caller for which key is the council's. It has no network, disk or clock.
package bls

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/drand/kyber"
	bls12381 "github.com/drand/kyber-bls12381"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/sign/tbls"

	"example.com/hopscotch/internal/proto/wire"
)

// Suite has keys on G2, and signatures and hashed messages on G1.
var Suite = bls12381.NewBLS12381Suite()

// Scheme is the threshold signature scheme.
var Scheme = tbls.NewThresholdSchemeOnG1(Suite)

// maxThreshold bounds what is read. It is the size of the largest council.
const maxThreshold = 16

type (
	// A Key is a compressed point of G2. It may be invalid.
	Key [96]byte
	// A Signature is a compressed point of G1. It may be invalid.
	Signature [48]byte
	// A Sharing is the public side of a shared key: commitments to a polynomial's
	// coefficients. Their number is the threshold. A key that is shared again has
	// another Sharing, and partial signatures under the two do not combine.
	Sharing []Key
)

// A Partial is a partial signature, or "part": what one member's share of a key signs.
type Partial struct {
	Member uint16
	Value  Signature
}

func (k *Key) Code(c *wire.Codec)       { c.Fixed(k[:]) }
func (s *Signature) Code(c *wire.Codec) { c.Fixed(s[:]) }
func (s *Sharing) Code(c *wire.Codec)   { wire.List(c, (*[]Key)(s), maxThreshold) }

func (p *Partial) Code(c *wire.Codec) {
	c.U16(&p.Member)
	p.Value.Code(c)
}

func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

func (k *Key) UnmarshalText(text []byte) error {
	if len(text) != 2*len(k) {
		return errors.New("want 192 hexadecimal digits")
	}
	_, err := hex.Decode(k[:], text)
	return err
}

// Encode compresses a point, into a Key if it is on G2 and a Signature if on G1.
func Encode[T Key | Signature](p kyber.Point) T {
	b, _ := p.MarshalBinary() // cannot fail on this curve
	return T(b)
}

// Point decodes k, and checks that it is in the group.
func (k Key) Point() (kyber.Point, error) { return k.PointOf(Suite.G2()) }

// PointOf is Point, for either implementation of the group.
func (k Key) PointOf(g kyber.Group) (kyber.Point, error) {
	p := g.Point()
	return p, p.UnmarshalBinary(k[:])
}

// Point decodes s, and checks that it is in the group.
func (s Signature) Point() (kyber.Point, error) {
	p := Suite.G1().Point()
	return p, p.UnmarshalBinary(s[:])
}

// Points decodes the commitments.
func (s Sharing) Points(g kyber.Group) (points []kyber.Point, err error) {
	points = make([]kyber.Point, len(s))
	for i := 0; i < len(s) && err == nil; i++ {
		points[i], err = s[i].PointOf(g)
	}
	return points, err
}

// Key returns the key that is shared. The Sharing must not be empty.
func (s Sharing) Key() Key { return s[0] }

// Verify reports whether p is its member's part of a message's signature.
func (s Sharing) Verify(message []byte, p Partial) bool {
	points, err := s.Points(Suite.G2())
	signed := slices.Concat(binary.BigEndian.AppendUint16(nil, p.Member), p.Value[:])
	return err == nil && len(s) > 0 && Scheme.VerifyPartial(share.NewPubPoly(Suite.G2(), nil, points), message, signed) == nil
}

// Verify reports whether sig is a message's signature.
func (k Key) Verify(message []byte, sig Signature) bool {
	point, err := k.Point()
	return err == nil && Scheme.VerifyRecovered(point, message, sig[:]) == nil
}

// SignAlone returns the key that belongs to a seed and is not shared, and its signature of a message.
func SignAlone(seed [32]byte, message []byte) (Key, Signature) {
	secret := Suite.G2().Scalar().SetBytes(seed[:])
	signed, _ := Scheme.Sign(&share.PriShare{V: secret}, message) // cannot fail on this curve
	return Encode[Key](Suite.G2().Point().Mul(secret, nil)), Signature(signed[2:])
}

// Combine makes a signature from the parts of a threshold of members. It verifies
// nothing: either verify each part first, or verify the result, which is cheaper.
func Combine(parts []Partial, threshold int) (Signature, error) {
	var shares []*share.PubShare
	for _, p := range parts {
		if point, err := p.Value.Point(); err == nil {
			shares = append(shares, &share.PubShare{I: int(p.Member), V: point})
		}
	}
	whole, err := share.RecoverCommit(Suite.G1(), shares, threshold, len(shares))
	if err != nil {
		return Signature{}, err
	}
	return Encode[Signature](whole), nil
}
