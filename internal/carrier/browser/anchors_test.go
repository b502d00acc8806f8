package browser

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"strings"
	"testing"
	"time"
)

// A server may leave out an intermediate that the hello names.
func TestTheHelloNamesNoIntermediateThatTheProgramLacks(t *testing.T) {
	held := map[string]bool{}
	for block, rest := pem.Decode(intermediatesPEM); block != nil; block, rest = pem.Decode(rest) {
		if c, err := x509.ParseCertificate(block.Bytes); err == nil {
			held[c.Subject.CommonName] = true
		}
	}
	// Google and Let's Encrypt number theirs in a row.
	for first, names := range map[int64]string{0x04d6790905: "WR1 WR2 WR3 WR4 WR5 WE1 WE2 WE3 WE4 WE5 AE1", 0x0582df13020b: "E5 E6 E7 E8 E9 R10 R11 R12 R13 R14"} {
		for i, name := range strings.Fields(names) {
			if named := strings.Contains(trustAnchors, fmt.Sprintf("0%x", first+int64(i))); named != held[name] {
				t.Errorf("%s is named: %v, and held: %v", name, named, held[name])
			}
		}
	}
}

func TestAnIntermediateThatIsLeftOutMustStillLeadToARoot(t *testing.T) {
	var chain []*x509.Certificate
	var signer ed25519.PrivateKey
	for _, name := range []string{"root", "middle", "site.example"} {
		public, key, _ := ed25519.GenerateKey(nil)
		c := &x509.Certificate{Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, NotAfter: time.Now().AddDate(1, 0, 0), IsCA: true, BasicConstraintsValid: true}
		if signer == nil {
			signer = key
		}
		der, err := x509.CreateCertificate(rand.Reader, c, append(chain, c)[0], public, signer)
		if err != nil {
			t.Fatal(err)
		}
		c, _ = x509.ParseCertificate(der)
		chain, signer = append([]*x509.Certificate{c}, chain...), key
	}
	defer func(shipped func() *x509.CertPool) { intermediates = shipped }(intermediates)
	held, roots := x509.NewCertPool(), x509.NewCertPool()
	held.AddCert(chain[1])
	intermediates = func() *x509.CertPool { return held }
	if verify(chain[:1], "site.example", roots, time.Now()) == nil {
		t.Error("the intermediate is trusted by itself")
	}
	roots.AddCert(chain[2])
	if err := verify(chain[:1], "site.example", roots, time.Now()); err != nil {
		t.Error(err)
	}
}
