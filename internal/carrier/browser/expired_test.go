package browser

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"testing"
	"time"

	utls "github.com/refraction-networking/utls"
)

func TestACertificateThatHasExpiredSinceTheLinkWasMadeIsRefused(t *testing.T) {
	day := func(n int) time.Time { return time.Now().AddDate(0, 0, n) }
	public, key, _ := ed25519.GenerateKey(nil)
	c := &x509.Certificate{DNSNames: []string{"site.example"}, NotBefore: day(-90), NotAfter: day(-10)}
	der, err := x509.CreateCertificate(rand.Reader, c, c, public, key)
	if err != nil {
		t.Fatal(err)
	}
	c, _ = x509.ParseCertificate(der)
	roots := x509.NewCertPool()
	roots.AddCert(c)
	if err := Trusting("site.example", roots, day(-30), day(0)).VerifyConnection(utls.ConnectionState{PeerCertificates: []*x509.Certificate{c}}); err != ErrDate {
		t.Error("checking it gave", err)
	}
}
