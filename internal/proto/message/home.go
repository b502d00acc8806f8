package message

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/bls"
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
const MaxAvoid = 8

// AvoidIPv6 is no carrier's number. Among those to avoid, it says that the client
// cannot reach IPv6. A council ignores it until it has the fourth rules.
const AvoidIPv6 = 255

// A HomeRequest is a client's one request about its home, and the answer is a Decision.
//
//   - With a voucher it buys a home, which is the same however often it is asked for.
//   - With a voucher from an invitation, whose key is From, it buys that home for another key.
//     In a move From is the identity that is left, and the voucher's key signs apart: see SetGift.
//   - Without one it is a check-in, which fetches that answer again.
//   - With a complaint it asks what has become of the home's relays. A voucher is then
//     only an offer, which is spent if they are blocked, or gone with no successor.
//
// Every member gets the same home request, so that the council orders it once. One from an
// identity that the council has forgotten is Unknown; a voucher that is no good is Refused.
type HomeRequest struct {
	Identity record.Key
	Epoch    uint32 // the present one, so that an old request cannot be replayed as a check-in
	// Each member encrypts its part of the home's key to ReplyKey. Otherwise one member
	// could forward this request to the others as its own, and collect all the parts.
	ReplyKey record.BoxKey
	// Revision is the client's. The council spends no voucher for one that is too old.
	Revision  uint32
	Extension record.Extension // is for a move: see SetFull, SetLeaving and SetGift
	Voucher   *record.Voucher
	// Avoid numbers the carriers that seem not to work for the client, the worst first.
	Avoid []uint8
	// From is the identity that a moving client leaves. It signs too.
	From          *record.Key
	FromSignature *record.Signature
	Signature     record.Signature
	Complaint     *Complaint
	// Move is there exactly when From is an identity that is left.
	Move *Move
	// GiftSignature is there when a move is paid with an invitation: see SetGift.
	GiftSignature *record.Signature
}

func (*HomeRequest) Kind() Kind { return KindHome }

// A Complaint says that a home's relays do not work for one of its clients.
type Complaint struct {
	Time  time.Time    // when the latest dials that failed should have reached them
	Tried []record.Key // the relays that the client knows
	// Hasty says that the dials waited only a round trip, so a busy relay might still have
	// answered. It proves no block.
	Hasty bool
}

// MaxTried bounds Complaint.Tried.
const MaxTried = 2 * record.Seats

func (k *Complaint) Code(c *wire.Codec) {
	c.Time(&k.Time)
	wire.List(c, &k.Tried, MaxTried)
	c.Bool(&k.Hasty)
}

// SetFull names the relays that a moving client has reached, and that had no room for it.
func (m *HomeRequest) SetFull(relays []record.Key) {
	if relays = relays[:min(len(relays), record.Seats)]; len(relays) == 0 {
		return
	}
	field := []byte{byte(len(relays))}
	for _, key := range relays {
		field = append(field, key[:]...)
	}
	m.Extension = record.Extension(field)
}

// Full returns what SetFull was given. An extension that is too short for its count names none.
func (m *HomeRequest) Full() (relays []record.Key) {
	const size = len(record.Key{})
	field := []byte(m.Extension)
	if len(field) == 0 || len(field) < 1+size*int(field[0]) {
		return nil
	}
	for i := range int(field[0]) {
		relays = append(relays, record.Key(field[1+size*i:]))
	}
	return relays
}

// Leaving is what a moving client says, so that members do not spend its voucher when it would no longer want that.
type Leaving struct {
	Time time.Time // when it asked
	// Insists says that the council has just named a relay that it could not use. Otherwise it
	// would rather stay, if its home has a relay that is not in Tried.
	Insists bool
	Tried   []ShortKey
}

// A ShortKey is the start of a relay's key. Whole ones would not fit in an extension.
type ShortKey [8]byte

// Short returns the start of a key.
func Short(key record.Key) ShortKey { return ShortKey(key[:]) }

// SetLeaving must follow SetFull.
func (m *HomeRequest) SetLeaving(l Leaving) {
	field := binary.BigEndian.AppendUint64([]byte(cmp.Or(m.Extension, "\x00")), uint64(l.Time.UnixMilli()))
	if l.Insists {
		field = append(field, 1)
	} else {
		field = append(field, 0)
	}
	tried := l.Tried[:min(len(l.Tried), MaxTried)]
	field = append(field, byte(len(tried)))
	for _, key := range tried {
		field = append(field, key[:]...)
	}
	m.Extension = record.Extension(field)
}

// Leaving returns what SetLeaving was given. An older client gives nothing.
func (m *HomeRequest) Leaving() (l Leaving, ok bool) {
	l, _, ok = m.leaving()
	return l, ok
}

// leaving also returns the rest of the extension.
func (m *HomeRequest) leaving() (l Leaving, rest []byte, ok bool) {
	const fixed, size = 10, len(ShortKey{})
	field := []byte(m.Extension)
	if len(field) > 0 {
		field = field[min(len(field), 1+len(record.Key{})*int(field[0])):]
	}
	if len(field) < fixed || len(field) < fixed+size*int(field[9]) {
		return l, nil, false
	}
	l.Time, l.Insists = time.UnixMilli(int64(binary.BigEndian.Uint64(field))), field[8] != 0
	for key := range slices.Chunk(field[fixed:fixed+size*int(field[9])], size) {
		l.Tried = append(l.Tried, ShortKey(key))
	}
	return l, field[fixed+size*int(field[9]):], true
}

// MaxFullWithGift is the most relays that SetFull may be given, if the extension is to have room for SetGift.
const MaxFullWithGift = 3

// SetGift has an invitation's key hand its voucher over to the identity that a move is for.
// It must come before Sign.
func (m *HomeRequest) SetGift(network record.Hash, given record.Signer, identity record.Key) {
	m.GiftSignature = new(given.Sign(giftStatement(network, identity)))
}

func giftStatement(network record.Hash, identity record.Key) []byte {
	return record.Statement(network, "invited move", &identity)
}

// Gift returns the signature that SetGift added, if this is a move whose voucher needs one. It may be forged.
func (m *HomeRequest) Gift() (_ record.Signature, ok bool) {
	if m.Voucher == nil || m.From == nil || m.Complaint != nil || m.Voucher.Key == m.Identity || m.Invited() {
		return record.Signature{}, false
	}
	if m.GiftSignature == nil {
		return record.Signature{}, false
	}
	return *m.GiftSignature, true
}

// Invited reports whether the voucher's key hands the voucher over to the identity, as to a newcomer.
func (m *HomeRequest) Invited() bool {
	return m.Voucher != nil && m.From != nil && *m.From == m.Voucher.Key && m.Complaint == nil
}

// Complainant returns the identity whose home a complaint is about.
func (m *HomeRequest) Complainant() record.Key {
	if m.From != nil {
		return *m.From
	}
	return m.Identity
}

func (m *HomeRequest) body(c *wire.Codec) {
	m.Identity.Code(c)
	c.U32(&m.Epoch)
	m.ReplyKey.Code(c)
	c.U32(&m.Revision)
	m.Extension.Code(c)
	wire.Option(c, &m.Voucher)
	c.Bytes(&m.Avoid, MaxAvoid)
	wire.Option(c, &m.From)
	wire.Option(c, &m.Complaint)
	wire.Option(c, &m.Move)
	wire.Option(c, &m.GiftSignature)
	if leaves := m.Voucher != nil && m.From != nil && !m.Invited(); c.Reading() && leaves != (m.Move != nil) {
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
	if gift, ok := m.Gift(); ok {
		ownVoucher = verify(m.Voucher.Key, giftStatement(network, m.Identity), gift)
	}
	fromSigned := m.From == nil && m.FromSignature == nil ||
		m.From != nil && m.FromSignature != nil && verify(*m.From, statement, *m.FromSignature)
	if !ownVoucher || !fromSigned || !verify(m.Identity, statement, m.Signature) {
		return record.ErrForged
	}
	return nil
}

// VerifyComplainant checks only the signature of the identity that complains.
// That is enough to tell it of its own home.
func (m *HomeRequest) VerifyComplainant(network record.Hash) error {
	signature := &m.Signature
	if m.From != nil {
		signature = m.FromSignature
	}
	if signature == nil || !m.Complainant().Verify(m.statement(network), *signature) {
		return record.ErrForged
	}
	return nil
}

// A CheckResult is a council member's conclusion about a home request.
type CheckResult uint8

const (
	// Alive: a relay that was tried answers its portal, but may have been away when it was dialled.
	Alive CheckResult = iota
	// Refilled: the home has a live relay that was not tried.
	Refilled
	// Vacant: its relays are gone, and it cannot be given another now.
	Vacant
	// Unheard: its relay's portal is silent, so nobody can say what became of it.
	Unheard
	// HasHome: the home request's identity has a home, and any voucher is spent.
	HasHome
	// Stalled: its relay's portal is silent, and so is every other, or was just now; or that portal is overloaded,
	// and tells clients to wait. The fault is not the relay's.
	Stalled
	// Blocked: a relay was answering its portal while the client failed to reach it, but no voucher was spent.
	Blocked
	// Stay: the move was not made, because a successor exists or is due. Ask a Question.
	Stay

	// CheckResults is how many there are.
	CheckResults
)

// A Decision is one member's answer to a HomeRequest.
type Decision struct {
	Result CheckResult
	// Only with HasHome:
	Home    record.Home
	Part    []byte      // the member's part of the home's key; see SealPart
	Sharing bls.Sharing // of the council's key, to check the part by
	// Records are registrations for the present epoch, as far as the member has them:
	// with HasHome that home's, and with Refilled those of the relays not tried.
	Records [][]byte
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
}

// Reply returns the reply that carries d, with the part that members share marked as Common.
func (d *Decision) Reply() Reply {
	reply := Answer(d)
	reply.Common = len(wire.Marshal(wire.Func(d.codeCommon)))
	return reply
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
