package ledger

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"net"
	"time"

	"example.com/hopscotch/internal/door"
	"example.com/hopscotch/internal/host"
)

// Members talk over TLS 1.3, each showing its own key. A connection is either
// the one link between two members, dialled by the lesser key, or a fetch.
const (
	protocolLink  = "hopscotch-link/1"
	protocolFetch = "hopscotch-fetch/1"

	handshakeTimeout = 4 * time.Second
	redialDelay      = 200 * time.Millisecond
)

// certificate wraps key as TLS wants it. Only the key in it is ever checked.
func certificate(key ed25519.PrivateKey) (tls.Certificate, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

func peerKey(state tls.ConnectionState) (key Key) {
	if len(state.PeerCertificates) > 0 {
		public, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
		copy(key[:], public)
	}
	return key
}

func (s *session) tlsConfig(allow func(Key) bool, protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{s.cert},
		NextProtos:             protocols,
		CurvePreferences:       []tls.CurveID{tls.X25519MLKEM768, tls.X25519}, // or a stranger would choose the dearest
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		InsecureSkipVerify:     true, // VerifyConnection pins the key instead
		VerifyConnection: func(state tls.ConnectionState) error {
			if !allow(peerKey(state)) {
				return errors.New("the peer is not the member it should be")
			}
			return nil
		},
	}
}

// dial connects to a member. Closing the result's NetConn never blocks.
func (s *session) dial(ctx context.Context, to Peer, protocol string) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	raw, err := s.cfg.Host.Dial(ctx, to.Addr)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, s.tlsConfig(func(k Key) bool { return k == to.Key }, protocol))
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

// dialAll keeps a link to every member that it is ours to dial.
func (s *session) dialAll(ctx context.Context) {
	for ok := true; ok; ok = host.Sleep(ctx, redialDelay) {
		for _, p := range s.cfg.Peers() {
			if bytes.Compare(s.self[:], p.Key[:]) >= 0 || s.setDialing(p.Key, true) {
				continue
			}
			s.wg.Go(func() {
				defer s.setDialing(p.Key, false)
				if conn, err := s.dial(ctx, p, protocolLink); err == nil {
					s.runLink(ctx, p.Key, conn)
				}
			})
		}
	}
}

func (s *session) setDialing(key Key, now bool) (was bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was = s.dialing[key]
	if delete(s.dialing, key); now {
		s.dialing[key] = true
	}
	return was
}

func (s *session) serve(ctx context.Context, raw *door.Conn) {
	defer closeWith(ctx, raw)()
	conn := tls.Server(raw, s.tlsConfig(s.isMember, protocolLink, protocolFetch))
	shake, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if conn.HandshakeContext(shake) != nil {
		return
	}
	raw.Useful()
	state := conn.ConnectionState()
	switch key := peerKey(state); state.NegotiatedProtocol {
	case protocolLink:
		s.runLink(ctx, key, conn)
	case protocolFetch:
		s.serveFetch(key, conn)
	}
}

// closeWith closes conn when ctx ends or the result is called.
func closeWith(ctx context.Context, conn net.Conn) func() {
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	return func() {
		stop()
		conn.Close()
	}
}
