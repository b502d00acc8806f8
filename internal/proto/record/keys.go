// Package record defines the keys and the signed records: the roster (the list of a
// network's servers), vouchers, grants and registrations. It has no network, disk or clock.
//
// It trusts the first roster of a network, whose hash is in every link. Each later roster
// is verified against the one before, and every other record against a roster.
package record

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"log/slog"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/hpke"
	"github.com/cloudflare/circl/kem"

	"example.com/hopscotch/internal/proto/wire"
)

type (
	// A Key is an Ed25519 public key, which also serves as its owner's ID.
	Key [32]byte
	// A BoxKey is an X25519 public key, to which things are sealed.
	BoxKey [32]byte
	// A Hash is a SHA-256 digest.
	Hash [32]byte
	// A Signature is an Ed25519 signature.
	Signature [64]byte
	// A Seed is a secret from which keys and further secrets derive.
	Seed [32]byte
)

func (k *Key) Code(c *wire.Codec)       { c.Fixed(k[:]) }
func (k *BoxKey) Code(c *wire.Codec)    { c.Fixed(k[:]) }
func (h *Hash) Code(c *wire.Codec)      { c.Fixed(h[:]) }
func (s *Signature) Code(c *wire.Codec) { c.Fixed(s[:]) }
func (s *Seed) Code(c *wire.Codec)      { c.Fixed(s[:]) }

func (k Key) MarshalText() ([]byte, error)       { return hex.AppendEncode(nil, k[:]), nil }
func (k BoxKey) MarshalText() ([]byte, error)    { return hex.AppendEncode(nil, k[:]), nil }
func (h Hash) MarshalText() ([]byte, error)      { return hex.AppendEncode(nil, h[:]), nil }
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }
func (s Seed) MarshalText() ([]byte, error)      { return hex.AppendEncode(nil, s[:]), nil }

func (k *Key) UnmarshalText(text []byte) error       { return unhex(k[:], text) }
func (k *BoxKey) UnmarshalText(text []byte) error    { return unhex(k[:], text) }
func (h *Hash) UnmarshalText(text []byte) error      { return unhex(h[:], text) }
func (s *Signature) UnmarshalText(text []byte) error { return unhex(s[:], text) }
func (s *Seed) UnmarshalText(text []byte) error      { return unhex(s[:], text) }

func (k Key) String() string  { return hex.EncodeToString(k[:]) }
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// LogValue keeps a seed out of logs.
func (Seed) LogValue() slog.Value { return slog.StringValue("[secret]") }

func unhex(dst, text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil || len(b) != len(dst) {
		return fmt.Errorf("want %d hexadecimal digits", 2*len(dst))
	}
	copy(dst, b)
	return nil
}

// labelled puts a label before its parts, so that nothing hashed, derived or
// signed for one purpose can stand for another. Only the last part may vary in length.
func labelled(label string, parts ...[]byte) []byte {
	b := append(make([]byte, 0, 320), "hopscotch/1 "...)
	b = append(append(b, label...), 0)
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}

// Sum hashes parts under a label. Only the last part may vary in length.
func Sum(label string, parts ...[]byte) (sum Hash) {
	h := sha256.New()
	h.Write(labelled(label))
	for _, part := range parts {
		h.Write(part)
	}
	h.Sum(sum[:0])
	return sum
}

// Statement returns the bytes that a signature on body covers. The label and the network's
// ID keep it from being used for another purpose, or in another network.
func Statement(network Hash, label string, body wire.Coder) []byte {
	return wire.Append(labelled(label, network[:]), body)
}

// NewSeed returns a random seed.
func NewSeed() (s Seed) {
	rand.Read(s[:])
	return s
}

// Derive returns an independent seed. Only the last part may vary in length.
func (s Seed) Derive(label string, parts ...[]byte) Seed {
	return Seed(must(hkdf.Expand(sha256.New, s[:], string(labelled(label, parts...)), len(s))))
}

// must is for calls that fail only on arguments of the wrong size, which the types here rule out.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A Signer holds the private half of a Key.
type Signer struct{ private ed25519.PrivateKey }

// Signer returns the signing key that belongs to s.
func (s Seed) Signer() Signer {
	seed := s.Derive("sign")
	return Signer{ed25519.NewKeyFromSeed(seed[:])}
}

// Key returns the public key.
func (s Signer) Key() Key { return Key(s.private[ed25519.SeedSize:]) }

// Private returns the key in the form that crypto/tls takes.
func (s Signer) Private() ed25519.PrivateKey { return s.private }

// Sign signs a Statement.
func (s Signer) Sign(statement []byte) Signature {
	return Signature(ed25519.Sign(s.private, statement))
}

// VerifyEd25519 checks every signature. A program may replace it, before anything else
// runs, by a faster function that accepts exactly the same signatures.
var VerifyEd25519 = ed25519.Verify

// Verify reports whether k signed the statement.
func (k Key) Verify(statement []byte, sig Signature) bool {
	return VerifyEd25519(k[:], statement, sig[:])
}

// A Verifier checks one signature, as Key.Verify does.
type Verifier func(k Key, statement []byte, sig Signature) bool

// The one HPKE suite (RFC 9180, base mode). CIRCL opens a sealed request in about 60% of the
// time that crypto/hpke takes, and that is the first cost of every request.
var (
	suite  = hpke.NewSuite(hpke.KEM_X25519_HKDF_SHA256, hpke.KDF_HKDF_SHA256, hpke.AEAD_AES128GCM)
	scheme = hpke.KEM_X25519_HKDF_SHA256.Scheme()
)

// EncapsulationSize is the length of the key that begins whatever is sealed.
const EncapsulationSize = 32

// A Box holds the private half of a BoxKey.
type Box struct {
	private kem.PrivateKey
	public  BoxKey
}

// Box returns the sealing key that belongs to s.
func (s Seed) Box() Box {
	seed := s.Derive("box")
	return newBox(seed[:])
}

// Box returns the one that opens what is sealed to its key's [Key.BoxKey]. That has the scalar of RFC 8032.
func (s Signer) Box() Box {
	scalar := sha512.Sum512(s.private.Seed())
	return newBox(scalar[:32])
}

// BoxKey maps k to X25519, by RFC 7748. It is for a party that lists no sealing key.
func (k Key) BoxKey() (BoxKey, error) {
	point, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil {
		return BoxKey{}, fmt.Errorf("unusable sealing key: %w", err)
	}
	return BoxKey(point.BytesMontgomery()), nil
}

func newBox(scalar []byte) Box {
	private := must(scheme.UnmarshalBinaryPrivateKey(scalar))
	// The first call of Public writes to the key, so it must come before the key is shared.
	return Box{private, BoxKey(must(private.Public().MarshalBinary()))}
}

// Key returns the public key.
func (b Box) Key() BoxKey { return b.public }

// Seal encrypts plain to k. The context it returns can export secrets that only
// the holder of k shares.
func (k BoxKey) Seal(network Hash, label string, plain []byte) ([]byte, hpke.Context, error) {
	public, err := scheme.UnmarshalBinaryPublicKey(k[:])
	if err != nil {
		return nil, nil, fmt.Errorf("unusable sealing key: %w", err)
	}
	enc, sealer, err := must(suite.NewSender(public, labelled(label, network[:]))).Setup(rand.Reader)
	if err != nil {
		return nil, nil, fmt.Errorf("unusable sealing key: %w", err)
	}
	sealed, err := sealer.Seal(plain, nil)
	return append(enc, sealed...), sealer, err
}

// Open reverses Seal.
func (b Box) Open(network Hash, label string, sealed []byte) ([]byte, hpke.Context, error) {
	if len(sealed) < EncapsulationSize {
		return nil, nil, ErrSealed
	}
	opener, err := must(suite.NewReceiver(b.private, labelled(label, network[:]))).Setup(sealed[:EncapsulationSize:EncapsulationSize])
	if err != nil {
		return nil, nil, ErrSealed
	}
	plain, err := opener.Open(sealed[EncapsulationSize:], nil)
	if err != nil {
		return nil, nil, ErrSealed
	}
	return plain, opener, nil
}

// A Peer is a server that takes sealed requests: a node or a council member.
type Peer struct {
	Key  Key    `json:"key"`
	Box  BoxKey `json:"box"`
	Addr string `json:"addr"`
}

// Peer returns the public description of the server that has seed s.
func (s Seed) Peer(addr string) Peer { return Peer{s.Signer().Key(), s.Box().Key(), addr} }

func (p *Peer) Code(c *wire.Codec) {
	p.Key.Code(c)
	p.Box.Code(c)
	c.String(&p.Addr, MaxName)
}
