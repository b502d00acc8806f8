// Package site is the web site that a relay on the tls carrier shows to everyone: Traefik or
// Caddy, as each is before it has a certificate from a public authority. Both are built on Go's
// crypto/tls and net/http, so a site is those packages with the same settings. It opens no
// connection, reads no file, and borrows nobody's name or certificate.
//
// It trusts no visitor, but bounds little: that is for the listener that it is given.
package site

import (
	"crypto/tls"
	"net/http"
	"time"

	"example.com/hopscotch/internal/carrier"
)

// A Program is a web server that a site takes after.
type Program string

const (
	Traefik Program = "traefik"
	Caddy   Program = "caddy"
)

// acme is the protocol by which an authority checks who has a name.
const acme = "acme-tls/1"

// A Look is what tells one relay's site from another's.
type Look struct {
	Program Program
	Name    string // that its clients ask for; if empty they visit its address, and send none
}

// LookOf returns the look of the relay that has this secret.
func LookOf(secret carrier.Secret) Look {
	r := secret.Shape().Rand("the site")
	name := madeUpName(r)
	return []Look{{Traefik, ""}, {Traefik, name}, {Caddy, name}}[r.IntN(3)]
}

// A Site is a web server. Its fields may be changed until it serves.
type Site struct {
	Port    uint16 // which its pages name; it may be changed before Serve
	TLS     *tls.Config
	Handler http.Handler

	route     func(*peeked)
	keepAlive time.Duration // of TCP
}

// New returns a site whose certificates [Vouched] accepts for this secret.
func New(look Look, secret carrier.Secret, port uint16) (*Site, error) {
	s := &Site{Port: port, TLS: &tls.Config{NextProtos: []string{"h2", "http/1.1", acme}}}
	if look.Program == Traefik {
		return s, s.dressAsTraefik(secret)
	}
	s.dressAsCaddy(secret, look.Name)
	return s, nil
}
