package frontdoor

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

// curves leaves out the slow ones, which an attacker would choose for a flood.
var curves = []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}

// ownKey derives a server's TLS key: P-256, since browsers offer no Ed25519.
func ownKey(seed record.Seed) *ecdsa.PrivateKey {
	for { // One seed in four billion is no valid scalar.
		seed = seed.Derive("gateway tls")
		if key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:]); err == nil {
			return key
		}
	}
}

// CheckPin fails if clients would refuse a server's key under every entry of the roster.
// An entry without a pin may be that of its front, which needs no particular key.
func CheckPin(listed []record.Gateway, pin record.Hash) error {
	if slices.ContainsFunc(listed, func(g record.Gateway) bool { return g.Pin == pin || g.Pin == record.Hash{} }) {
		return nil
	}
	return errors.New("the roster pins no server to this key, so clients refuse it: restore the key from a backup, or ask the council to add this one")
}

// isShared reports whether a connection may be a front's, and so carry many people's requests. Package http ends
// a whole connection of HTTP/2 for some that fronts pass on, such as one with a long header, or a late trailer.
func (d *door) isShared() bool {
	return d.Listed != nil && !slices.ContainsFunc(d.Listed(), func(g record.Gateway) bool { return g.Pin == d.pin })
}

// Pin returns the roster's pin for a server that clients reach directly.
func Pin(seed record.Seed) record.Hash {
	info, _ := x509.MarshalPKIXPublicKey(ownKey(seed).Public()) // cannot fail for P-256
	return sha256.Sum256(info)
}

func tlsConfig(cfg Config) (*tls.Config, error) {
	if cfg.Plain {
		return nil, nil
	}
	key, now := ownKey(cfg.Seed), cfg.Host.Now()
	template := &x509.Certificate{NotBefore: now.AddDate(0, 0, -1).Truncate(24 * time.Hour), NotAfter: now.AddDate(10, 0, 0)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}, CurvePreferences: curves}, err
}
