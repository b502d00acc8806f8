package message

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"

	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// Every council member gets the same claim, and answers with the same registrations.
// Sealed to each in turn, they would cross a thin line up to seven times. So they travel
// beside the parcels instead, once each way, as an enclosure. The parcel, and its reply,
// has only the enclosure's key and digest.
//
// The key is new for each request, so a gateway learns which members agree on an
// answer, and nothing that it could compare between clients.

// MaxEnclosure bounds an enclosed request: a claim to the largest council fits.
const MaxEnclosure = 2 << 10

// enclosing is the first byte of a parcel or a reply that has an enclosure attached.
const enclosing = 0x80 | wire.Version

// Enclosed stands in a parcel for the request that is in its enclosure.
type Enclosed struct {
	Key    record.Seed
	Digest record.Hash
}

func (*Enclosed) Kind() Kind { return KindEnclosed }

func (e *Enclosed) Code(c *wire.Codec) {
	e.Key.Code(c)
	e.Digest.Code(c)
}

// Enclose returns the enclosure for a request, and what to seal to each server in its place.
func Enclose(r Request) (*Enclosed, []byte) {
	e := &Enclosed{Key: record.NewSeed()}
	var enclosure []byte
	enclosure, e.Digest = sealEnclosure(e.Key, wire.Marshal(NewPost(r)))
	return e, enclosure
}

// Each content has a key of its own, so a fixed nonce is safe, and equal contents
// give equal enclosures.
func enclosureCipher(key record.Seed, digest record.Hash) (cipher.AEAD, []byte) {
	derived := key.Derive("enclosure", digest[:])
	block, _ := aes.NewCipher(derived[:]) // neither fails with a key of 32 bytes
	aead, _ := cipher.NewGCM(block)
	return aead, make([]byte, aead.NonceSize())
}

func sealEnclosure(key record.Seed, content []byte) ([]byte, record.Hash) {
	digest := record.Sum("enclosure", content)
	aead, nonce := enclosureCipher(key, digest)
	return aead.Seal(nil, nonce, content, nil), digest
}

// openEnclosure checks the digest too, since every server has the key.
func openEnclosure(key record.Seed, digest record.Hash, enclosure []byte) ([]byte, error) {
	aead, nonce := enclosureCipher(key, digest)
	content, err := aead.Open(nil, nonce, enclosure, nil)
	if err != nil || record.Sum("enclosure", content) != digest {
		return nil, fmt.Errorf("%w: the enclosure is not the one named", wire.ErrMalformed)
	}
	return content, nil
}

// An attached is a parcel or a reply with its enclosure, between a gateway and a server.
type attached struct{ sealed, enclosure []byte }

func (a *attached) Code(c *wire.Codec) {
	first := uint8(enclosing)
	c.U8(&first)
	if first != enclosing {
		c.Fail("nothing is attached")
	}
	c.Bytes(&a.sealed, MaxParcelReply)
	c.Bytes(&a.enclosure, MaxParcelReply)
}

// Attach joins an enclosure to a parcel, or to the reply to one.
func Attach(sealed, enclosure []byte) []byte { return wire.Marshal(&attached{sealed, enclosure}) }

// Detach reverses Attach.
func Detach(b []byte) (sealed, enclosure []byte, err error) {
	var a attached
	err = wire.Unmarshal(b, &a)
	return a.sealed, a.enclosure, err
}

// An enclosedReply is a reply without the tail of its body, which is in the enclosure
// that has this digest.
type enclosedReply struct {
	Reply
	digest record.Hash
}

func (r *enclosedReply) Code(c *wire.Codec) {
	r.Reply.Code(c)
	r.digest.Code(c)
}

func (r *Receipt) sealEnclosed(reply Reply) []byte {
	split := len(reply.Body) - reply.Common
	enclosure, digest := sealEnclosure(*r.enclosureKey, reply.Body[split:])
	reply.Body = reply.Body[:split]
	sealed := r.aead.Seal(nil, nil, wire.Marshal(&enclosedReply{reply, digest}), nil)
	return Attach(sealed, enclosure)
}

func (r *Receipt) openEnclosed(b []byte) (Reply, error) {
	sealed, enclosure, err := Detach(b)
	if err != nil {
		return Reply{}, err
	}
	var reply enclosedReply
	if err := r.open(sealed, &reply); err != nil {
		return Reply{}, err
	}
	common, err := openEnclosure(*r.enclosureKey, reply.digest, enclosure)
	if err != nil {
		return Reply{}, err
	}
	reply.Body = append(reply.Body, common...)
	return reply.Reply, nil
}
