package message

import (
	"time"

	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A Question asks a member how an identity's home stands. The answer is a Standing, and comes
// from memory. It can spend nothing. If enough members to include an honest one are
// asked, the portal watches the home's relay, so that later answers have a fresh fact.
type Question struct {
	Identity record.Key
	Time     time.Time  // the network's, to within two minutes
	Have     record.Key // the relay that fails the client; zero for none. No other is watched for it
	Renew    bool       // its registration is wanted all the same
	Need     time.Time  // a fact that was heard after this would be of use; zero if none is awaited
	// Without a Hold the answer comes at once. One lengthens the question, so an overloaded member
	// can see it without opening that, and finish with those whom it has begun to serve.
	Hold      *Hold
	Signature record.Signature
}

// MaxHold is the longest that a member holds a question.
const MaxHold = 5 * time.Second

// A Hold has a question answered only when there is news, or after some time. Package ask/member says what is news.
type Hold struct {
	For     time.Duration
	Known   Summary
	Serving bool // the client takes the relay to be serving its portal
}

func (h *Hold) Code(c *wire.Codec) {
	c.Duration(&h.For)
	h.Known.Code(c)
	c.Bool(&h.Serving)
}

func (*Question) Kind() Kind { return KindQuestion }

func (q *Question) body(c *wire.Codec) {
	q.Identity.Code(c)
	q.Unsigned().Code(c)
}

// Unsigned returns q without its identity and signature, as it goes under a ticket.
func (q *Question) Unsigned() Request { return (*unsignedQuestion)(q) }

type unsignedQuestion Question

func (*unsignedQuestion) Kind() Kind { return KindQuestion }

func (q *unsignedQuestion) Code(c *wire.Codec) {
	c.Time(&q.Time)
	q.Have.Code(c)
	c.Bool(&q.Renew)
	c.Time(&q.Need)
	if c.Reading() && q.Need.UnixMilli() == 0 {
		q.Need = time.Time{}
	}
	wire.Option(c, &q.Hold)
}

func (q *Question) Code(c *wire.Codec) {
	q.body(c)
	q.Signature.Code(c)
}

func (q *Question) statement(network record.Hash) []byte {
	return record.Statement(network, "question", wire.Func(q.body))
}

// Sign fills in Identity and Signature.
func (q *Question) Sign(network record.Hash, identity record.Signer) {
	q.Identity = identity.Key()
	q.Signature = identity.Sign(q.statement(network))
}

// Verify checks the signature.
func (q *Question) Verify(network record.Hash) error { return q.VerifyWith(record.Key.Verify, network) }

// VerifyWith is Verify, with another way to check it.
func (q *Question) VerifyWith(verify record.Verifier, network record.Hash) error {
	if !verify(q.Identity, q.statement(network), q.Signature) {
		return record.ErrForged
	}
	return nil
}

// A Prospect is what the ledger holds in store for a home.
type Prospect uint8

const (
	// Seated: it has a relay in service. If that is new to the client, it is a successor.
	Seated Prospect = iota
	// Due: its relay has gone, and a successor is being drawn, or it may be restarting.
	Due
	// NoneWillCome: its relay has gone, and it can be given no other now.
	NoneWillCome
	// Outage: no portal is heard, so no other home would be better.
	Outage
	// NoSTUN is Seated, for a relay behind NAT while the STUN servers are down. Nobody can dial it, so doubt does not run.
	NoSTUN

	// Prospects is how many there are.
	Prospects
)

func (p Prospect) String() string {
	return [...]string{"seated", "due", "none will come", "outage", "no STUN"}[min(p, NoSTUN)]
}

// A Standing is one member's answer to a Question. A false one cannot cost a voucher: the
// client verifies Record and Fact, and the ledger checks a move that rests on NoneWillCome.
type Standing struct {
	// Fact is the newest that the member has of Relay, if any.
	Fact *fact.Signed
	// Left says that a move from this identity has been spent. Its home is described all the same.
	Left     bool
	Prospect Prospect
	Relay    record.Key // the one in service; zero if there is none
	Record   []byte     // its registration for the present epoch, unless the client has it or the member does not
}

func (s *Standing) Code(c *wire.Codec) {
	wire.Option(c, &s.Fact)
	s.codeCommon(c)
}

// codeCommon codes the end of a standing, which is usually the same from every member.
func (s *Standing) codeCommon(c *wire.Codec) {
	c.Bool(&s.Left)
	c.Bool(new(bool)) // unused
	wire.Enum(c, &s.Prospect, NoSTUN)
	s.Relay.Code(c)
	c.Bytes(&s.Record, record.MaxRegistration)
}

// A Summary is as much of a Standing as comes from the ledger.
type Summary struct {
	Left     bool
	Prospect Prospect
	Relay    record.Key
}

// Summary returns that of s.
func (s *Standing) Summary() Summary {
	return Summary{s.Left, s.Prospect, s.Relay}
}

func (s *Summary) Code(c *wire.Codec) {
	c.Bool(&s.Left)
	c.Bool(new(bool)) // unused
	wire.Enum(c, &s.Prospect, NoSTUN)
	s.Relay.Code(c)
}

// Reply returns the reply that carries s, with the part that members share marked as Common.
func (s *Standing) Reply() Reply {
	reply := Answer(s)
	reply.Common = len(wire.Marshal(wire.Func(s.codeCommon)))
	return reply
}

// A Move is a client's decision to pay for another home. It is part of a HomeRequest, under both
// its signatures. The ledger leaves the voucher unspent if Time is over timing.MoveLife from its
// own, or the home has a relay other than Relay, or its Prospect is Due or Outage.
type Move struct {
	Time   time.Time  // the network's, when the client decided
	Relay  record.Key // the one that is left; zero with ForVacancy, so that any relay in service stops the move
	Reason Reason
}

func (m *Move) Code(c *wire.Codec) {
	c.Time(&m.Time)
	m.Relay.Code(c)
	wire.Enum(c, &m.Reason, ForDoubt)
}

// A Reason is why a client moves. It settles what the move counts against.
type Reason uint8

const (
	ForBlock    Reason = iota // its attempts failed while the relay was serving
	ForVacancy                // it was told NoneWillCome
	ForRoom                   // it reached the relay, which had no room
	ForUnusable               // the relay's registration is genuine, but the client cannot open it, or lacks its carrier or family
	ForDoubt                  // timing.DoubtBound has passed

	// Reasons is how many there are.
	Reasons
)

func (r Reason) String() string {
	return [...]string{"block", "vacancy", "room", "unusable", "doubt"}[min(r, ForDoubt)]
}
