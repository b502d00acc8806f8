package tunnel

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"net"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
)

// A Route is a relay and the portal behind it, as a registration gives them.
type Route struct {
	carrier.Route
	Kind     kinds.Kind
	Operator record.Key // the key that the portal must prove
}

// RouteTo returns the route through a relay to one of an operator's portals.
// The caller should add Seen if it can.
func RouteTo(c record.Contact, operator record.Key) Route {
	return Route{
		Route:    carrier.Route{Addr: c.Addr, Name: c.Name, Secret: carrier.Secret(c.Secret), Public: carrier.PublicKey(c.Public)},
		Kind:     kinds.Kind(c.Carrier),
		Operator: operator,
	}
}

func (r Route) dial(ctx context.Context, dialer carrier.Dialer, first []byte) (net.Conn, error) {
	disguise, err := r.Kind.Carrier()
	if err != nil {
		return nil, err
	}
	return dialer.Dial(ctx, disguise, r.Route, first)
}

// probeBytes is all that a probe or a greeting takes from a relay on udp. They need
// about 5 KiB, and QUIC can be made to keep thirty times what it is sent.
const probeBytes = 32 << 10

// Greet returns nil once a relay has proved its key. That takes no client's place
// there, and costs its portal nothing.
func Greet(ctx context.Context, dialer carrier.Dialer, route Route) error {
	route.MaxReceived = probeBytes
	conn, err := route.dial(ctx, dialer, nil)
	if err == nil {
		conn.Close()
	}
	return anonymous(err)
}

// A Conn is a connection through a relay to a portal that has proved its key.
// Give it to [Client.Use] before the portal's helloTimeout runs out, or close it.
type Conn struct {
	inner     *tls.Conn
	raw       net.Conn
	portal    portalID
	lateAfter time.Duration
	rhythm    rhythm
}

// A portalID is what a portal's certificate says. Only its operator can forge it.
type portalID struct {
	operator record.Key
	key      record.Key // its own, in the roster
	process  [32]byte   // changes when it restarts
}

// Close closes a connection that no client has taken.
func (c *Conn) Close() error { return anonymous(c.raw.Close()) }

// Dial opens a connection. The portal's handshake travels with the relay's, so that
// takes one round trip to the portal, after those of TCP and of a web server if
// the route has them. It costs the portal no session, so a client may race
// several, even to one relay.
//
// If progress is not nil, Dial calls it at each stage that it reaches, in order.
// The error is a [*FullError] if the relay or the portal has no room.
func Dial(ctx context.Context, dialer carrier.Dialer, route Route, progress func(Stage)) (*Conn, error) {
	c, err := connect(ctx, dialer, route, progress)
	if err != nil {
		return nil, err
	}
	if err := refusalIn(c.inner.OCSPResponse()); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// connect is Dial, except that it takes no notice of a portal's being full.
func connect(ctx context.Context, dialer carrier.Dialer, route Route, progress func(Stage)) (*Conn, error) {
	began := time.Now()
	if progress == nil {
		progress = func(Stage) {}
	}
	dialer.Answered = func() { progress(ReachedAddress) }
	stopWatching := func() bool { return true } // false if ctx has closed the connection
	outer := &lazyConn{dial: func(first []byte) (net.Conn, error) {
		conn, err := route.dial(ctx, dialer, first)
		if err == nil {
			stopWatching = context.AfterFunc(ctx, func() { conn.Close() })
			progress(ReachedRelay)
		}
		return conn, err
	}}
	corked := line.Cork(&mayBeFull{Conn: outer})
	inner, portal, err := handshakeWithPortal(corked, route.Operator)
	if !stopWatching() {
		err = ctx.Err()
	}
	if err != nil {
		if outer.Conn != nil {
			outer.Close()
		}
		return nil, anonymous(err)
	}
	progress(ReachedPortal)
	// A dial takes one to three round trips, and an answer one.
	lateAfter := lateMargin + time.Since(began)
	return &Conn{inner: inner, raw: corked, portal: portal, lateAfter: lateAfter, rhythm: rhythmOf(route.Secret.Shape())}, nil
}

func handshakeWithPortal(outer net.Conn, operator record.Key) (*tls.Conn, portalID, error) {
	portal := portalID{operator: operator}
	conn := tls.Client(outer, &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true, // the session's frames do that
		InsecureSkipVerify:          true, // the operator's key stands in for a certificate authority
		VerifyConnection: func(s tls.ConnectionState) error {
			if len(s.PeerCertificates) == 0 || !ed25519.PublicKey(operator[:]).Equal(s.PeerCertificates[0].PublicKey) {
				return errWrongPortal
			}
			copy(portal.key[:], s.PeerCertificates[0].SubjectKeyId)
			portal.process = sha256.Sum256(s.PeerCertificates[0].Raw)
			return nil
		},
	})
	err := conn.Handshake()
	return conn, portal, err
}

// A lazyConn is a connection to a relay that is dialed by its first Write, whose
// bytes travel in the first flight.
type lazyConn struct {
	net.Conn // nil until then
	dial     func(first []byte) (net.Conn, error)
}

func (c *lazyConn) Write(p []byte) (int, error) {
	if c.Conn != nil {
		return c.Conn.Write(p)
	}
	conn, err := c.dial(p)
	if err != nil {
		return 0, err
	}
	c.Conn = conn
	return len(p), nil
}

// mayBeFull is a connection whose first byte may be noRoom.
type mayBeFull struct {
	net.Conn
	heard bool
}

func (c *mayBeFull) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && !c.heard {
		c.heard = true
		if p[0] == noRoom {
			return 0, ErrRelayFull
		}
	}
	return n, err
}
