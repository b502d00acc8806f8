package browser

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

func TestACertificateThatHasExpiredSinceTheLinkWasMadeIsRefused(t *testing.T) {
	knownbug.Open(t, 1406, "was accepted")
	day := func(n int) time.Time { return time.Now().AddDate(0, 0, n) }
	public, key, _ := ed25519.GenerateKey(nil)
	c := &x509.Certificate{DNSNames: []string{"site.example"}, NotBefore: day(-90), NotAfter: day(-10)}
	der, err := x509.CreateCertificate(rand.Reader, c, c, public, key)
	if err != nil {
		t.Fatal(err)
	}
	c, _ = x509.ParseCertificate(der)
	roots := x509.NewCertPool()
	if roots.AddCert(c); verify([]*x509.Certificate{c}, "site.example", roots, day(-30)) == nil {
		t.Error("it was accepted")
	}
}
