// Package record defines what Hopscotch signs and seals: the roster, vouchers,
// homes, grants and registrations. It has no network, disk or clock.
//
// It trusts the first roster of a network, which is named by its hash.
// Everything else is believed only once it has been checked against that.
package record

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"log/slog"

	"example.com/hopscotch/internal/wire"
)

type (
	// A Key is an Ed25519 public key. It names whoever holds it.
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
func Sum(label string, parts ...[]byte) Hash { return sha256.Sum256(labelled(label, parts...)) }

// Statement returns the bytes to sign in order to say body, under a label, in one network.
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

// Verify reports whether k signed the statement.
func (k Key) Verify(statement []byte, sig Signature) bool {
	return ed25519.Verify(k[:], statement, sig[:])
}

// The one HPKE suite (RFC 9180, base mode).
var (
	kem  = hpke.DHKEM(ecdh.X25519())
	kdf  = hpke.HKDFSHA256()
	aead = hpke.AES128GCM()
)

// EncapsulationSize is the length of the key that begins whatever is sealed.
const EncapsulationSize = 32

// A Box holds the private half of a BoxKey.
type Box struct{ private hpke.PrivateKey }

// Box returns the sealing key that belongs to s.
func (s Seed) Box() Box {
	seed := s.Derive("box")
	return Box{must(hpke.NewDHKEMPrivateKey(must(ecdh.X25519().NewPrivateKey(seed[:]))))}
}

// Key returns the public key.
func (b Box) Key() BoxKey { return BoxKey(b.private.PublicKey().Bytes()) }

// Seal encrypts plain to k. The sender it returns can export secrets that only
// the holder of k shares.
func (k BoxKey) Seal(network Hash, label string, plain []byte) ([]byte, *hpke.Sender, error) {
	enc, sender, err := hpke.NewSender(must(kem.NewPublicKey(k[:])), kdf, aead, labelled(label, network[:]))
	if err != nil {
		return nil, nil, fmt.Errorf("unusable sealing key: %w", err)
	}
	sealed, err := sender.Seal(nil, plain)
	return append(enc, sealed...), sender, err
}

// Open reverses Seal.
func (b Box) Open(network Hash, label string, sealed []byte) ([]byte, *hpke.Recipient, error) {
	if len(sealed) < EncapsulationSize {
		return nil, nil, ErrSealed
	}
	recipient, err := hpke.NewRecipient(sealed[:EncapsulationSize:EncapsulationSize], b.private, kdf, aead, labelled(label, network[:]))
	if err != nil {
		return nil, nil, ErrSealed
	}
	plain, err := recipient.Open(nil, sealed[EncapsulationSize:])
	if err != nil {
		return nil, nil, ErrSealed
	}
	return plain, recipient, nil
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
