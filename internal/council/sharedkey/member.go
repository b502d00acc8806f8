package sharedkey

import (
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"github.com/drand/kyber"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/share/dkg"
	"github.com/drand/kyber/sign"
	"github.com/drand/kyber/sign/schnorr"
	"github.com/drand/kyber/util/random"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/bls/consttime"
	"example.com/hopscotch/internal/proto/record"
)

// A member stores nothing of a ceremony. Each time it has to send a packet,
// it runs the library over the transcript so far, with randomness derived from its seed.

const sealedShareSize = len(bls.Key{}) + 32 + 16

// A dealer chooses the point by which a holder multiplies its key, so that must take constant time.
var group dkg.Suite = consttime.G2{}

func stream(seed record.Seed) kyber.XOF { return group.XOF(seed[:]) }

func keyPair(seed record.Seed) (kyber.Scalar, kyber.Point) {
	private := group.Scalar().Pick(stream(seed.Derive("share key")))
	return private, group.Point().Mul(private, nil)
}

// ShareKey returns the key to which shares are sealed for the member with this seed.
func ShareKey(seed record.Seed) bls.Key {
	_, public := keyPair(seed)
	return bls.Encode[bls.Key](public)
}

// seeded makes the library choose the same polynomial each time that it is run.
type seeded struct {
	dkg.Suite
	seed record.Seed
}

func (s seeded) RandomStream() cipher.Stream { return stream(s.seed) }

// unsigned leaves the library's bundles unsigned, since the ledger's entries are signed.
type unsigned struct{ sign.Scheme }

func (unsigned) Sign(kyber.Scalar, []byte) ([]byte, error) { return nil, nil }

// proofStatement is what a new key's dealer signs with its constant term, as in FROST. Otherwise
// the last could cancel the others' terms, and choose the key: it can give good shares
// to t-1 members without knowing its polynomial.
func (y *ceremony) proofStatement(dealer uint16) []byte {
	return binary.BigEndian.AppendUint16(y.Session[:], dealer)
}

// config describes the ceremony to a holder or, given its old share, to a dealer.
// An old key's dealers have other keys than its holders. So a dealer seals a share to
// itself like any other, and a holder needs no earlier transcript.
func (y *ceremony) config(seed record.Seed, old *blssign.Share) *dkg.Config {
	dealing := seed.Derive("dealing", y.Session[:])
	c := &dkg.Config{
		Suite: seeded{group, dealing}, Reader: stream(dealing.Derive("secret")), UserReaderOnly: true,
		Nonce: y.Session[:], Auth: unsigned{}, Threshold: y.threshold(), OldThreshold: len(y.Old),
	}
	c.Longterm, _ = keyPair(seed)
	for _, m := range y.Holders {
		public, _ := m.ShareKey.PointOf(group) // checked with the roster
		c.NewNodes = append(c.NewNodes, dkg.Node{Index: dkg.Index(m.ID), Public: public})
	}
	if y.Old == nil {
		return c
	}
	c.PublicCoeffs, _ = y.Old.Points(group) // an honest member has confirmed them
	private, public := keyPair(dealing)
	for _, id := range y.Dealers {
		dealer := dkg.Node{Index: dkg.Index(id), Public: group.Point().Base()}
		if old != nil && old.I == int(id) {
			dealer.Public = public
			c.Longterm, c.Share = private, &dkg.DistKeyShare{Share: (*share.PriShare)(old)}
			// The library lets only holders justify. No member is number 0, so that share is never sent.
			c.NewNodes = append(c.NewNodes, dkg.Node{Index: 0, Public: public})
		}
		c.OldNodes = append(c.OldNodes, dealer)
	}
	return c
}

// bundles puts a transcript in the library's form, and leaves out malformed deals.
func (y *ceremony) bundles(packets []Packet) (deals []*dkg.DealBundle, responses []*dkg.ResponseBundle, justified []*dkg.JustificationBundle) {
	for _, p := range packets {
		d := &dkg.DealBundle{DealerIndex: dkg.Index(p.from), SessionID: y.Session[:]}
		r := &dkg.ResponseBundle{ShareIndex: dkg.Index(p.from), SessionID: y.Session[:]}
		j := &dkg.JustificationBundle{DealerIndex: dkg.Index(p.from), SessionID: y.Session[:]}
		for _, item := range p.Items {
			id := dkg.Index(item.Member)
			d.Deals = append(d.Deals, dkg.Deal{ShareIndex: id, EncryptedShare: item.Data})
			r.Responses = append(r.Responses, dkg.Response{DealerIndex: id, Status: dkg.Complaint})
			j.Justifications = append(j.Justifications, dkg.Justification{ShareIndex: id, Share: group.Scalar().SetBytes(item.Data)})
		}
		switch p.Phase {
		case deal:
			// The library would evict these without complaints, and holders could then disagree.
			stray := slices.ContainsFunc(p.Items, func(item Item) bool { return !y.holds(item.Member) })
			points, err := p.Sharing.Points(group)
			wellFormed := err == nil && !stray && len(points) == y.threshold()
			if wellFormed && (y.Old != nil || schnorr.Verify(group, points[0], y.proofStatement(p.from), p.Proof) == nil) {
				d.Public = points
				deals = append(deals, d)
			}
		case respond:
			responses = append(responses, r)
		case justify:
			justified = append(justified, j)
		}
	}
	return deals, responses, justified
}

// replay runs the library over a transcript, and returns what the member would say
// in each phase, and its share of the result. An error there means only that the
// member has no part in some step, or that the ceremony has failed so far.
func (y *ceremony) replay(c *dkg.Config, packets []Packet) (say [done + 1]Packet, own *blssign.Share) {
	generator, err := dkg.NewDistKeyHandler(c)
	if err != nil {
		return say, nil
	}
	deals, responses, justified := y.bundles(packets)
	if bundle, err := generator.Deals(); err == nil {
		say[deal].Sharing = blssign.NewSharing(bundle.Public)
		for _, d := range bundle.Deals {
			say[deal].Items = append(say[deal].Items, Item{uint16(d.ShareIndex), d.EncryptedShare})
		}
	}
	if bundle, _ := generator.ProcessDeals(deals); bundle != nil {
		for _, r := range bundle.Responses {
			say[respond].Items = append(say[respond].Items, Item{Member: uint16(r.DealerIndex)})
		}
	}
	result, bundle, err := generator.ProcessResponses(responses)
	if bundle != nil {
		for _, j := range bundle.Justifications {
			value, _ := j.Share.MarshalBinary() // cannot fail on this curve
			say[justify].Items = append(say[justify].Items, Item{uint16(j.ShareIndex), value})
		}
	}
	if result == nil && err == nil {
		result, err = generator.ProcessJustifications(justified)
	}
	if result == nil || err != nil {
		return say, nil
	}
	say[confirm].Sharing = blssign.NewSharing(result.Key.Commits)
	return say, (*blssign.Share)(result.Key.Share)
}

// speak returns a member's packet for this phase. Old is its share of the old key, if any.
func (y *ceremony) speak(id uint16, seed record.Seed, old *blssign.Share) *Packet {
	if y.Phase != deal && y.Phase != justify {
		old = nil
	}
	say, _ := y.replay(y.config(seed, old), y.Packets)
	p := say[y.Phase]
	if y.Phase == deal && y.Old == nil {
		constant := group.Scalar().Pick(random.New(y.config(seed, nil).Reader)) // as the library picks it
		p.Proof, _ = schnorr.Sign(group, constant, y.proofStatement(id))        // cannot fail on this curve
	}
	// All complain of a deal that came too late. To justify it would publish their shares.
	if y.Phase == justify && !y.spoke(id, deal) {
		p = Packet{}
	}
	p.Session, p.Phase = y.Session, y.Phase
	return &p
}

// share returns a holder's share of the result, or nil if a dealer cheated it.
func (y *ceremony) share(seed record.Seed) *blssign.Share {
	if known, ok := y.shares.Load(seed); ok {
		return known.(*blssign.Share)
	}
	say, own := y.replay(y.config(seed, nil), y.Packets)
	if !slices.Equal(say[confirm].Sharing, y.Result) {
		own = nil
	}
	y.shares.Store(seed, own)
	return own
}
