package site

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
)

func TestRelaysShareNoLook(t *testing.T) {
	looks, programs := map[Look]int{}, map[Program]int{}
	for i := range 250 {
		look := LookOf(carrier.Secret{byte(i)})
		looks[look]++
		programs[look.Program]++
	}
	if nameless := looks[Look{Program: Traefik}]; nameless < 50 || programs[Caddy] < 50 || len(looks) != 250-nameless+1 {
		t.Errorf("250 relays have %d looks, of which %d have no name, and the programs %v", len(looks), nameless, programs)
	}
}

func TestASiteThatRunsForWeeksKeepsAValidChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		secret := carrier.Secret{1}
		s, _ := New(Look{Caddy, "a.test"}, secret, 443)
		for range 100 {
			c, err := s.TLS.GetCertificate(&tls.ClientHelloInfo{ServerName: "a.test"})
			if err != nil {
				t.Fatal(err)
			}
			leaf, _ := x509.ParseCertificate(c.Certificate[0])
			intermediate, _ := x509.ParseCertificate(c.Certificate[1])
			roots := x509.NewCertPool()
			roots.AddCert(intermediate)
			if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots}); err != nil || !Vouched(secret, leaf) || Vouched(carrier.Secret{2}, leaf) {
				t.Fatalf("at %v: %v, or it is vouched for wrongly", time.Now(), err)
			}
			time.Sleep(5 * time.Hour)
		}
	})
}
