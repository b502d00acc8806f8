package browser

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"

	utls "github.com/refraction-networking/utls"
)

func TestACertificateIsJudgedByTheNetworksTimeOrElseByTheDate(t *testing.T) {
	day := func(n int) time.Time { return time.Now().AddDate(0, 0, n) }
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	issue := func(name string, parent *x509.Certificate, from, until time.Time) *x509.Certificate {
		c := &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, NotBefore: from, NotAfter: until,
			BasicConstraintsValid: true, IsCA: name != "site.example",
		}
		if parent == nil {
			parent = c
		}
		der, err := x509.CreateCertificate(rand.Reader, c, parent, key.Public(), key)
		if err != nil {
			t.Fatal(err)
		}
		c, _ = x509.ParseCertificate(der)
		return c
	}
	old, never := written.AddDate(-1, 0, 0), time.Time{}
	root, roots := issue("root", nil, old, day(999)), x509.NewCertPool()
	roots.AddCert(root)
	chain := func(authorityFrom, from, until time.Time) []*x509.Certificate {
		authority := issue("authority", root, authorityFrom, day(999))
		return []*x509.Certificate{issue("site.example", authority, from, until), authority}
	}
	for _, c := range []struct {
		what, name  string
		chain       []*x509.Certificate
		passed, now time.Time
		ok          bool
	}{
		{"a right date", "site.example", chain(old, day(-1), day(1)), never, day(0), true},
		{"a right date, and a false word of the time", "site.example", chain(old, day(-1), day(1)), day(99), day(0), true},
		{"a slow date", "site.example", chain(old, day(10), day(99)), never, day(0), true},
		{"a slow date, and a newer authority", "site.example", chain(day(20), day(10), day(99)), never, day(0), true},
		{"a fast date", "site.example", chain(old, old, day(-10)), day(-11), day(0), false},
		{"a fast date, with the time known", "site.example", chain(old, old, day(-10)), never, day(-11), true},
		{"a portal's word that the date is fast", "site.example", chain(old, old, day(-10)), day(-9), day(-11), false},
		{"a slow date, and a portal's word that it is slower", "site.example", chain(old, day(10), day(99)), never, day(200), true},
		{"known to have expired", "site.example", chain(old, old, day(-10)), day(-9), day(0), false},
		{"expired before this program", "site.example", chain(old, old, written.Add(-time.Hour)), never, day(0), false},
		{"expired before its authority began", "site.example", chain(day(20), day(1), day(10)), never, day(0), false},
		{"another name", "other.example", chain(old, day(10), day(99)), never, day(0), false},
		{"no name", "", chain(old, day(-1), day(1)), never, day(0), false},
		{"an unknown authority", "site.example", []*x509.Certificate{issue("site.example", nil, day(10), day(99))}, never, day(0), false},
		{"no certificate", "site.example", nil, never, day(0), false},
	} {
		if err := Trusting(c.name, roots, c.passed, c.now).VerifyConnection(utls.ConnectionState{PeerCertificates: c.chain}); (err == nil) != c.ok {
			t.Errorf("%s: %v", c.what, err)
		}
	}
}
