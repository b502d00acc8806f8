package message

import (
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A PrivateRequest asks for a grant in a private relay's own home. The relay sends it to its
// portal, and that to each member, whose answer is its record.Vote for the Grant.
//
// The home follows from the key that signs the request. So nobody else can register
// there, and no request can lead to a grant in a home that the council has made.
type PrivateRequest struct {
	Owner      record.Key
	Epoch      uint32
	Relay      record.Key
	Commitment record.Hash
	Operator   record.Key
	SealingKey bls.Key // the relay's own, which takes the place of the council's
	Signature  record.Signature
}

func (*PrivateRequest) Kind() Kind { return KindPrivate }

func (q *PrivateRequest) body(c *wire.Codec) {
	q.Owner.Code(c)
	c.U32(&q.Epoch)
	q.Relay.Code(c)
	q.Commitment.Code(c)
	q.Operator.Code(c)
	q.SealingKey.Code(c)
}

func (q *PrivateRequest) Code(c *wire.Codec) {
	q.body(c)
	q.Signature.Code(c)
}

// Statement is what the Owner signs.
func (q *PrivateRequest) Statement(network record.Hash) []byte {
	return record.Statement(network, "private request", wire.Func(q.body))
}

// PrivateHome returns the home that belongs to an owner's key.
func PrivateHome(owner record.Key) record.Home {
	return record.Home{Secret: record.Seed(record.Sum("private home", owner[:]))}
}

// Grant returns the grant that q asks for, given its epoch's beacon.
func (q *PrivateRequest) Grant(beacon record.Hash) record.Grant {
	home := PrivateHome(q.Owner)
	return record.Grant{
		Epoch: q.Epoch, Region: keyspace.NewRegionSecret(home.Secret, beacon).Region(), Relay: q.Relay,
		Commitment: q.Commitment, Operator: q.Operator, Home: home.Name(), Council: q.SealingKey,
	}
}

// At each start a private relay tells the council of its last MaxRevokedInAll revoked links, MaxRevoked at a time.
const MaxRevoked, MaxRevokedInAll = 16, 240

// RevocationOf returns what a private relay makes known once it has revoked the link with that secret.
// Nobody else can make it, so the relay believes it from anyone. It tells nothing of the link.
func RevocationOf(secret record.Seed) record.Hash { return record.Hash(secret.Derive("revocation")) }

// RevocationName lets a relay ask for a revocation without making it.
func RevocationName(revocation record.Hash) record.Hash {
	return record.Sum("revocation", revocation[:])
}

// Revocations has members remember a private relay's revocations, in case its disk goes back. It
// travels like a PrivateRequest. The answer is the revocation that is asked for, or a zero hash.
type Revocations struct {
	Relay   record.Key
	Revoked []record.Hash
	Ask     record.Hash // a RevocationName
}

func (*Revocations) Kind() Kind { return KindRevocations }

func (q *Revocations) Code(c *wire.Codec) {
	q.Relay.Code(c)
	wire.List(c, &q.Revoked, MaxRevoked)
	q.Ask.Code(c)
}
