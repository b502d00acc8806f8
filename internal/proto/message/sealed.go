package message

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cloudflare/circl/hpke"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A sealed request and its reply are each a head and then a payload:
//
//	request  version, HPKE(a PayloadKey)                     payload(the RawRequest)
//	reply    length u32, AES-GCM(the Reply, but for the      payload(the last Common
//	         end of its body; the payload's digest)          bytes of its body)
//
// A head is for one server. A payload is the same for all who have the same request or
// the same answer, so a Batch sends it over a slow line once instead of eight times.
// Package recipient has the server's half.

// RequestHeadSize is the length of a sealed request's head, whose last 16 bytes are a tag.
const RequestHeadSize = 1 + record.EncapsulationSize + 2*32 + 16

// A PayloadKey opens one payload. The seed is new for each request and is used again in
// the replies, so a gateway learns which servers agree, but cannot compare two clients.
type PayloadKey struct {
	Seed   record.Seed
	Digest record.Hash // of the content, so that one server cannot replace another's
}

func (k *PayloadKey) Code(c *wire.Codec) {
	k.Seed.Code(c)
	k.Digest.Code(c)
}

// Each content has a cipher key of its own, so a fixed nonce is safe.
func (k PayloadKey) cipher() (_ cipher.AEAD, nonce []byte) {
	derived := k.Seed.Derive("payload", k.Digest[:])
	block, _ := aes.NewCipher(derived[:]) // neither fails with a key of 32 bytes
	aead, _ := cipher.NewGCM(block)
	return aead, make([]byte, aead.NonceSize())
}

// SealPayload encrypts content. Equal contents under one seed give equal payloads.
func SealPayload(seed record.Seed, content []byte) (PayloadKey, []byte) {
	k := PayloadKey{seed, record.Sum("payload", content)}
	aead, nonce := k.cipher()
	return k, aead.Seal(nil, nonce, content, nil)
}

// Open reverses SealPayload.
func (k PayloadKey) Open(payload []byte) ([]byte, error) {
	aead, nonce := k.cipher()
	content, err := aead.Open(nil, nonce, payload, nil)
	if err != nil || record.Sum("payload", content) != k.Digest {
		return nil, record.ErrSealed
	}
	return content, nil
}

// Seal returns a whole sealed request for one server, and the key to its reply.
func Seal(network record.Hash, to record.BoxKey, r Request) ([]byte, *ReplyKey, error) {
	key, payload := sealRequestPayload(r)
	head, replyKey, err := sealHead(network, to, key)
	return append(head, payload...), replyKey, err
}

func sealRequestPayload(r Request) (PayloadKey, []byte) {
	return SealPayload(record.NewSeed(), wire.Marshal(Encode(r)))
}

func sealHead(network record.Hash, to record.BoxKey, key PayloadKey) ([]byte, *ReplyKey, error) {
	sealed, sender, err := to.Seal(network, "sealed request", wire.Marshal(&key))
	if err != nil {
		return nil, nil, err
	}
	return append([]byte{wire.Version}, sealed...), &ReplyKey{ReplyCipher(sender), key.Seed}, nil
}

// ReplyCipher returns the cipher for the head of a reply, from either end's HPKE context.
// Its nonces are random because a replayed request is answered under the same key.
func ReplyCipher(context hpke.Context) cipher.AEAD {
	block, _ := aes.NewCipher(context.Export([]byte("hopscotch/1 reply"), 16)) // neither fails with a key of 16 bytes
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// SplitReply cuts a sealed reply in two. If it is malformed, the head is empty.
func SplitReply(sealed []byte) (head, payload []byte) {
	if len(sealed) < 4 || int64(binary.BigEndian.Uint32(sealed)) > int64(len(sealed)-4) {
		return nil, nil
	}
	end := 4 + binary.BigEndian.Uint32(sealed)
	return sealed[:end], sealed[end:]
}

// A ReplyKey opens the reply to one sealed request.
type ReplyKey struct {
	head cipher.AEAD
	seed record.Seed
}

var errNotItsReply = errors.New("the reply does not belong to the request")

// Open returns the reply, if the server that the request was sealed to wrote it for that request.
func (k *ReplyKey) Open(sealed []byte) (reply Reply, err error) {
	head, payload := SplitReply(sealed)
	if head == nil {
		return Reply{}, errNotItsReply
	}
	plain, err := k.head.Open(nil, nil, head[4:], nil)
	key := PayloadKey{Seed: k.seed}
	if err != nil || wire.Unmarshal(plain, wire.Func(func(c *wire.Codec) { reply.Code(c); key.Digest.Code(c) })) != nil {
		return Reply{}, errNotItsReply
	}
	common, err := key.Open(payload)
	if err != nil {
		return Reply{}, err
	}
	reply.Body = slices.Concat(reply.Body, common)
	return reply, nil
}
