package site

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/net/http2"

	"example.com/hopscotch/internal/carrier"
)

// The openings that Traefik tells apart.
const (
	postgresTLS     = "\x00\x00\x00\x08\x04\xd2\x16\x2f"
	handshakeRecord = "\x16"
	ssl2Record      = "\x80"
)

// dressAsTraefik follows Traefik 3.7, for a visitor who asks for none of its routes.
func (s *Site) dressAsTraefik(secret carrier.Secret) error {
	certificate, err := traefikCertificate(secret)
	s.TLS.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if slices.Contains(hello.SupportedProtos, acme) {
			return nil, nil
		}
		return &certificate, nil
	}
	s.TLS.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256, tls.CurveP384, tls.CurveP521}
	s.Handler, s.keepAlive = http.NotFoundHandler(), 3*time.Minute

	const readTimeout, idleTimeout = time.Minute, 3 * time.Minute
	server := s.complete(&http.Server{ReadTimeout: readTimeout, IdleTimeout: idleTimeout})
	plain := s.complete(&http.Server{ReadTimeout: readTimeout, IdleTimeout: idleTimeout, Protocols: new(http.Protocols)})
	plain.Protocols.SetHTTP1(true)
	plain.Protocols.SetUnencryptedHTTP2(true) // None reaches it, but it then waits for as many bytes as Traefik does.
	h2 := s.complete(&http.Server{ReadTimeout: readTimeout, IdleTimeout: -1, Protocols: new(http.Protocols)})
	h2.Protocols.SetUnencryptedHTTP2(true)
	settings := firstFrame(h2)
	http2By(server, func(conn *wholeFrames) { // Traefik has net/http's own HTTP/2, whose settings differ from Caddy's.
		conn.greet(settings)
		hand(h2, conn)
		<-underlying(conn).closed
	})
	s.route = func(conn *peeked) {
		conn.SetReadDeadline(time.Now().Add(readTimeout))
		switch {
		case conn.begins(handshakeRecord) && !conn.hasHello(), len(conn.unread) == 0:
			conn.Close()
		case conn.begins(handshakeRecord), conn.begins(ssl2Record):
			hand(server, tls.Server(conn, s.TLS))
		case conn.begins(postgresTLS):
			conn.Write([]byte("S"))
			conn.unread = nil
			conn.hasHello()
			conn.Close()
		case conn.begins(http2.ClientPreface):
			hand(h2, &wholeFrames{Conn: conn, idle: idleTimeout})
		default:
			hand(plain, conn)
		}
	}
	return err
}

// traefikCertificate is like the one that Traefik makes at each start, and shows for any name.
func traefikCertificate(secret carrier.Secret) (tls.Certificate, error) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		return tls.Certificate{}, err
	}
	labels, now := make([]byte, 32), time.Now()
	rand.Read(labels)
	return issue(secret, &x509.Certificate{
		Subject:   pkix.Name{CommonName: "TRAEFIK DEFAULT CERT"},
		DNSNames:  []string{fmt.Sprintf("%x.%x.traefik.default", labels[:16], labels[16:])},
		NotBefore: now, NotAfter: now.Add(365 * 24 * time.Hour),

		KeyUsage:              x509.KeyUsageDigitalSignature | x509.KeyUsageKeyEncipherment | x509.KeyUsageDataEncipherment | x509.KeyUsageKeyAgreement,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		BasicConstraintsValid: true,
	}, key, nil)
}
