// Package oprf is the threshold oblivious pseudorandom function of Jarecki,
// Kiayias, Krawczyk and Xu ("TOPPSS", section 3), with a proof for each share. Its
// value for an input is Hash(input, H(input)^x, ...), for the secret x of each
// dealing in the key. The holders see only a random point, and the asker learns
// only the value that it asked for.
//
// It trusts that one of the key's dealers is honest, and that fewer than a
// threshold of holders are hostile. It has no network, disk or clock.
package oprf

import (
	"crypto/rand"
	"maps"

	"github.com/cloudflare/circl/group"

	"example.com/hopscotch/internal/proto/threshold"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// purpose must differ from the coin's. Holders raise any point that they are sent,
// so a dealer who could pass a coin's dealing off as one of these would learn
// every beacon.
const purpose = "oprf secret"

var curve = group.Ristretto255

// A Dealing shares one secret of the key among a council.
type Dealing struct{ threshold.Dealing }

// Deal shares a fresh secret, so that it takes needed of the holders to use it.
func Deal(network record.Hash, holders []record.Member, needed int) Dealing {
	return Dealing{threshold.Deal(network, purpose, holders, needed)}
}

// Serves reports whether the dealer gave a holder a good secret.
func (d *Dealing) Serves(network record.Hash, holder uint16, box record.Box) bool {
	_, good := d.Open(network, purpose, holder, box)
	return good
}

// An Evaluation is one holder's answer to a query, with a part for each dealing.
type Evaluation struct{ Parts []Part }

// A Part is a holder's answer under one dealing.
type Part struct {
	Commitments []threshold.Point // the dealing's
	Share       *threshold.Share  // nil if the dealer cheated this holder
}

func (e *Evaluation) Code(c *wire.Codec) { wire.List(c, &e.Parts, record.MaxMembers) }

func (p *Part) Code(c *wire.Codec) {
	wire.List(c, &p.Commitments, record.MaxMembers)
	wire.Option(c, &p.Share)
}

// keyID names the key that e claims to be under.
func (e *Evaluation) keyID() record.Hash {
	return record.Sum("oprf key", wire.Marshal(wire.Func(func(c *wire.Codec) {
		wire.ListOf(c, &e.Parts, record.MaxMembers, func(p *Part) { wire.List(c, &p.Commitments, record.MaxMembers) })
	})))
}

// Evaluate returns a holder's answer to a blinded point.
func Evaluate(network record.Hash, key []Dealing, holder uint16, box record.Box, blinded threshold.Point) (*Evaluation, error) {
	base, ok := threshold.Decode(blinded)
	if !ok || base.IsIdentity() {
		return nil, wire.ErrMalformed
	}
	e := &Evaluation{Parts: make([]Part, len(key))}
	for i, d := range key {
		e.Parts[i].Commitments = d.Commitments
		if secret, good := d.Open(network, purpose, holder, box); good {
			e.Parts[i].Share = new(secret.Share(base))
		}
	}
	return e, nil
}

// A Query gathers holders' answers for one input. It is not safe for concurrent use.
type Query struct {
	input     []byte
	blind     group.Scalar
	blinded   group.Element
	witnesses int
	// Until a key is believed, answers wait here, so that a liar's costs no proofs.
	waiting map[uint16]*Evaluation
	key     record.Hash
	values  []map[uint16]threshold.Point // verified; for each dealing, by holder
}

// NewQuery blinds an input. A key is believed once witnesses of the holders have
// named it, which must be enough to include an honest one.
func NewQuery(input []byte, witnesses int) *Query {
	blind := curve.RandomNonZeroScalar(rand.Reader)
	point := curve.HashToElement(input, []byte("hopscotch/1 oprf"))
	return &Query{
		input: input, blind: blind, blinded: curve.NewElement().Mul(point, blind),
		witnesses: witnesses, waiting: map[uint16]*Evaluation{},
	}
}

// Blinded returns what to send to the holders.
func (q *Query) Blinded() threshold.Point { return threshold.Encode(q.blinded) }

// Add counts a holder's answer, and returns the value if there are now enough.
func (q *Query) Add(holder uint16, e *Evaluation) (value record.Hash, done bool) {
	q.waiting[holder] = e
	key := e.keyID()
	agreeing := maps.Clone(q.waiting)
	maps.DeleteFunc(agreeing, func(_ uint16, other *Evaluation) bool { return other.keyID() != key })
	if key != q.key {
		if len(agreeing) < q.witnesses {
			return value, false
		}
		q.key, q.values = key, nil
		for range e.Parts {
			q.values = append(q.values, map[uint16]threshold.Point{})
		}
	}
	for from, answer := range agreeing {
		q.verify(from, answer)
		delete(q.waiting, from)
	}
	for i, part := range e.Parts {
		if len(q.values[i]) < len(part.Commitments) {
			return value, false
		}
	}
	return q.unblind(), true
}

// verify keeps the good shares of an answer under the key that is believed.
func (q *Query) verify(holder uint16, e *Evaluation) {
	for i, part := range e.Parts {
		dealing := threshold.Dealing{Commitments: part.Commitments}
		if part.Share != nil && dealing.Verify(holder, q.blinded, *part.Share) {
			q.values[i][holder] = part.Share.Value
		}
	}
}

func (q *Query) unblind() record.Hash {
	inverse := curve.NewScalar().Inv(q.blind)
	var powers []byte
	for _, values := range q.values {
		blinded, _ := threshold.Decode(threshold.Combine(values)) // a sum of elements is one
		power := threshold.Encode(curve.NewElement().Mul(blinded, inverse))
		powers = append(powers, power[:]...)
	}
	input := record.Digest(q.input)
	return record.Sum("oprf value", input[:], powers)
}
