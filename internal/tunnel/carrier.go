package tunnel

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/coder/websocket"
	utls "github.com/refraction-networking/utls"
)

// A Route is a relay and the portal behind it, as a registration gives them.
type Route struct {
	Addr     string            // the relay's, as ip:port
	Pin      [32]byte          // see [RelayKey]
	Secret   [32]byte          // see [RelayKey]
	Operator ed25519.PublicKey // the key that the portal must prove
}

// A Carrier is a connection through a relay to a portal that has proved its
// key. Give it to [NewSession] or [Session.Attach] within 20 s, or close it.
type Carrier struct {
	inner    *tls.Conn
	raw      net.Conn
	outer    *upgrading
	operator ed25519.PublicKey
	patience time.Duration
}

// Portal names the run of the portal that answered. It changes when that
// restarts or the relay moves to a sibling, and nobody on the way can forge it.
func (c *Carrier) Portal() [32]byte {
	return sha256.Sum256(c.inner.ConnectionState().PeerCertificates[0].Raw)
}

// Close closes a carrier that no session has taken.
func (c *Carrier) Close() error {
	err := c.raw.Close()
	c.outer.free()
	return anonymous(err)
}

// Dial opens a carrier, in three round trips. It costs the portal no session,
// so a client may race several. If progress is not nil, Dial calls it at each
// stage that it reaches. Every error is a [*DialError].
func Dial(ctx context.Context, dial DialFunc, route Route, progress func(Stage)) (*Carrier, error) {
	began, reached := time.Now(), ReachedNothing
	reach := func(s Stage) {
		reached = s
		if progress != nil {
			progress(s)
		}
	}
	raw, err := dial(ctx, route.Addr)
	if err != nil {
		return nil, &DialError{reached, anonymous(err)}
	}
	reach(ReachedAddress)

	stop := context.AfterFunc(ctx, func() { raw.Close() })
	var inner *tls.Conn
	outer := &upgrading{route: route}
	outer.Conn, err = shakeRelay(raw, route)
	if err == nil {
		reach(ReachedRelay)
		inner, err = shakePortal(outer, route.Operator)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		raw.Close()
		outer.free()
		return nil, &DialError{reached, anonymous(err)}
	}
	reach(ReachedPortal)
	return &Carrier{inner, raw, outer, route.Operator, min(basePatience+time.Since(began), maxPatience)}, nil
}

// Probe checks that a relay carries bytes to its portal and back. Every error is
// a [*DialError].
func Probe(ctx context.Context, dial DialFunc, route Route) error {
	c, err := Dial(ctx, dial, route, nil)
	if err != nil {
		return err
	}
	if err := c.Echo(ctx); err != nil {
		return &DialError{ReachedPortal, err}
	}
	return nil
}

// shakeRelay says hello as Chrome does to a bare address, with no server name.
func shakeRelay(raw net.Conn, route Route) (net.Conn, error) {
	conn := utls.UClient(raw, &utls.Config{
		InsecureSkipVerify: true, // the pin stands in for a certificate authority
		VerifyConnection: func(s utls.ConnectionState) error {
			if len(s.PeerCertificates) == 0 || sha256.Sum256(s.PeerCertificates[0].RawSubjectPublicKeyInfo) != route.Pin {
				return errWrongRelay
			}
			return nil
		},
	}, utls.HelloChrome_Auto)
	return conn, conn.Handshake()
}

func shakePortal(outer net.Conn, operator ed25519.PublicKey) (*tls.Conn, error) {
	conn := tls.Client(outer, &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true, // the outer TLS does that
		InsecureSkipVerify:          true, // the operator's key stands in for a certificate authority
		VerifyConnection: func(s tls.ConnectionState) error {
			if len(s.PeerCertificates) == 0 || !operator.Equal(s.PeerCertificates[0].PublicKey) {
				return errWrongPortal
			}
			return nil
		},
	})
	return conn, conn.Handshake()
}

// upgrading is a connection to a relay that becomes a WebSocket at its first
// Write, whose bytes travel in the upgrade request.
type upgrading struct {
	net.Conn
	route Route
	ws    *websocket.Conn // nil until then
}

// free is for after the socket is closed. The library's finalizer sits on a
// cycle, so a WebSocket that is merely dropped is never collected.
func (c *upgrading) free() {
	if c.ws != nil {
		c.ws.CloseNow()
	}
}

func (c *upgrading) Write(p []byte) (int, error) {
	if c.ws != nil {
		return c.Conn.Write(p)
	}
	outer := c.Conn
	transport := &http.Transport{
		DialTLSContext:         func(context.Context, string, string) (net.Conn, error) { return outer, nil },
		MaxResponseHeaderBytes: 8 << 10,
	}
	ws, resp, err := websocket.Dial(context.Background(), "wss://relay/", &websocket.DialOptions{
		Host: c.route.Addr,
		HTTPHeader: http.Header{
			"Authorization": {bearer(c.route.Secret)},
			earlyHeader:     {base64.RawURLEncoding.EncodeToString(p)},
		},
		HTTPClient: &http.Client{
			Transport: transport,
			// A relay must not be able to send its client anywhere else.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	})
	switch {
	case err == nil:
	case resp == nil:
		return 0, errors.New("the relay hung up")
	case resp.StatusCode == http.StatusServiceUnavailable:
		return 0, ErrRelayFull
	default:
		return 0, errNotAdmitted
	}
	c.Conn, c.ws = websocket.NetConn(context.Background(), ws, websocket.MessageBinary), ws
	return len(p), nil
}
