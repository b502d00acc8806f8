package message

import (
	"time"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Vouch asks a council member to check a puzzle and sign the voucher. The
// answer is a record.Signature.
type Vouch struct {
	Voucher  record.Voucher // without signatures
	Solution []byte
}

// MaxSolution bounds a puzzle's solution.
const MaxSolution = 256

func (*Vouch) Kind() Kind { return KindVouch }

func (v *Vouch) Code(c *wire.Codec) {
	v.Voucher.Code(c)
	c.Bytes(&v.Solution, MaxSolution)
}

// MaxAvoid is the most carriers that a home request may ask to avoid.
const MaxAvoid = reach.MaxAvoid

// AvoidIPv6 is no carrier's number. Among those to avoid, it says that the client cannot reach IPv6.
const AvoidIPv6 = reach.NoIPv6

// A HomeRequest is a client's one request about its home, and the answer is a Decision.
//
//   - With a voucher it buys a home, which is the same however often it is asked for.
//   - With a voucher from an invitation, whose key is From, it buys that home for another key.
//   - With a voucher and a Move it buys one in place of From's. An invitation's key then signs apart: see SetGift.
//   - Without one it is a check-in, which fetches that answer again.
//
// Every member gets the same home request, so that the council orders it once. One from an
// identity that the council has forgotten is Unknown; for a voucher that is no good, see Worthless.
type HomeRequest struct {
	Identity record.Key
	Epoch    uint32 // the present one, so that an old request cannot be replayed as a check-in
	// Each member encrypts its part of the home's key to ReplyKey. Otherwise one member
	// could forward this request to the others as its own, and collect all the parts.
	ReplyKey record.BoxKey
	// Revision is the client's. The council spends no voucher for one that is too old.
	Revision uint32
	Voucher  *record.Voucher
	// Avoid numbers the carriers that seem not to work for the client, the worst first.
	Avoid []uint8
	// From is the identity that a moving client leaves. It signs too.
	From          *record.Key
	FromSignature *record.Signature
	Signature     record.Signature
	// Move is there exactly when From is an identity that is left.
	Move *Move
	// GiftSignature is there when a move is paid with an invitation: see SetGift.
	GiftSignature *record.Signature
	// Claim says to keep an invitation's voucher for Identity, and give no home yet.
	Claim bool
}

func (*HomeRequest) Kind() Kind { return KindHome }

// SetGift has an invitation's key hand its voucher over to the identity that a move is for.
// It must come before Sign.
func (m *HomeRequest) SetGift(network record.Hash, given record.Signer, identity record.Key) {
	m.GiftSignature = new(given.Sign(giftStatement(network, identity)))
}

func giftStatement(network record.Hash, identity record.Key) []byte {
	return record.Statement(network, "invited move", &identity)
}

// Invited reports whether the voucher's key hands the voucher over to the identity, as to a newcomer.
func (m *HomeRequest) Invited() bool {
	return m.Voucher != nil && m.From != nil && *m.From == m.Voucher.Key && m.Move == nil
}

func (m *HomeRequest) body(c *wire.Codec) {
	m.Identity.Code(c)
	c.U32(&m.Epoch)
	m.ReplyKey.Code(c)
	c.U32(&m.Revision)
	wire.Option(c, &m.Voucher)
	c.Bytes(&m.Avoid, MaxAvoid)
	wire.Option(c, &m.From)
	wire.Option(c, &m.Move)
	wire.Option(c, &m.GiftSignature)
	if c.Bool(&m.Claim); m.Claim && !m.Invited() {
		c.Fail("only an invitation can be claimed")
	}
	if leaves := m.Voucher != nil && m.From != nil && *m.From != m.Voucher.Key; c.Reading() && leaves != (m.Move != nil) {
		c.Fail("a request has a move exactly if it pays to leave a home")
	}
}

func (m *HomeRequest) Code(c *wire.Codec) {
	m.body(c)
	wire.Option(c, &m.FromSignature)
	m.Signature.Code(c)
}

func (m *HomeRequest) statement(network record.Hash) []byte {
	return record.Statement(network, "home request", wire.Func(m.body))
}

// Sign fills in Identity, Revision, From and the signatures. From may be nil.
func (m *HomeRequest) Sign(network record.Hash, identity record.Signer, from *record.Signer) {
	m.Identity, m.Revision, m.From, m.FromSignature = identity.Key(), record.Revision, nil, nil
	if from != nil {
		m.From = new(from.Key())
		m.FromSignature = new(from.Sign(m.statement(network)))
	}
	m.Signature = identity.Sign(m.statement(network))
}

// Verify checks the home request's own signatures, and that the voucher is for its
// identity or is handed over to it. It does not verify the voucher.
func (m *HomeRequest) Verify(network record.Hash) error {
	return m.VerifyWith(record.Key.Verify, network)
}

// VerifyWith is Verify, with another way to check each signature.
func (m *HomeRequest) VerifyWith(verify record.Verifier, network record.Hash) error {
	statement := m.statement(network)
	ownVoucher := m.Voucher == nil || m.Voucher.Key == m.Identity || m.Invited()
	if !ownVoucher && m.Move != nil && m.GiftSignature != nil {
		ownVoucher = verify(m.Voucher.Key, giftStatement(network, m.Identity), *m.GiftSignature)
	}
	fromSigned := m.From == nil && m.FromSignature == nil ||
		m.From != nil && m.FromSignature != nil && verify(*m.From, statement, *m.FromSignature)
	if !ownVoucher || !fromSigned || !verify(m.Identity, statement, m.Signature) {
		return record.ErrForged
	}
	return nil
}

// A Result is what came of a home request.
type Result uint8

const (
	// HasHome: the request's identity has a home, and any voucher is spent.
	HasHome Result = iota + 1
	// Stay: the move was not made, because a successor exists or is due. A Question tells more.
	Stay
	// Claimed: the voucher can buy a home for the request's identity alone.
	Claimed
	// NoHome: there is none to give for this voucher. It comes only in a Retry: see NoHomeYet.
	NoHome
	// NoGood: the voucher is spent, expired, void or forged. It comes only in a Refused: see Worthless.
	NoGood
)

// A Decision is one member's answer to a HomeRequest.
type Decision struct {
	Result Result
	// Only with HasHome:
	Home    record.Home
	Part    []byte      // the member's part of the home's key: bare under a ticket, and otherwise see SealPart
	Sharing bls.Sharing // of the council's key, to check the part by
	// Records are the home's registrations for the present epoch, as far as the member has them.
	Records [][]byte
	Receipt *HomeReceipt // only from a council of one
}

func (d *Decision) Code(c *wire.Codec) {
	if wire.OpenEnum(c, &d.Result); d.Result == HasHome {
		d.Home.Code(c)
		c.Bytes(&d.Part, record.EncapsulationSize+len(bls.Signature{})+16)
	}
	d.codeCommon(c)
}

// codeCommon codes the end of a decision, which is usually the same from every member.
func (d *Decision) codeCommon(c *wire.Codec) {
	if d.Result == HasHome {
		d.Sharing.Code(c)
	}
	codeRecords(c, &d.Records)
	if c.More() {
		wire.Option(c, &d.Receipt)
	}
}

// Reply returns the reply that carries d, with the part that members share marked as Common.
func (d *Decision) Reply() Reply {
	reply := Answer(d)
	reply.Common = len(wire.Marshal(wire.Func(d.codeCommon)))
	return reply
}

// NoHomeYet returns the Retry of a member that is well, but has no home to give.
func NoHomeYet(after time.Duration) Reply {
	reply := Later(after, "no home can be given just now")
	reply.Body = []byte{byte(NoHome)}
	return reply
}

// IsNoHome reports whether r, which answers a HomeRequest, is from NoHomeYet.
func (r Reply) IsNoHome() bool {
	return r.Status == Retry && len(r.Body) == 1 && Result(r.Body[0]) == NoHome
}

// Worthless returns the refusal of a voucher that can never buy a home. No other makes a client give one up.
func Worthless(reason string) Reply {
	reply := Decline(Refused, reason)
	reply.Body = []byte{byte(NoGood)}
	return reply
}

// IsWorthless reports whether r, which answers a HomeRequest, is from Worthless.
func (r Reply) IsWorthless() bool {
	return r.Status == Refused && len(r.Body) > 0 && Result(r.Body[0]) == NoGood
}

// SealPart sets Part, for the holder of a home request's ReplyKey.
func (d *Decision) SealPart(network record.Hash, to record.BoxKey, part bls.Signature) (err error) {
	d.Part, _, err = to.Seal(network, "home key", part[:])
	return err
}

// OpenPart reverses SealPart.
func (d *Decision) OpenPart(network record.Hash, box record.Box) (bls.Signature, error) {
	plain, _, err := box.Open(network, "home key", d.Part)
	if err != nil || len(plain) != len(bls.Signature{}) {
		return bls.Signature{}, record.ErrSealed
	}
	return bls.Signature(plain), nil
}
