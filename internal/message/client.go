package message

import (
	"time"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// Vouch asks a council member to check a puzzle and sign the voucher. The
// answer is a record.Signature.
type Vouch struct {
	Voucher  record.Voucher // without signatures
	Solution []byte
}

func (*Vouch) Kind() Kind { return KindVouch }

func (v *Vouch) Code(c *wire.Codec) {
	v.Voucher.Code(c)
	c.Bytes(&v.Solution, MaxSolution)
}

// MaxAvoid is the most carriers that a claim may ask to avoid.
const MaxAvoid = 8

// A Claim is an identity's signed request for its home. Every member gets the
// same one, so that the council orders it once.
type Claim struct {
	Identity record.Key
	Epoch    uint32 // the present one, so that an old claim is no check-in
	// ReplyKey receives each member's part of the home's key. Were those sent only
	// inside the parcel, one member could replay the claim and collect them all.
	ReplyKey record.BoxKey
	// Voucher is nil in a check-in, which only fetches the answer again.
	Voucher *record.Voucher
	// Avoid numbers the carriers that seem not to work for the client, the worst first.
	Avoid []uint8
	// From is the identity that a re-hopping client leaves. It signs too.
	From          *record.Key
	FromSignature *record.Signature
	Signature     record.Signature
	// Complaint makes this the claim of a Check. The voucher is then spent only
	// if the complainant's home has nothing more to offer.
	Complaint *Complaint
}

// A Complaint says that a home's relays do not work for one of its members.
type Complaint struct {
	Time  time.Time
	Tried []record.Key // the relays that the client knows
	// Certain says that lost packets cannot explain the failure. Without it a client
	// is moved from a live relay only if others have lately left that too.
	Certain bool
}

// MaxTried bounds Complaint.Tried.
const MaxTried = 2 * record.Seats

func (k *Complaint) Code(c *wire.Codec) {
	c.Time(&k.Time)
	wire.List(c, &k.Tried, MaxTried)
	c.Bool(&k.Certain)
}

// Complainant returns the identity whose home a complaint is about.
func (m *Claim) Complainant() record.Key {
	if m.From != nil {
		return *m.From
	}
	return m.Identity
}

func (m *Claim) body(c *wire.Codec) {
	m.Identity.Code(c)
	c.U32(&m.Epoch)
	m.ReplyKey.Code(c)
	wire.Option(c, &m.Voucher)
	c.Bytes(&m.Avoid, MaxAvoid)
	wire.Option(c, &m.From)
	wire.Option(c, &m.Complaint)
}

func (m *Claim) Code(c *wire.Codec) {
	m.body(c)
	wire.Option(c, &m.FromSignature)
	m.Signature.Code(c)
}

func (m *Claim) statement(network record.Hash) []byte {
	return record.Statement(network, "claim", wire.Func(m.body))
}

// Sign fills in Identity, From and the signatures. From may be nil.
func (m *Claim) Sign(network record.Hash, identity record.Signer, from *record.Signer) {
	m.Identity, m.From, m.FromSignature = identity.Key(), nil, nil
	if from != nil {
		m.From = new(from.Key())
		m.FromSignature = new(from.Sign(m.statement(network)))
	}
	m.Signature = identity.Sign(m.statement(network))
}

// Verify checks the claim's own signatures, and that the voucher is for its
// identity. It does not verify the voucher.
func (m *Claim) Verify(network record.Hash) error {
	statement := m.statement(network)
	if m.Voucher != nil && m.Voucher.Key != m.Identity ||
		(m.From == nil) != (m.FromSignature == nil) ||
		!m.Identity.Verify(statement, m.Signature) ||
		m.From != nil && !m.From.Verify(statement, *m.FromSignature) {
		return record.ErrForged
	}
	return nil
}

// Redeem asks a council member for an identity's home. The answer is Redeemed,
// and is the same however often it is asked. A check-in by an identity that
// the council has forgotten is Unknown; a voucher that is no good is Refused.
type Redeem struct {
	Claim Claim
	Full  bool // send the home's registrations too
}

func (*Redeem) Kind() Kind { return KindRedeem }

func (r *Redeem) Code(c *wire.Codec) {
	r.Claim.Code(c)
	c.Bool(&r.Full)
}

// Redeemed is one member's answer to Redeem.
type Redeemed struct {
	Home record.Home
	Part []byte // the member's part of the home's key; see SealPart
	// The rest is likely to be the same from every member.
	Sharing bls.Sharing // of the council's key, to check the part by
	Records [][]byte    // for the present epoch, as far as the member has them
}

func (r *Redeemed) Code(c *wire.Codec) {
	r.Home.Code(c)
	c.Bytes(&r.Part, record.EncapsulationSize+len(bls.Signature{})+16)
	r.Sharing.Code(c)
	codeRecords(c, &r.Records)
}

// Answer returns the reply that carries body, which ends in r. What other members
// are likely to send too goes in its enclosure.
func (r *Redeemed) Answer(body wire.Coder) Reply {
	reply := Answer(body)
	reply.Common = len(wire.Marshal(wire.Func(func(c *wire.Codec) { codeRecords(c, &r.Records) })))
	if len(r.Sharing) > 0 {
		reply.Common += len(wire.Marshal(&r.Sharing))
	}
	return reply
}

// SealPart sets Part, for the holder of a claim's ReplyKey.
func (r *Redeemed) SealPart(network record.Hash, to record.BoxKey, part bls.Signature) (err error) {
	r.Part, _, err = to.Seal(network, "home key", part[:])
	return err
}

// OpenPart reverses SealPart.
func (r *Redeemed) OpenPart(network record.Hash, box record.Box) (bls.Signature, error) {
	plain, _, err := box.Open(network, "home key", r.Part)
	if err != nil || len(plain) != len(bls.Signature{}) {
		return bls.Signature{}, record.ErrSealed
	}
	return bls.Signature(plain), nil
}

// Check is the one request of a client whose relays do not work. Its claim has a
// Complaint and, if the client has one to spare, a voucher. The answer is a Verdict.
type Check struct {
	Claim Claim
	Full  bool // send the registrations too
}

func (*Check) Kind() Kind { return KindCheck }

func (k *Check) Code(c *wire.Codec) {
	k.Claim.Code(c)
	c.Bool(&k.Full)
	if k.Claim.Complaint == nil {
		c.Fail("a check needs a complaint")
	}
}

// A Finding is what a member learned about a home's relays.
type Finding uint8

const (
	// Alive: a relay that was tried answers its portal, so it must be blocked.
	Alive Finding = iota
	// Refilled: the home has a live, registered relay that was not tried.
	Refilled
	// Vacant: its relays are gone, and it cannot be given another now.
	Vacant
	// Unheard: its relay's portal is silent, so nobody can say what became of it.
	Unheard
	// Moved: the voucher was spent, and the verdict has the new home.
	Moved
	// Stalled: its relay's portal is silent, and so is every other. A move would not help.
	Stalled
)

// A Verdict is one member's answer to Check.
type Verdict struct {
	Finding Finding
	// Redeemed is the new home if the finding is Moved. If it is Refilled there are
	// only Records: those of the relays not tried.
	Redeemed
}

func (v *Verdict) Code(c *wire.Codec) {
	if wire.Enum(c, &v.Finding, Stalled); v.Finding == Moved {
		v.Redeemed.Code(c)
	} else {
		codeRecords(c, &v.Records)
	}
}
