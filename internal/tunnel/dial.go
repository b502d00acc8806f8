package tunnel

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"math"
	"net"
	"sync"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/braid"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel/resumable"
)

// A Route is a relay and the portal behind it, as a registration gives them.
type Route struct {
	carrier.Route
	Kind     kinds.Kind
	Operator record.Key // the key that the portal must prove

	// Tried, if not nil, has the relay reached by a braid, for a line that freezes connections. See [braid.Dialer].
	Tried     func(freezes bool)
	Allowance int
}

// RouteTo returns the route through a relay to one of an operator's portals.
// The caller should set the route's Seen, if it knows when the relay was last listening.
func RouteTo(c record.Contact, operator record.Key) Route {
	return Route{
		Route:    carrier.Route{Addr: c.Addr, Name: c.Name, Secret: carrier.Secret(c.Secret), Public: carrier.PublicKey(c.Public)},
		Kind:     kinds.Kind(c.Carrier),
		Operator: operator,
	}
}

// DialRelay does only the carrier's handshake, in which the relay proves its key.
func (r Route) DialRelay(ctx context.Context, dialer carrier.Dialer, first []byte) (net.Conn, error) {
	disguise, err := r.Kind.Carrier()
	if err != nil {
		return nil, err
	}
	if r.Tried == nil {
		return dialer.Dial(ctx, disguise, r.Route, first)
	}
	dialer.Shape = r.Secret.Shape().Frugal()
	dialer.Sockets.DialUDP = braid.OnFreshPorts(dialer.Sockets.DialUDP)
	strand := func(ctx context.Context, first []byte, answered func(), patience time.Duration) (net.Conn, error) {
		each := dialer
		each.Answered, each.Patience = answered, patience
		if answered != nil && dialer.Answered != nil {
			each.Answered = func() { dialer.Answered(); answered() }
		}
		return each.Dial(ctx, disguise, r.Route, first)
	}
	kind := r.Kind
	if r.Plain {
		kind = kinds.TCP
	}
	return braid.Dialer{Kind: kind, Allowance: r.Allowance, Strand: strand, Tried: r.Tried}.Dial(ctx, first)
}

// connectFirst opens the route's TCP connection, if it has just one, and has sockets give that to the carrier.
// A dial of a blocked relay so ends before any key has been made. Call closeUnused when the dial is over.
func (r Route) connectFirst(ctx context.Context, sockets *carrier.Sockets) (closeUnused func(), _ error) {
	_, unknown := r.Kind.Carrier()
	if unknown != nil || r.Kind.OverUDP() || r.Tried != nil || sockets.DialTCP == nil {
		return func() {}, nil
	}
	raw, err := sockets.DialTCP(ctx, r.Addr.String())
	used := false
	sockets.DialTCP = func(context.Context, string) (net.Conn, error) {
		used = true
		return raw, nil
	}
	return func() {
		if !used {
			raw.Close()
		}
	}, err
}

// lateMargin is added to the time that a dial took, to give the time after which an answer
// on that connection is late. It allows for a delayed acknowledgement and one lost packet.
const lateMargin = 400 * time.Millisecond

// A Conn is a connection through a relay to a portal that has proved its key.
// Give it to [Client.Use] within a minute, or close it.
type Conn struct {
	TLS *tls.Conn // to the portal
	// LateLimit, if set before Use, bounds how long an answer may take before it is late.
	// That otherwise follows from how long the dial took, which the relay chooses.
	LateLimit  time.Duration
	raw        net.Conn
	portal     portalID
	lateAfter  time.Duration
	lateMargin time.Duration    // see resumable.Conn; zero if answers may wait for more than the line
	byRequests bool             // it is through a lifeline, where each frame costs a request
	heard      func() time.Time // when bytes last came from the relay
	timing     resumable.Timing
	wire       *line.Progress // counts the bytes beneath the carrier; nil unless it is one connection to a relay
}

// A portalID is what a portal's certificate says. Only its operator can forge it.
type portalID struct {
	operator record.Key
	key      record.Key // its own, in the roster
	process  [32]byte   // changes when it restarts
}

// LooksFrozen reports whether the connection has carried about as much as some lines allow, before they drop the rest.
func (c *Conn) LooksFrozen() bool { return c.wire != nil && c.wire.LooksFrozen() }

// Carried returns about how many bytes the line has passed for it. That is zero for a braid or a lifeline.
func (c *Conn) Carried() int {
	if c.wire == nil {
		return 0
	}
	return int(min(c.wire.Carried(), math.MaxInt32))
}

// Close closes a connection that no client has taken.
func (c *Conn) Close() error { return WithoutAddress(c.raw.Close()) }

// Dial opens a connection. The portal's handshake travels with the relay's, so that
// takes one round trip to the portal, after those of TCP and of a web server if
// the route has them. It costs the portal no session, so a client may race
// several, even to one relay.
//
// If progress is not nil, Dial calls it at each stage that it reaches, in order.
// The error is a [*FullError] if the relay or the portal has no room.
func Dial(ctx context.Context, dialer carrier.Dialer, route Route, progress func(Stage)) (*Conn, error) {
	return NewClient().Dial(ctx, dialer, route, progress)
}

// DialEvenIfFull is Dial, except that it ignores the portal's [Vacancy].
func DialEvenIfFull(ctx context.Context, dialer carrier.Dialer, route Route, progress func(Stage)) (*Conn, error) {
	return new(openings).dial(ctx, dialer, route, progress)
}

func (s *openings) dial(ctx context.Context, dialer carrier.Dialer, route Route, progress func(Stage)) (*Conn, error) {
	began := time.Now()
	if progress == nil {
		progress = func(Stage) {}
	}
	var connecting time.Duration
	dialer.Answered = sync.OnceFunc(func() {
		if !route.Kind.OverUDP() { // There it is the portal's answer too.
			connecting = time.Since(began)
		}
		progress(ReachedAddress)
	})
	// A carrier gives only whole records, or what is in order, so what arrives beneath it is watched as well.
	arrivals := new(line.Progress)
	dialer.Sockets.DialTCP, dialer.Advanced = arrivals.Dialer(dialer.Sockets.DialTCP), arrivals.Add
	if thinned := dialer.Thinned; thinned != nil { // A new connection would fare no better, and would crowd this one out.
		dialer.Thinned = func() { arrivals.Note(); thinned() }
	}
	var wire *line.Progress
	if route.Tried == nil {
		wire = new(line.Progress)
		dialer.Sockets.DialTCP, dialer.Sockets.DialUDP = wire.Dialer(dialer.Sockets.DialTCP), wire.Dialer(dialer.Sockets.DialUDP)
	}
	closeUnused, err := route.connectFirst(ctx, &dialer.Sockets)
	if err != nil {
		return nil, WithoutAddress(err)
	}
	defer closeUnused()
	reached := sync.OnceFunc(func() { progress(ReachedRelay) })
	open := func(first []byte) (net.Conn, error) {
		conn, err := route.DialRelay(ctx, dialer, first)
		if err == nil {
			reached()
		}
		return conn, err
	}
	var c *Conn
	if route.Kind == kinds.UDP && route.Tried == nil {
		c, err = s.connect(ctx, open, route.Public, route.Operator, arrivals)
	} else {
		c, err = connect(ctx, open, route.Operator, arrivals)
	}
	if err != nil {
		return nil, err
	}
	progress(ReachedPortal)
	c.wire = wire
	// An answer takes one round trip, and the dial took at least one, so its time is a safe bound.
	// So is the time since TCP connected. A far longer wait before that was a break in the path, and would hide the next.
	rest := time.Since(began) - connecting
	c.lateAfter, c.timing = lateMargin+rest+min(connecting, 2*rest), resumable.TimingOf(route.Secret.Shape())
	if route.Tried == nil {
		c.lateMargin = lateMargin
	} else if route.Kind == kinds.Punched { // An answer may wait for a strand, and its call for new connections to a gateway.
		c.lateAfter += 2 * rest
	}
	return c, nil
}

func handshakeWithPortal(outer net.Conn, operator record.Key) (*tls.Conn, portalID, error) {
	portal := portalID{operator: operator}
	conn := tls.Client(outer, &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true, // the session's frames already start small and grow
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

// noRoomReader is a connection whose Read returns [ErrRelayFull] if the first byte is [NoRoom].
type noRoomReader struct {
	net.Conn
	heard bool
}

func (c *noRoomReader) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && !c.heard {
		c.heard = true
		if p[0] == NoRoom {
			return 0, ErrRelayFull
		}
	}
	return n, err
}
