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
	"time"
)

// A RelayKey is what a relay needs to accept carriers.
type RelayKey struct {
	// Pin is the SHA-256 of the SubjectPublicKeyInfo of the relay's certificate.
	Pin [32]byte
	// Secret admits a client.
	Secret [32]byte

	private *ecdsa.PrivateKey // P-256, since browsers do not offer Ed25519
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
	k.Pin = sha256.Sum256(public)
	return k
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
