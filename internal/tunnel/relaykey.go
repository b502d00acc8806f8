package tunnel

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"
	"time"
)

// A RelayKey is what a relay needs to accept carriers.
type RelayKey struct {
	// Pin is the SHA-256 of the SubjectPublicKeyInfo of the relay's certificate.
	Pin [32]byte
	// Secret admits a client.
	Secret [32]byte

	private *ecdsa.PrivateKey // P-256, since browsers do not offer Ed25519
	public  []byte            // its SubjectPublicKeyInfo
	looks   [32]byte          // varies what strangers see from relay to relay
}

// NewRelayKey derives a relay's key. The same seed gives the same key.
func NewRelayKey(seed [32]byte) *RelayKey {
	k := &RelayKey{Secret: derive(seed, "secret"), looks: derive(seed, "looks")}
	// One string in four billion is not a scalar of the curve.
	for try := 0; k.private == nil; try++ {
		scalar := derive(seed, fmt.Sprint("certificate ", try))
		k.private, _ = ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	}
	public, err := x509.MarshalPKIXPublicKey(&k.private.PublicKey)
	if err != nil {
		panic(err) // every P-256 key can be encoded
	}
	k.public, k.Pin = public, sha256.Sum256(public)
	return k
}

// A signature is the SubjectPublicKeyInfo of a P-256 key, then ECDSA in ASN.1.
const publicSize = 91

// Sign signs a statement with the certificate's key, for whoever has the pin.
func (k *RelayKey) Sign(statement []byte) []byte {
	signature, err := ecdsa.SignASN1(rand.Reader, k.private, statementDigest(statement))
	if err != nil {
		panic(err) // the key is valid, and the system's randomness never fails
	}
	return slices.Concat(k.public, signature)
}

// Verify reports whether the key that has this pin signed the statement.
func Verify(pin [32]byte, statement, signature []byte) bool {
	if len(signature) < publicSize || sha256.Sum256(signature[:publicSize]) != pin {
		return false
	}
	parsed, _ := x509.ParsePKIXPublicKey(signature[:publicSize])
	public, ok := parsed.(*ecdsa.PublicKey)
	return ok && ecdsa.VerifyASN1(public, statementDigest(statement), signature[publicSize:])
}

// statementDigest has a label that outruns the 32 bytes which a TLS 1.2 client
// chooses in what a server signs, so no handshake yields a statement's signature.
func statementDigest(statement []byte) []byte {
	digest := sha256.Sum256(append([]byte("hopscotch tunnel statement by the key of a relay's certificate\x00"), statement...))
	return digest[:]
}

func derive(seed [32]byte, purpose string) [32]byte {
	key, err := hkdf.Expand(sha256.New, seed[:], "hopscotch tunnel "+purpose, 32)
	if err != nil {
		panic(err) // only a length beyond 8160 fails
	}
	return [32]byte(key)
}

// certificate is self-signed, as on any home server. Its dates come from the
// seed, so they neither match another relay's nor tell when this one started.
func (k *RelayKey) certificate() (tls.Certificate, error) {
	const twoYears = 2 * 365 * 24 * 60 * 60
	names := []string{"localhost", "server", "home", "nas", "www", "default"}
	from := time.Date(2024, 1, 1, 0, 0, int(binary.BigEndian.Uint32(k.looks[16:])%twoYears), 0, time.UTC)
	template := &x509.Certificate{
		SerialNumber: new(big.Int).SetBytes(k.looks[:16]),
		Subject:      pkix.Name{CommonName: names[int(k.looks[20])%len(names)]},
		NotBefore:    from,
		NotAfter:     from.AddDate(0, 0, 3650),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, &k.private.PublicKey, k.private)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: k.private}, err
}
