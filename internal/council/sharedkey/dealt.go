package sharedkey

import (
	"slices"

	"github.com/drand/kyber/share"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/record"
)

// Whole returns all of the key that Dealt makes from a secret.
func Whole(secret record.Seed) (*bls.Share, bls.Key) {
	private, public := keyPair(secret)
	return &bls.Share{V: private}, bls.Encode[bls.Key](public)
}

// Dealt returns a key for a test network, whose founder knows it and has every
// member's seed. Sealing is random, and all members must get the same state, so
// each share is hidden by a mask that comes from its holder's seed.
func Dealt(secret record.Seed, to *record.Roster, seeds []record.Seed) Key {
	whole, _ := Whole(secret)
	poly := share.NewPriPoly(group, int(to.Threshold), whole.V, stream(secret))
	_, commitments := poly.Commit(nil).Info()
	y := &ceremony{Holders: to.Members, Phase: dealt, Result: bls.NewSharing(commitments)}
	for _, seed := range seeds {
		m, _ := to.MemberByKey(seed.Signer().Key())
		mask, _ := keyPair(seed.Derive("mask", y.Result[0][:]))
		masked, _ := mask.Add(mask, poly.Eval(int(m.ID)).V).MarshalBinary()
		y.Packets = append(y.Packets, Packet{Phase: dealt, Sharing: bls.Sharing{m.ShareKey}, Items: []Item{{m.ID, masked}}})
	}
	return Key{held: y}
}

func (y *ceremony) unmask(seed record.Seed) *bls.Share {
	i := slices.IndexFunc(y.Packets, func(p Packet) bool { return p.Sharing.Key() == ShareKey(seed) })
	if i < 0 {
		return nil
	}
	item := y.Packets[i].Items[0]
	mask, _ := keyPair(seed.Derive("mask", y.Result[0][:]))
	return &bls.Share{I: int(item.Member), V: mask.Sub(group.Scalar().SetBytes(item.Data), mask)}
}
