//lint:file-ignore SA1019 Caddy uses this server, and a visitor can tell it from net/http's.

package site

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha1"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"example.com/hopscotch/internal/carrier"
)

// acme is the protocol by which an authority checks who has a name.
const acme = "acme-tls/1"

// keepAlive is Caddy's, for TCP.
const keepAlive = 15 * time.Second

// dressAsCaddy follows Caddy 2.11, with one name and nothing to show there.
func (s *Site) dressAsCaddy(secret carrier.Secret, name string) {
	authority := &caddyAuthority{secret: secret, name: name, founded: time.Now()}
	s.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1", acme}, GetCertificate: authority.certificate}
	s.TLS.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}
	s.TLS.CipherSuites = []uint16{
		tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
	}
	s.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Server", "Caddy")
		w.Header().Set("Alt-Svc", fmt.Sprintf(`h3=":%d"; ma=2592000`, s.Port))
		if len(r.Method) > 32 {
			w.WriteHeader(http.StatusMethodNotAllowed)
		}
	})
	s.server = s.complete(&http.Server{ReadHeaderTimeout: time.Minute, IdleTimeout: 5 * time.Minute})
	h2 := new(http2.Server)
	s.server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		"h2": func(server *http.Server, conn *tls.Conn, _ http.Handler) {
			holder, _ := conn.NetConn().(Holder)
			frames := newSmallRequests(&wholeFrames{Conn: conn, idle: server.IdleTimeout}, &openStreams{holder: holder, sizes: map[uint32]int{}})
			h2.ServeConn(frames, &http2.ServeConnOpts{Context: server.ConnContext(context.Background(), conn), BaseConfig: server})
		},
	}
}

// How long Caddy's own certificates last, and when it replaces them.
const (
	leafLife, leafRenewal                 = 12 * time.Hour, 8 * time.Hour
	intermediateLife, intermediateRenewal = 168 * time.Hour, 134*time.Hour + 30*time.Minute
)

// A caddyAuthority issues certificates for one name, as Caddy's "tls internal" does.
type caddyAuthority struct {
	secret  carrier.Secret
	name    string
	founded time.Time

	mu                       sync.Mutex
	root, intermediate, leaf *tls.Certificate
}

var errUnknownName = errors.New("no certificate for that name")

func (a *caddyAuthority) certificate(hello *tls.ClientHelloInfo) (_ *tls.Certificate, err error) {
	if !strings.EqualFold(hello.ServerName, a.name) || slices.Equal(hello.SupportedProtos, []string{acme}) {
		return nil, errUnknownName
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	// Certificates are made when asked for, and dated as if they had been made on time.
	age := time.Since(a.founded).Truncate(leafRenewal)
	leafDate, intermediateDate := a.founded.Add(age), a.founded.Add(age.Truncate(intermediateRenewal))
	renew := func(c **tls.Certificate, date time.Time, life time.Duration, template x509.Certificate, issuer *tls.Certificate) {
		if err == nil && (*c == nil || !(*c).Leaf.NotBefore.Equal(date)) {
			template.NotBefore, template.NotAfter = date, date.Add(life)
			*c, err = a.issue(&template, issuer)
		}
	}
	authority := func(name string) x509.Certificate {
		return x509.Certificate{
			Subject:  pkix.Name{CommonName: "Caddy Local Authority - " + name},
			KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign, BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true,
		}
	}
	renew(&a.root, a.founded, 0, authority(fmt.Sprint(a.founded.Year(), " ECC Root")), nil)
	renew(&a.intermediate, intermediateDate, intermediateLife, authority("ECC Intermediate"), a.root)
	renew(&a.leaf, leafDate, leafLife, x509.Certificate{
		DNSNames: []string{a.name},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, a.intermediate)
	return a.leaf, err
}

func (a *caddyAuthority) issue(template *x509.Certificate, issuer *tls.Certificate) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	point, err := key.PublicKey.Bytes()
	if err != nil {
		return nil, err
	}
	id := sha1.Sum(point) // RFC 5280, section 4.2.1.2
	template.SubjectKeyId = id[:]
	if issuer == nil { // The root is never shown.
		return &tls.Certificate{Leaf: template, PrivateKey: key}, nil
	}
	c, err := issue(a.secret, template, key, issuer)
	if err != nil {
		return nil, err
	}
	return &c, nil
}
