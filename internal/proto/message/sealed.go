// Package message defines the requests that members of the network send one
// another, and the sealed requests in which they travel. It has no network, disk or clock.
//
// A sealed request is sealed to one node or council member, and its reply can be read
// only by whoever sealed it, as in Oblivious HTTP (RFC 9458). So whatever
// carries a sealed request is trusted with nothing, and can replay no answer.
package message

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"time"

	"github.com/cloudflare/circl/hpke"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A Kind says what a request asks for.
type Kind uint8

// Kinds below 16 are public questions: a gateway answers them from a RawRequest, and
// a council member from a sealed request. KindBatch is for gateways and portals alone.
const (
	KindUpdate     Kind = 1
	KindShard      Kind = 2
	KindNodeShards Kind = 3
	KindDirectory  Kind = 4
	KindBatch      Kind = 5

	// To any server: see Enclosed.
	KindEnclosed Kind = 15

	// To nodes. The council takes KindPing too.
	KindPing     Kind = 16
	KindLookup   Kind = 17
	KindStore    Kind = 18
	KindSync     Kind = 19
	KindPingNode Kind = 20

	// To the council.
	KindVouch    Kind = 32
	KindHome     Kind = 33
	KindJoin     Kind = 35
	KindPoll     Kind = 36
	KindEvents   Kind = 37 // only inside a Report
	KindReport   Kind = 38
	KindEnroller Kind = 44
	KindTag      Kind = 40

	// Between members.
	KindDeclaration Kind = 48
)

// MaxBody bounds any request or reply. Only a whole directory comes near it.
const MaxBody = 16 << 20

// A Request is something that can be asked.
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

func (p *RawRequest) Code(c *wire.Codec) {
	c.Version()
	wire.OpenEnum(c, &p.Kind)
	c.Bytes(&p.Body, MaxBody)
}

// Decode fills v from the body.
func (p *RawRequest) Decode(v wire.Coder) error { return wire.UnmarshalPrefix(p.Body, v) }

// A Status says how a request went.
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

	// Common is how many bytes at the end of Body belong in a shared payload, if the
	// request came in one. It is not sent.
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

// A ReplyKey opens the reply to one sealed request, or seals it.
type ReplyKey struct {
	aead             cipher.AEAD
	sharedPayloadKey *record.Seed // if the request was enclosed, and so the reply is
}

func newReplyKey(context hpke.Context) (*ReplyKey, error) {
	block, err := aes.NewCipher(context.Export([]byte("hopscotch/1 reply"), 16))
	if err != nil {
		return nil, err
	}
	// The nonce is random because a replayed sealed request is answered under the same key.
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &ReplyKey{aead: aead}, err
}

// Seal puts a request in a sealed request for one server.
func Seal(network record.Hash, to record.BoxKey, r Request) ([]byte, *ReplyKey, error) {
	sealed, sender, err := to.Seal(network, "sealed request", wire.Marshal(Encode(r)))
	if err != nil {
		return nil, nil, err
	}
	replyKey, err := newReplyKey(sender)
	if enclosed, ok := r.(*Enclosed); ok && err == nil {
		replyKey.sharedPayloadKey = &enclosed.Key
	}
	return append([]byte{wire.Version}, sealed...), replyKey, err
}

// Open opens a sealed request as the server that it was sealed to.
func Open(network record.Hash, box record.Box, sealedRequest []byte) (*RawRequest, *ReplyKey, error) {
	sealed, sharedPayload, err := Detach(sealedRequest)
	if err != nil {
		return open(network, box, sealedRequest)
	}
	req, replyKey, err := open(network, box, sealed)
	if err != nil {
		return nil, nil, err
	}
	var enclosed Enclosed
	if req.Kind != KindEnclosed || req.Decode(&enclosed) != nil {
		return nil, nil, fmt.Errorf("%w: the sealed request names no shared payload", wire.ErrMalformed)
	}
	content, err := openSharedPayload(enclosed.Key, enclosed.Digest, sharedPayload)
	if err != nil {
		return nil, nil, err
	}
	replyKey.sharedPayloadKey = &enclosed.Key
	return req, replyKey, wire.Unmarshal(content, req)
}

func open(network record.Hash, box record.Box, sealedRequest []byte) (*RawRequest, *ReplyKey, error) {
	if len(sealedRequest) == 0 || sealedRequest[0] != wire.Version {
		return nil, nil, fmt.Errorf("%w: not a sealed request of protocol version %d", wire.ErrMalformed, wire.Version)
	}
	plain, recipient, err := box.Open(network, "sealed request", sealedRequest[1:])
	if err != nil {
		return nil, nil, err
	}
	req := new(RawRequest)
	if err := wire.Unmarshal(plain, req); err != nil {
		return nil, nil, err
	}
	replyKey, err := newReplyKey(recipient)
	return req, replyKey, err
}

// Seal seals the reply to the sealed request.
func (r *ReplyKey) Seal(reply Reply) []byte {
	if r.sharedPayloadKey != nil {
		return r.sealEnclosed(reply)
	}
	return r.aead.Seal(nil, nil, wire.Marshal(&reply), nil)
}

// Open opens the reply to the sealed request.
func (r *ReplyKey) Open(sealed []byte) (reply Reply, err error) {
	if r.sharedPayloadKey != nil {
		return r.openEnclosed(sealed)
	}
	err = r.open(sealed, &reply)
	return reply, err
}

func (r *ReplyKey) open(sealed []byte, into wire.Coder) error {
	plain, err := r.aead.Open(nil, nil, sealed, nil)
	if err != nil {
		return errors.New("the reply does not belong to the request")
	}
	return wire.Unmarshal(plain, into)
}

// Signed wraps a request whose sender matters, and travels under that request's
// kind. Whoever receives one can pass it on, so Time must be checked too.
type Signed struct {
	From      record.Key
	Time      time.Time
	Request   RawRequest
	Signature record.Signature
}

// Sign wraps a request.
func Sign(network record.Hash, signer record.Signer, now time.Time, r Request) *Signed {
	s := &Signed{From: signer.Key(), Time: time.UnixMilli(now.UnixMilli()), Request: *Encode(r)}
	s.Signature = signer.Sign(s.statement(network))
	return s
}

func (s *Signed) Kind() Kind { return s.Request.Kind }

func (s *Signed) body(c *wire.Codec) {
	s.From.Code(c)
	c.Time(&s.Time)
	s.Request.Code(c)
}

func (s *Signed) Code(c *wire.Codec) {
	s.body(c)
	s.Signature.Code(c)
}

func (s *Signed) statement(network record.Hash) []byte {
	return record.Statement(network, "request", wire.Func(s.body))
}

// Verify checks that From signed a request of into's kind, and decodes it.
func (s *Signed) Verify(network record.Hash, into Request) error {
	if s.Request.Kind != into.Kind() || !s.From.Verify(s.statement(network), s.Signature) {
		return record.ErrForged
	}
	return s.Request.Decode(into)
}
