package trunk

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"net"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/record"
)

// protocol names this version of the protocol in the TLS handshake.
const protocol = "hopscotch-trunk/1"

// ErrWrongOperator means that a desk or ingress does not hold the operator key.
var ErrWrongOperator = errors.New("the portal does not hold the operator's key; ask the operator for a current link")

// An Identity proves possession of a key in TLS handshakes. Peers compare the
// bare key; the certificate is only the wrapping that TLS asks for.
type Identity struct {
	config *tls.Config
}

// NewIdentity returns the Identity of an operator key or a relay key.
func NewIdentity(signer record.Signer) (*Identity, error) {
	key := signer.Private()
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	config := anonymous()
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}
	return &Identity{config}, nil
}

func anonymous() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		NextProtos:             []string{protocol},
		CurvePreferences:       []tls.CurveID{tls.X25519MLKEM768, tls.X25519}, // or a stranger would choose the dearest
		ClientAuth:             tls.RequestClientCert,
		SessionTicketsDisabled: true,
	}
}

// Dial connects to a desk or an ingress and checks that it holds the operator
// key. A relay that has no key yet passes a nil Identity.
func Dial(ctx context.Context, h *host.Host, addr string, operator record.Key, self *Identity) (net.Conn, error) {
	config := anonymous()
	if self != nil {
		config = self.config.Clone()
	}
	// The pinned key takes the place of a certificate authority.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if key, ok := peerKey(state); !ok || key != operator {
			return ErrWrongOperator
		}
		return nil
	}
	raw, err := h.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return abrupt{conn}, nil
}

// Accept answers the handshake of Dial, and returns the key that the relay
// proved to hold, or zero if it showed none.
func (id *Identity) Accept(ctx context.Context, raw net.Conn) (net.Conn, record.Key, error) {
	conn := tls.Server(raw, id.config)
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, record.Key{}, err
	}
	key, _ := peerKey(conn.ConnectionState())
	return abrupt{conn}, key, nil
}

func peerKey(state tls.ConnectionState) (record.Key, bool) {
	if len(state.PeerCertificates) == 0 {
		return record.Key{}, false
	}
	key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return record.Key{}, false
	}
	return record.Key(key), true
}

// abrupt closes without the TLS goodbye, which can block for seconds on a peer
// that has stopped reading. Every message has a length, so none can be cut
// short unnoticed.
type abrupt struct{ *tls.Conn }

func (c abrupt) Close() error { return c.NetConn().Close() }
