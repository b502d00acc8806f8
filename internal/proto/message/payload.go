package message

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Every council member gets the same home request, and answers with the same registrations.
// Sealed to each in turn, they would cross a thin line up to seven times. So they travel
// beside the sealed requests instead, once each way, as a shared payload. The sealed request, and its reply,
// has only the shared payload's key and digest.
//
// The key is new for each request, so a gateway learns which members agree on an
// answer, and nothing that it could compare between clients.

// MaxSharedPayload bounds an enclosed request: a home request to the largest council fits.
const MaxSharedPayload = 2 << 10

// enclosing is the first byte of a sealed request or a reply that has a shared payload attached.
const enclosing = 0x80 | wire.Version

// Enclosed stands in a sealed request for the request that is in its shared payload.
type Enclosed struct {
	Key    record.Seed
	Digest record.Hash
}

func (*Enclosed) Kind() Kind { return KindEnclosed }

func (e *Enclosed) Code(c *wire.Codec) {
	e.Key.Code(c)
	e.Digest.Code(c)
}

// Enclose returns the shared payload for a request, and what to seal to each server in its place.
func Enclose(r Request) (*Enclosed, []byte) {
	e := &Enclosed{Key: record.NewSeed()}
	var sharedPayload []byte
	sharedPayload, e.Digest = sealSharedPayload(e.Key, wire.Marshal(Encode(r)))
	return e, sharedPayload
}

// Each content has a key of its own, so a fixed nonce is safe, and equal contents
// give equal shared payloads.
func sharedPayloadCipher(key record.Seed, digest record.Hash) (cipher.AEAD, []byte) {
	derived := key.Derive("shared payload", digest[:])
	block, _ := aes.NewCipher(derived[:]) // neither fails with a key of 32 bytes
	aead, _ := cipher.NewGCM(block)
	return aead, make([]byte, aead.NonceSize())
}

func sealSharedPayload(key record.Seed, content []byte) ([]byte, record.Hash) {
	digest := record.Sum("shared payload", content)
	aead, nonce := sharedPayloadCipher(key, digest)
	return aead.Seal(nil, nonce, content, nil), digest
}

// openSharedPayload checks the digest too, since every server has the key.
func openSharedPayload(key record.Seed, digest record.Hash, sharedPayload []byte) ([]byte, error) {
	aead, nonce := sharedPayloadCipher(key, digest)
	content, err := aead.Open(nil, nonce, sharedPayload, nil)
	if err != nil || record.Sum("shared payload", content) != digest {
		return nil, fmt.Errorf("%w: the shared payload is not the one named", wire.ErrMalformed)
	}
	return content, nil
}

// An attached is a sealed request or a reply with its shared payload, between a gateway and a server.
type attached struct{ sealed, sharedPayload []byte }

func (a *attached) Code(c *wire.Codec) {
	first := uint8(enclosing)
	c.U8(&first)
	if first != enclosing {
		c.Fail("nothing is attached")
	}
	c.Bytes(&a.sealed, MaxSealedRequestReply)
	c.Bytes(&a.sharedPayload, MaxSealedRequestReply)
}

// Attach joins a shared payload to a sealed request, or to the reply to one.
func Attach(sealed, sharedPayload []byte) []byte {
	return wire.Marshal(&attached{sealed, sharedPayload})
}

// Detach reverses Attach.
func Detach(b []byte) (sealed, sharedPayload []byte, err error) {
	var a attached
	err = wire.Unmarshal(b, &a)
	return a.sealed, a.sharedPayload, err
}

// An enclosedReply is a reply without the tail of its body, which is in the shared payload
// that has this digest.
type enclosedReply struct {
	Reply
	digest record.Hash
}

func (r *enclosedReply) Code(c *wire.Codec) {
	r.Reply.Code(c)
	r.digest.Code(c)
}

func (r *ReplyKey) sealEnclosed(reply Reply) []byte {
	split := len(reply.Body) - reply.Common
	sharedPayload, digest := sealSharedPayload(*r.sharedPayloadKey, reply.Body[split:])
	reply.Body = reply.Body[:split]
	sealed := r.aead.Seal(nil, nil, wire.Marshal(&enclosedReply{reply, digest}), nil)
	return Attach(sealed, sharedPayload)
}

func (r *ReplyKey) openEnclosed(b []byte) (Reply, error) {
	sealed, sharedPayload, err := Detach(b)
	if err != nil {
		return Reply{}, err
	}
	var reply enclosedReply
	if err := r.open(sealed, &reply); err != nil {
		return Reply{}, err
	}
	common, err := openSharedPayload(*r.sharedPayloadKey, reply.digest, sharedPayload)
	if err != nil {
		return Reply{}, err
	}
	reply.Body = append(reply.Body, common...)
	return reply.Reply, nil
}
