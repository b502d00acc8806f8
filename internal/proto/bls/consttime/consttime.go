// Package consttime lets kyber's protocols run on circl's BLS12-381, whose arithmetic takes the same time
// for every secret. Kyber's own adapter draws other scalars from a seed than package bls's suite does, which
// would change every member's keys. This one draws, encodes and accepts just what that suite does.
//
// It trusts that a scalar which is made by SetInt64 is no secret. It has no network, disk or clock.
package consttime

import (
	"crypto/cipher"
	"math/bits"

	"github.com/drand/kyber"
	circl "github.com/drand/kyber/pairing/circl_bls12381"
)

// G2 is the group of keys, with the hashes that a ceremony needs.
type G2 struct{ circl.Suite }

func (G2) ScalarLen() int       { return circl.G2.ScalarLen() }
func (G2) PointLen() int        { return circl.G2.PointLen() }
func (G2) Scalar() kyber.Scalar { return new(scalar) }
func (G2) Point() kyber.Point   { return new(point).Null() }

// NewG1 returns a point of the group of signatures.
func NewG1() kyber.Point { return circl.G1.Point() }

// Pair pairs a point from NewG1 with one of G2.
func Pair(a, b kyber.Point) kyber.Point { return circl.Suite{}.Pair(a, element(b)) }

type point struct{ circl.G2Elt }

func element(p kyber.Point) *circl.G2Elt { return &p.(*point).G2Elt }

// is returns p, after an operation that has set it.
func (p *point) is(kyber.Point) kyber.Point { return p }

func (p *point) Equal(q kyber.Point) bool         { return p.G2Elt.Equal(element(q)) }
func (p *point) Clone() kyber.Point               { return new(*p) }
func (p *point) Null() kyber.Point                { return p.is(p.G2Elt.Null()) }
func (p *point) Base() kyber.Point                { return p.is(p.G2Elt.Base()) }
func (p *point) Pick(r cipher.Stream) kyber.Point { return p.is(p.G2Elt.Pick(r)) }
func (p *point) Set(a kyber.Point) kyber.Point    { return p.is(p.G2Elt.Set(element(a))) }
func (p *point) Neg(a kyber.Point) kyber.Point    { return p.is(p.G2Elt.Neg(element(a))) }
func (p *point) Add(a, b kyber.Point) kyber.Point { return p.is(p.G2Elt.Add(element(a), element(b))) }
func (p *point) Sub(a, b kyber.Point) kyber.Point { return p.is(p.G2Elt.Sub(element(a), element(b))) }

// Mul takes a scalar of either suite.
func (p *point) Mul(by kyber.Scalar, q kyber.Point) kyber.Point {
	if q == nil {
		q = new(point).Base()
	}
	s := scalarOf(by)
	if s.public == 0 {
		return p.is(p.G2Elt.Mul(&s.Scalar, element(q)))
	}
	// Most of a ceremony's products are by members' numbers, which have only a few bits.
	sum := new(point).Null()
	for i := bits.Len64(s.public) - 1; i >= 0; i-- {
		if sum.Add(sum, sum); s.public>>i&1 == 1 {
			sum.Add(sum, q)
		}
	}
	return p.Set(sum)
}
