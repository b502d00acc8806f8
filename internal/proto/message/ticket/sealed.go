package ticket

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Like any sealed request and its reply, a ticketed one has a head for one member and a payload for all.
// X(key, nonce, content, associated data) is XChaCha20-Poly1305, and K is the ticket's key.
//
//	request  kind, ticket, X(K, N, S, kind ‖ payload)          N, X(S, zeros, the body)
//	reply    length u32, R, X(K, R, the Reply ‖ D, N)          X(S, the start of D, the common end of its body)
//
// N, R and S are random, and D is the digest of the common end. Every member learns S, but each
// head fixes its payload, so no member can alter what another is asked or answers.
const headSize = 1 + ticketSize + keySize + tagSize

// leastCommon is the shortest common end that is worth a payload. Without one, D is left out.
const leastCommon = 128

var zeros [nonceSize]byte

// KindOf returns the kind of a ticketed request, which shows before it is opened, or 0 for any other request.
func KindOf(sealed []byte) message.Kind {
	if len(sealed) < headSize+nonceSize+tagSize || len(sealed) > headSize+maxPayload {
		return 0
	}
	if kind := message.Kind(sealed[0]); kind == message.KindQuestion || kind == message.KindShortMove {
		return kind
	}
	return 0
}

const maxPayload = 512

var firstQuestionSize = headSize + nonceSize + len(wire.Marshal(new(message.Question).Unsigned())) + tagSize

// IsFirstQuestion reports whether a ticketed request is a question that is not to be held, which its length shows.
func IsFirstQuestion(sealed []byte) bool {
	return KindOf(sealed) == message.KindQuestion && len(sealed) == firstQuestionSize
}

// A ReplyKey opens one member's reply to one request.
type ReplyKey struct {
	head, payload cipher.AEAD
	request       []byte // its nonce
}

// Seal fills a batch with one request to the members of some tickets, and returns the keys to their replies.
func Seal(b *message.Batch, r message.Request, tickets Set) (replyKeys []*ReplyKey) {
	shared, nonce := record.NewSeed(), make([]byte, nonceSize)
	rand.Read(nonce)
	payload := cipherOf(&shared)
	b.SharedPayload = payload.Seal(slices.Clone(nonce), zeros[:], wire.Marshal(r), nil)
	bound := append([]byte{byte(r.Kind())}, b.SharedPayload...)
	for _, t := range tickets {
		aead := cipherOf(&t.Key)
		head := append(append(make([]byte, 0, headSize), byte(r.Kind())), t.Ticket[:]...)
		b.SealedRequests = append(b.SealedRequests, message.Addressed{To: t.Member, SealedRequest: aead.Seal(head, nonce, shared[:], bound)})
		replyKeys = append(replyKeys, &ReplyKey{aead, payload, nonce})
	}
	return replyKeys
}

// Opened is a request from the holder of two keys.
type Opened struct {
	Identity, Spare record.Key
	Kind            message.Kind
	Body            []byte
	Replier
}

// A Replier seals the reply to one request.
type Replier struct {
	key, shared record.Seed
	request     [nonceSize]byte
}

// Open opens a request in place, and so spoils it. Anyone who has seen one can send it again.
func (i *Issuer) Open(sealed []byte) (o Opened, _ error) {
	if o.Kind = KindOf(sealed); o.Kind == 0 {
		return Opened{}, record.ErrSealed
	}
	ticket, head, payload := sealed[1:1+ticketSize], sealed[1+ticketSize:headSize], sealed[headSize:]
	plain, err := openInPlace(i.aead, ticket[:nonceSize], ticket[nonceSize:], nil)
	if err != nil {
		return Opened{}, err
	}
	o.key, o.Identity, o.Spare = record.Seed(plain), record.Key(plain[keySize:]), record.Key(plain[keySize+len(o.Identity):])
	o.request = [nonceSize]byte(payload)
	plain, err = openInPlace(cipherOf(&o.key), payload[:nonceSize], head, append([]byte{sealed[0]}, payload...))
	if err != nil {
		return Opened{}, err
	}
	o.shared = record.Seed(plain)
	o.Body, err = openInPlace(cipherOf(&o.shared), zeros[:], payload[nonceSize:], nil)
	return o, err
}

func openInPlace(aead cipher.AEAD, nonce, sealed, bound []byte) ([]byte, error) {
	plain, err := aead.Open(sealed[:0], nonce, sealed, bound)
	if err != nil {
		return nil, record.ErrSealed
	}
	return plain, nil
}

// An Answer is a reply that is ready to be sealed for any number of people.
type Answer struct {
	Reply  message.Reply
	common []byte
	digest record.Hash
}

// Prepare does the work on a reply that need not be done for each person.
func Prepare(reply message.Reply) *Answer {
	a := &Answer{Reply: reply}
	if reply.Common >= leastCommon {
		a.common = reply.Body[len(reply.Body)-reply.Common:]
		a.digest = record.Sum("payload", a.common)
	}
	return a
}

// Append appends a sealed reply, which has the member's time and its roster's version.
func (r *Replier) Append(b []byte, a *Answer, now time.Time, roster uint32) []byte {
	reply, start := a.Reply, len(b)
	reply.Time, reply.Roster, reply.Body = now, roster, reply.Body[:len(reply.Body)-len(a.common)]
	b = append(append(b, 0, 0, 0, 0), zeros[:]...)
	rand.Read(b[start+4:])
	at := len(b)
	b = wire.Append(b, &reply)
	if a.common != nil {
		b = append(b, a.digest[:]...)
	}
	b = cipherOf(&r.key).Seal(b[:at], b[start+4:at], b[at:], r.request[:])
	binary.BigEndian.PutUint32(b[start:], uint32(len(b)-start-4))
	if a.common == nil {
		return b
	}
	return cipherOf(&r.shared).Seal(b, a.digest[:nonceSize], a.common, nil)
}

var errNotItsReply = errors.New("the reply does not belong to the request")

// Open returns the reply, if the ticket's member wrote it for this request.
func (k *ReplyKey) Open(sealed []byte) (reply message.Reply, _ error) {
	head, payload := message.SplitReply(sealed)
	if len(head) < 4+nonceSize {
		return message.Reply{}, errNotItsReply
	}
	var digest *record.Hash
	code := func(c *wire.Codec) {
		reply.Code(c)
		if c.More() {
			digest = new(record.Hash)
			digest.Code(c)
		}
	}
	plain, err := k.head.Open(nil, head[4:4+nonceSize], head[4+nonceSize:], k.request)
	if err != nil || wire.Unmarshal(plain, wire.Func(code)) != nil {
		return message.Reply{}, errNotItsReply
	}
	if digest == nil {
		return reply, nil
	}
	common, err := k.payload.Open(nil, digest[:nonceSize], payload, nil)
	if err != nil || record.Sum("payload", common) != *digest {
		return message.Reply{}, errNotItsReply
	}
	reply.Body = append(reply.Body, common...)
	return reply, nil
}
