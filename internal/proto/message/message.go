// Package message defines the requests that clients and relays send, their replies, and
// how both are encrypted. It has no network, disk or clock, and trusts nothing that it
// decodes. Requests that only servers send are in package control.
//
// A sealed request is encrypted to one node or council member, and only its sender can
// read the reply, as in Oblivious HTTP (RFC 9458). So a gateway or portal that forwards
// one cannot read it, and cannot forge or replay its reply.
package message

import (
	"fmt"
	"time"

	"example.com/hopscotch/internal/proto/wire"
)

// A Kind says what a request asks for.
type Kind uint8

// The first four kinds ask for public records. A gateway answers them itself, and a council
// member does if they are sealed to it. A server refuses any kind that it does not know.
const (
	KindUpdate     Kind = 1
	KindShard      Kind = 2
	KindNodeShards Kind = 3
	KindDirectory  Kind = 4
	KindBatch      Kind = 5 // to a gateway or a portal
	KindDrafts     Kind = 6
	KindDraft      Kind = 7

	// To gateways.
	KindDeposit      Kind = 8
	KindRosterDrafts Kind = 9
	KindLog          Kind = 90
	KindClaim        Kind = 10
	// From portals to gateways.
	KindOfferLog       Kind = 91
	KindOfferRoster    Kind = 12
	KindOfferDirectory Kind = 13
	KindPulse          Kind = 11
	// To gateways, for relays behind NAT.
	KindCall    Kind = 14
	KindCollect Kind = 15

	// To nodes. The council takes KindPing too.
	KindPing     Kind = 16
	KindLookup   Kind = 17
	KindStore    Kind = 18
	KindSync     Kind = 19
	KindPingNode Kind = 20

	// To the council.
	KindVouch       Kind = 32
	KindHome        Kind = 33
	KindQuestion    Kind = 34
	KindJoin        Kind = 35
	KindPoll        Kind = 36
	KindEvents      Kind = 37 // only inside a Report
	KindReport      Kind = 38
	KindGuests      Kind = 46
	KindEnroller    Kind = 44
	KindTag         Kind = 40
	KindPass        Kind = 41
	KindPrivate     Kind = 45
	KindSole        Kind = 47
	KindCopies      Kind = 51
	KindRevocations Kind = 58
	KindSearch      Kind = 63
	KindSTUN        Kind = 80
	KindParcel      Kind = 92
	KindReadmit     Kind = 93
	KindCouncilKeys Kind = 70
	KindHomeKey     Kind = 71
	KindTicket      Kind = 64
	KindShortMove   Kind = 65 // only under a ticket
	KindCountersign Kind = 66

	// Between members.
	KindDeclaration Kind = 48
	KindHandover    Kind = 56
	KindRevoked     Kind = 62
)

// MaxBody bounds any request or reply. Only a whole directory comes near it.
const MaxBody = 16 << 20

// A Request is a message that expects a Reply.
type Request interface {
	wire.Coder
	Kind() Kind
}

// A RawRequest is a request whose body has not been decoded. It is the content of a
// sealed request, and also what a client sends to a gateway.
type RawRequest struct {
	Kind Kind
	Body []byte
}

// Encode encodes a request.
func Encode(r Request) *RawRequest { return &RawRequest{r.Kind(), wire.Marshal(r)} }

func (r *RawRequest) Code(c *wire.Codec) {
	c.Version()
	wire.OpenEnum(c, &r.Kind)
	c.Bytes(&r.Body, MaxBody)
}

// Decode fills v from the body.
func (r *RawRequest) Decode(v wire.Coder) error { return wire.UnmarshalPrefix(r.Body, v) }

// A Status says whether a request succeeded. One that a reader does not know is a failure
// that proves nothing: only Refused and Unknown may make a client give anything up.
type Status uint8

const (
	OK         Status = iota
	Retry             // not now: ask again after RetryAfter
	Refused           // asking again will not help
	WrongEpoch        // not an epoch that this server answers for: see its Time
	Unknown           // no such identity, node or record
)

// A Reply is the answer to any request.
type Reply struct {
	Status     Status
	Time       time.Time // the server's
	Roster     uint32    // the newest version that the server has
	RetryAfter time.Duration
	Reason     string // for people; never trusted
	Body       []byte

	// Common counts the bytes at the end of Body that other servers are likely to send too.
	// They go in the sealed reply's payload. The count itself is not sent.
	Common int
}

const maxReason = 200

func (r *Reply) Code(c *wire.Codec) {
	c.Version()
	wire.OpenEnum(c, &r.Status)
	c.Time(&r.Time)
	c.U32(&r.Roster)
	c.Duration(&r.RetryAfter)
	c.String(&r.Reason, maxReason)
	c.Bytes(&r.Body, MaxBody)
}

// Answer returns a successful reply. The body may be nil.
func Answer(body wire.Coder) Reply {
	if body == nil {
		return Reply{}
	}
	return Reply{Body: wire.Marshal(body)}
}

// Decline returns a reply that is not OK.
func Decline(status Status, reason string) Reply {
	return Reply{Status: status, Reason: reason[:min(len(reason), maxReason)]}
}

// Later returns a reply with a retry hint.
func Later(after time.Duration, reason string) Reply {
	r := Decline(Retry, reason)
	r.RetryAfter = after
	return r
}

// A Declined is the error that a reply which is not OK stands for.
type Declined struct{ Reply }

func (d *Declined) Error() string {
	if d.Status == Retry {
		return fmt.Sprintf("retry after %v: %q", d.RetryAfter, d.Reason)
	}
	return fmt.Sprintf("declined: %q", d.Reason)
}

// Decode fills v, which may be nil, from the body of an OK reply. For any
// other it returns a *Declined.
func (r Reply) Decode(v wire.Coder) error {
	if r.Status != OK {
		return &Declined{r}
	}
	if v == nil {
		return nil
	}
	return wire.UnmarshalPrefix(r.Body, v)
}

// Ping asks for an empty reply, which proves the server's key and gives its time.
type Ping struct{}

func (*Ping) Kind() Kind       { return KindPing }
func (*Ping) Code(*wire.Codec) {}
