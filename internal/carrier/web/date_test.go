package web

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/carriertest"
)

func TestTheSitesCertificateIsJudgedByTheNetworksTimeOrElseByTheDate(t *testing.T) {
	day := func(n int) time.Time { return time.Now().AddDate(0, 0, n) }
	for name, c := range map[string]struct {
		expires, seen, timestamp, now time.Time
		shown                         bool
	}{
		"a slow date":                      {day(99), day(50), day(0), day(0), true},
		"a fast date":                      {day(-5), day(-6), day(-6), day(0), false},
		"a fast date, with the time known": {day(-5), day(-6), day(-6), day(-6), true},
		"expired when it registered":       {day(-5), day(-4), day(-6), day(-6), false},
		"expired by the network's time":    {day(-5), day(-6), day(0), day(0), false},
	} {
		key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		template := &x509.Certificate{DNSNames: []string{"site.example"}, NotBefore: c.expires.AddDate(0, 0, -90), NotAfter: c.expires}
		der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		if err != nil {
			t.Fatal(err)
		}
		var shown atomic.Bool
		site := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { shown.Store(true) }))
		site.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}
		site.Config.ErrorLog = log.New(io.Discard, "", 0)
		site.StartTLS()
		roots, relay := x509.NewCertPool(), carrier.NewKey([32]byte{1})
		roots.AddCert(site.Certificate())
		route := carrier.Route{Addr: netip.MustParseAddrPort(site.Listener.Addr().String()), Name: "site.example", Secret: relay.Secret, Public: relay.Public, Seen: c.seen}
		_, err = Carrier{Roots: roots}.Dial(t.Context(), carriertest.SystemSockets(), carrier.Flight{Route: route, Timestamp: c.timestamp, Now: c.now})
		if site.Close(); shown.Load() != c.shown {
			t.Errorf("%s: dialing gave %v", name, err)
		}
	}
}
