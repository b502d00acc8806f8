package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"time"

	"github.com/xtaci/smux"
)

func selfSigned() *tls.Config {
	public, private, err := ed25519.GenerateKey(nil)
	check(err)
	der := must(x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private))
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}}
}

// smuxRate is the yardstick on loopback: one TLS connection with smux as it
// comes, and the fountain inside the server.
func smuxRate(d time.Duration) float64 {
	config := selfSigned()
	addr := serve(func(conn net.Conn) {
		fountain(must(must(smux.Server(tls.Server(conn, config), nil)).AcceptStream()))
	})
	session := must(smux.Client(must(tls.Dial("tcp", addr, &tls.Config{InsecureSkipVerify: true})), nil))
	defer session.Close()
	stream := must(session.OpenStream())
	ask(stream)
	return rate(stream, d)
}
