package carrier

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"

	"golang.org/x/crypto/chacha20poly1305"
)

// A Secret admits its holder to one listener.
type Secret [32]byte

// Derive returns an independent key for each purpose.
func (s Secret) Derive(purpose string) [32]byte {
	key, err := hkdf.Expand(sha256.New, s[:], "hopscotch carrier "+purpose, 32)
	if err != nil {
		panic(err) // only a length beyond 8160 fails
	}
	return [32]byte(key)
}

// A PublicKey is the Ed25519 key that a listener proves in every handshake.
type PublicKey [ed25519.PublicKeySize]byte

// A Key is what a listener needs.
type Key struct {
	Secret  Secret
	Public  PublicKey
	Private ed25519.PrivateKey
}

// NewKey derives a listener's key. The same seed gives the same key.
func NewKey(seed [32]byte) *Key {
	signing := Secret(seed).Derive("signing key")
	private := ed25519.NewKeyFromSeed(signing[:])
	return &Key{
		Secret:  Secret(seed).Derive("secret"),
		Public:  PublicKey(private.Public().(ed25519.PublicKey)),
		Private: private,
	}
}

// A Box seals messages under a secret, so that to anyone else every byte of
// them looks random. Handshakes travel in boxes, since their public keys do
// not look random. It is XChaCha20-Poly1305, with a random nonce in front.
type Box struct{ aead cipher.AEAD }

const nonceSize = chacha20poly1305.NonceSizeX

// BoxOverhead is how much longer a message is once it is sealed.
const BoxOverhead = nonceSize + chacha20poly1305.Overhead

var errShortBox = errors.New("too short to be sealed")

// Box returns the box for one purpose. Each direction needs its own, or a
// message could be reflected at its sender.
func (s Secret) Box(purpose string) Box {
	key := s.Derive("box for " + purpose)
	aead, err := chacha20poly1305.NewX(key[:])
	if err != nil {
		panic(err) // the key has the right size
	}
	return Box{aead}
}

// Seal appends the sealed message to dst. It authenticates context too.
func (b Box) Seal(dst, message, context []byte) []byte {
	var nonce [nonceSize]byte
	rand.Read(nonce[:])
	return b.aead.Seal(append(dst, nonce[:]...), nonce[:], message, context)
}

// Open returns the message, in memory of its own.
func (b Box) Open(sealed, context []byte) ([]byte, error) { return b.OpenInto(nil, sealed, context) }

// OpenInto appends the message to dst.
func (b Box) OpenInto(dst, sealed, context []byte) ([]byte, error) {
	if len(sealed) < BoxOverhead {
		return nil, errShortBox
	}
	return b.aead.Open(dst, sealed[:nonceSize], sealed[nonceSize:], context)
}
