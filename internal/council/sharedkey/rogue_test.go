package sharedkey

import (
	"fmt"
	"slices"
	"testing"

	"github.com/drand/kyber"
	"github.com/drand/kyber/encrypt/ecies"
	"github.com/drand/kyber/share"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

// rogueDeal returns a deal whose commitment takes given values at given members, though
// nobody need know their logarithms. Member -1 stands for the constant term. The victims,
// who must be too few to fix the polynomial, get good shares.
func rogueDeal(y *ceremony, values map[int]kyber.Point, victims []uint16) Packet {
	p := Packet{Session: y.Session, Phase: deal}
	var points []*share.PubShare
	for id, value := range values {
		points = append(points, &share.PubShare{I: id, V: value})
	}
	for _, id := range victims {
		private, public := keyPair(record.NewSeed())
		to, _ := ShareKey(seedOf(id)).PointOf(group)
		plain, _ := private.MarshalBinary()
		sealed, _ := ecies.Encrypt(group, to, plain, nil)
		p.Items = append(p.Items, Item{id, sealed})
		points = append(points, &share.PubShare{I: int(id), V: public})
	}
	coefficients := make([]kyber.Point, len(points))
	for i := range coefficients {
		coefficients[i] = group.Point().Null()
	}
	for _, at := range points {
		basis := share.CoefficientsToPriPoly(group, []kyber.Scalar{group.Scalar().One()})
		for _, other := range points {
			if other != at {
				slope := group.Scalar().Inv(group.Scalar().SetInt64(int64(at.I - other.I)))
				offset := group.Scalar().Mul(slope, group.Scalar().SetInt64(int64(-1-other.I)))
				basis = basis.Mul(share.CoefficientsToPriPoly(group, []kyber.Scalar{offset, slope}))
			}
		}
		for i, c := range basis.Coefficients() {
			coefficients[i].Add(coefficients[i], group.Point().Mul(c, at.V))
		}
	}
	p.Sharing = blssign.NewSharing(coefficients)
	return p
}

// goAlong has the hostile complain of nobody, and confirm what the first honest member did.
func (c *council) goAlong(hostile ...uint16) {
	for _, id := range hostile {
		c.hostile[id] = func(p *Packet) {
			if p.Phase != deal {
				p.Items = nil
			}
			if p.Phase == confirm && c.next != nil && len(c.next.said(confirm)) > 0 {
				p.Sharing = c.next.said(confirm)[0].Sharing
			}
		}
	}
}

// abstain has members speak in every phase, but deal nothing and check nothing.
func (c *council) abstain(ids ...uint16) {
	for _, id := range ids {
		c.hostile[id] = func(p *Packet) { p.Sharing, p.Items = nil, nil }
	}
}

// The last dealer cancels the others' constant terms. It can still give good shares to
// the t-1 honest members who check theirs.
func TestARogueDealerCannotChooseANewKey(t *testing.T) {
	tier.Slow(t)
	for _, size := range []struct{ n, hostile uint16 }{{4, 1}, {4, 2}, {7, 1}, {7, 3}, {16, 5}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			c := newCouncil(t, span(1, size.n)...)
			rogue := uint16(c.sitting.Threshold)
			honest, hostile := span(1, rogue-1), span(rogue, rogue+size.hostile-1)
			c.goAlong(hostile...)
			c.block()
			c.block(honest...)
			_, constant := keyPair(record.Seed{9})
			wanted := bls.Encode[bls.Key](constant)
			for _, p := range c.next.said(deal) {
				theirs, _ := p.Sharing.Key().PointOf(group)
				constant.Sub(constant, theirs)
			}
			p := c.next.said(deal)[0] // with all that it can copy from an honest deal
			forged := rogueDeal(c.next, map[int]kyber.Point{-1: constant}, honest)
			p.Sharing, p.Items = forged.Sharing, forged.Items
			c.Add(c.sitting, rogue, p)
			rest := span(rogue+size.hostile, size.n)
			c.abstain(rest...)
			for session := c.next.Session; c.held == nil && c.next.Session == session; {
				c.block(slices.Concat(honest, hostile, rest)...)
			}
			if c.held != nil && c.Sharing().Key() == wanted {
				t.Fatal("the rogue dealer chose the key")
			}
			for _, id := range rest {
				delete(c.hostile, id)
			}
			c.finish(span(1, size.n)...)
			c.wantShares(c.Sharing().Key(), honest...)
		})
	}
}

// In dealing an old key again, a rogue can choose the shares of members who abstain. But each
// honest member who responds takes one of its polynomial's t points, and so does the
// constant term: one chosen share more than is left, and the deal is dropped.
func TestARogueDealerChoosesFewerSharesThanItHad(t *testing.T) {
	tier.Slow(t)
	for _, n := range []uint16{7, 16} {
		for _, greedy := range []bool{false, true} {
			t.Run(fmt.Sprint(n, greedy), func(t *testing.T) {
				t.Parallel()
				c := newCouncil(t, span(1, n)...)
				c.finish(span(1, n)...)
				key, threshold := c.Sharing().Key(), uint16(c.sitting.Threshold)
				f := n - threshold
				hostile, honest, absent := span(1, f), span(f+1, threshold), span(threshold+1, n)
				c.goAlong(hostile...)
				c.abstain(absent...)
				c.coming = rosterOf(span(1, n-1)...)
				c.block()
				c.block(slices.Concat(honest, hostile[1:])...)

				// The new sharing at one point, as the first t deals would make it.
				y := c.next
				result := func(at int, rogues kyber.Point) kyber.Point {
					parts := []*share.PubShare{{I: 1, V: rogues}}
					for _, p := range y.said(deal) {
						points, _ := p.Sharing.Points(group)
						parts = append(parts, &share.PubShare{I: int(p.from), V: share.NewPubPoly(group, nil, points).Eval(at).V})
					}
					sum, _ := share.RecoverCommit(group, parts, int(threshold), int(n))
					return sum
				}
				old, _ := y.Old.Points(group)
				values := map[int]kyber.Point{-1: share.NewPubPoly(group, nil, old).Eval(1).V}
				weight := group.Scalar().One() // of the rogue's deal in the result
				for _, id := range span(2, threshold) {
					weight.Mul(weight, group.Scalar().Div(group.Scalar().SetInt64(int64(id)+1), group.Scalar().SetInt64(int64(id)-1)))
				}
				served, chosen := honest, slices.Concat(absent, hostile)[:y.threshold()-1-len(honest)]
				if greedy {
					served, chosen = honest[1:], slices.Concat(absent, hostile)[:len(chosen)+1]
				}
				known, public := keyPair(record.Seed{9})
				for _, id := range chosen {
					rest := result(int(id), group.Point().Null())
					values[int(id)] = group.Point().Mul(group.Scalar().Inv(weight), rest.Sub(public, rest))
				}
				c.Add(c.sitting, 1, rogueDeal(y, values, served))
				for c.coming != nil && c.next.Session == y.Session {
					c.block(span(1, n)...)
				}

				c.wantShares(key, honest...)
				if passed := c.coming == nil; passed == greedy {
					t.Fatalf("with %d shares chosen, the deal passed: %v", len(chosen), passed)
				}
				for _, id := range chosen {
					if guess := (&blssign.Share{I: int(id), V: known}); c.Sharing().Verify(nil, guess.Sign(nil)) == greedy {
						t.Errorf("member %d's share is not as the attack should leave it", id)
					}
				}
			})
		}
	}
}

// Three of seven are too many for the ledger, but should be too few to have the key.
func TestFalseConfirmationsCannotReplaceTheKey(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCouncil(t, span(1, 7)...)
	c.finish(span(1, 7)...)
	key := c.Sharing().Key()
	for _, id := range span(1, 3) {
		c.hostile[id] = in(confirm, func(p *Packet) { p.Sharing = bls.Sharing{ShareKey(seedOf(9))} })
	}
	c.coming = rosterOf(span(1, 8)...)
	c.finish(span(1, 8)...)
	c.wantShares(key, span(4, 8)...)
}
